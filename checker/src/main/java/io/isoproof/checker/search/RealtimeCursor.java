package io.isoproof.checker.search;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.TimePage;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.history.Timing;
import it.unimi.dsi.fastutil.objects.ObjectHeapPriorityQueue;

/**
 * Walks the ok transactions in the order of their ends, past those that a search is done with. The
 * real-time predecessors of any transaction are a prefix of that order, so one cursor serves all
 * vertices, and the quadratic real-time relation costs linear time. One thread owns an instance.
 */
final class RealtimeCursor {
  static final long NONE = -1;

  private final DependencyGraph graph;
  private final Timeline timeline;
  private final NodeMarks marks;
  private final ObjectHeapPriorityQueue<PageCursor> pages =
      new ObjectHeapPriorityQueue<>((left, right) -> Long.compare(left.end, right.end));
  private int nextPageIndex;

  /** A lower bound of the ends that the cursor has not passed. */
  private long minEnd;

  private static final class PageCursor {
    private final TimePage page;
    private final long baseRank;
    private int nextIndex;
    long rank;
    long end;

    PageCursor(TimePage page, long baseRank) {
      this.page = page;
      this.baseRank = baseRank;
    }

    boolean moveToNextRow() {
      if (nextIndex == page.sortedRows().size()) {
        return false;
      }
      int row = (int) page.sortedRows().get(nextIndex++);
      rank = baseRank + row;
      end = page.ends().get(row);
      return true;
    }
  }

  RealtimeCursor(DependencyGraph graph, Timeline timeline, NodeMarks marks) {
    this.graph = graph;
    this.timeline = timeline;
    this.marks = marks;
  }

  void resetToPage(int pageIndex) {
    pages.clear();
    nextPageIndex = pageIndex;
    minEnd = timeline.getMinEndFrom(pageIndex);
  }

  /** Returns an unfinished node from {@code minRank} on that ends before {@code start}, or NONE. */
  long findPredecessor(long start, long minRank) {
    while (minEnd < start) {
      if (pages.isEmpty() || minEnd < pages.first().end) {
        addNextPage();
      } else {
        PageCursor first = pages.first();
        long node = CycleAutomaton.packNode(first.rank, CycleAutomaton.UNRESTRICTED);
        if (first.rank >= minRank && marks.getMark(node) != NodeMarks.FINISHED) {
          return node;
        }
        if (first.moveToNextRow()) {
          pages.changed();
        } else {
          pages.dequeue();
        }
      }
      minEnd =
          Math.min(
              timeline.getMinEndFrom(nextPageIndex),
              pages.isEmpty() ? Timing.NO_END : pages.first().end);
    }
    return NONE;
  }

  private void addNextPage() {
    PageCursor cursor =
        new PageCursor(
            timeline.getPage(nextPageIndex), graph.getPage(nextPageIndex).getBaseVertex());
    nextPageIndex++;
    if (cursor.moveToNextRow()) {
      pages.enqueue(cursor);
    }
  }
}
