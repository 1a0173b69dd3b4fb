package io.isoproof.checker.search;

import static io.isoproof.checker.graph.TimePage.GROUP_SIZE;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.history.Timing;
import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Yields the real-time predecessors that a search is not done with. All vertices share one queue of
 * row groups, ordered by their least end, and a finished row leaves it for good. So the quadratic
 * real-time relation needs no stored edge and costs linear time. One thread owns an instance.
 */
final class RealtimeCursor {
  static final long NONE = -1;

  private static final int MAX_SPARE_GROUP_COUNT = 512;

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

  private final List<RowGroup> spareGroups = new ArrayList<>();

  private static final class RowGroup {
    /** Unpacked, because a group is scanned for many starts. */
    final long[] ends = new long[GROUP_SIZE];

    long baseRank;
    long remainingRows;

    /** A lower bound of the ends of the remaining rows. */
    long minEnd;
  }

  RealtimeCursor(
      DependencyGraph graph, Timeline timeline, NodeMarks marks, LongPredicate vertexFilter) {
    this.vertexFilter = vertexFilter;
    this.timeline = timeline;
    this.marks = marks;
    groupSize = Math.min(GROUP_SIZE, graph.getPageSize());
  }

  void reset() {
    clearGroups();
    nextRank = Long.MIN_VALUE;
  }

  /**
   * Returns an unfinished node from {@code minRank} on that ends before {@code vertex} starts, or
   * {@link #NONE}. Between resets, {@code minRank} must not decrease.
   */
  long findPredecessor(long vertex, long minRank) {
    long start = timeline.getStart(vertex);
    if (nextRank <= minRank - groupSize) {
      clearGroups();
      moveToRank(minRank & -groupSize);
    }
    long node = NONE;
    while (node == NONE) {
      if (!groups.isEmpty() && groups.first().minEnd < start) {
        node = scanFirstGroup(start, minRank);
      } else if (nextMinEnd < start) {
        enqueueNextGroup();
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

  private void clearGroups() {
    while (!groups.isEmpty()) {
      recycleFirstGroup();
    }
  }

  private void recycleFirstGroup() {
    RowGroup group = groups.dequeue();
    if (spareGroups.size() < MAX_SPARE_GROUP_COUNT) {
      spareGroups.add(group);
    }
  }

  private void enqueueNextGroup() {
    RowGroup group = spareGroups.isEmpty() ? new RowGroup() : spareGroups.removeLast();
    group.baseRank = nextRank;
    group.remainingRows = timeline.getOkMask(nextRank);
    group.minEnd = nextMinEnd;
    timeline.copyEnds(nextRank, groupSize, group.ends);
    groups.enqueue(group);
  }

  private long scanFirstGroup(long start, long minRank) {
    RowGroup group = groups.first();
    if (minRank > group.baseRank) {
      group.remainingRows &=
          minRank < group.baseRank + groupSize ? -1L << (minRank - group.baseRank) : 0;
    }
    long minEnd = Timing.NO_END;
    for (long rows = group.remainingRows; rows != 0; rows &= rows - 1) {
      int row = Long.numberOfTrailingZeros(rows);
      long end = group.ends[row];
      if (end >= start) {
        minEnd = Math.min(minEnd, end);
        continue;
      }
      long node = CycleAutomaton.packNode(group.baseRank + row, CycleAutomaton.UNRESTRICTED);
      if (marks.getMark(node) != NodeMarks.FINISHED && vertexFilter.test(group.baseRank + row)) {
        return node;
      }
      group.remainingRows &= ~(1L << row);
    }
    group.minEnd = minEnd;
    if (minEnd == Timing.NO_END) {
      recycleFirstGroup();
    } else {
      groups.changed();
    }
    return NONE;
  }
}
