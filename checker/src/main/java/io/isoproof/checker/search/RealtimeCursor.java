package io.isoproof.checker.search;

import static io.isoproof.checker.graph.TimePage.GROUP_SIZE;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.history.Timing;
import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.util.function.LongPredicate;

/**
 * Yields the real-time predecessors that a search is not done with. All vertices share one queue of
 * row groups, ordered by their least end, and a finished row leaves it for good. So the quadratic
 * real-time relation needs no stored edge and costs linear time. One thread owns an instance.
 */
final class RealtimeCursor {
  static final long NONE = -1;

  private final Timeline timeline;
  private final NodeMarks marks;
  private final LongPredicate vertexFilter;
  private final int groupSize;
  private final ObjectHeapPriorityQueue<RowGroup> groups =
      new ObjectHeapPriorityQueue<>(
          (left, right) ->
              left.minEnd != right.minEnd
                  ? Long.compare(left.minEnd, right.minEnd)
                  : Long.compare(left.baseRank, right.baseRank));

  /** The first rank that has not entered the queue, and the least end from there on. */
  private long nextRank;

  private long nextMinEnd;

  private static final class RowGroup {
    final long baseRank;
    long remainingRows;

    /** A lower bound of the ends of the remaining rows. */
    long minEnd;

    RowGroup(long baseRank, long remainingRows, long minEnd) {
      this.baseRank = baseRank;
      this.remainingRows = remainingRows;
      this.minEnd = minEnd;
    }
  }

  RealtimeCursor(
      DependencyGraph graph, Timeline timeline, NodeMarks marks, LongPredicate vertexFilter) {
    this.vertexFilter = vertexFilter;
    this.timeline = timeline;
    this.marks = marks;
    groupSize = Math.min(GROUP_SIZE, graph.getPageSize());
  }

  void reset() {
    groups.clear();
    nextRank = Long.MIN_VALUE;
  }

  /**
   * Returns an unfinished node from {@code minRank} on that ends before {@code vertex} starts, or
   * {@link #NONE}. Between resets, {@code minRank} must not decrease.
   */
  long findPredecessor(long vertex, long minRank) {
    long start = timeline.getStart(vertex);
    if (nextRank <= minRank - groupSize) {
      groups.clear();
      moveToRank(minRank & -groupSize);
    }
    long node = NONE;
    while (node == NONE) {
      if (!groups.isEmpty() && groups.first().minEnd < start) {
        node = scanFirstGroup(start, minRank);
      } else if (nextMinEnd < start) {
        groups.enqueue(new RowGroup(nextRank, timeline.getOkMask(nextRank), nextMinEnd));
        moveToRank(nextRank + groupSize);
      } else {
        break;
      }
    }
    return node;
  }

  private void moveToRank(long rank) {
    nextRank = rank;
    nextMinEnd = timeline.getMinEndFromGroup(rank);
  }

  private long scanFirstGroup(long start, long minRank) {
    RowGroup group = groups.first();
    long minEnd = Timing.NO_END;
    for (long rows = group.remainingRows; rows != 0; rows &= rows - 1) {
      long rank = group.baseRank + Long.numberOfTrailingZeros(rows);
      long node = CycleAutomaton.packNode(rank, CycleAutomaton.UNRESTRICTED);
      if (rank < minRank || marks.getMark(node) == NodeMarks.FINISHED || !vertexFilter.test(rank)) {
        group.remainingRows &= ~Long.lowestOneBit(rows);
        continue;
      }
      long end = timeline.getEnd(rank);
      if (end < start) {
        return node;
      }
      minEnd = Math.min(minEnd, end);
    }
    group.minEnd = minEnd;
    if (minEnd == Timing.NO_END) {
      groups.dequeue();
    } else {
      groups.changed();
    }
    return NONE;
  }
}
