package io.isoproof.checker.search;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.TimePage;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.storage.PackedColumn;
import io.isoproof.history.Timing;
import java.util.Arrays;

/**
 * The real-time order between the transactions of one page and any others. It unpacks that page's
 * times, and reads the row of another page, which is usually a cache miss, only if that page's
 * bounds do not decide the order. One thread owns an instance.
 */
final class PageIntervals {
  private final DependencyGraph graph;
  private final Timeline timeline;
  private final long[] starts;

  /** {@link Timing#NO_END} for a row whose outcome is not ok. */
  private final long[] ends;

  private int pageIndex;

  PageIntervals(DependencyGraph graph, Timeline timeline) {
    this.graph = graph;
    this.timeline = timeline;
    starts = new long[graph.getPageSize()];
    ends = new long[graph.getPageSize()];
  }

  void unpackPage(int newPageIndex) {
    pageIndex = newPageIndex;
    TimePage times = timeline.getPage(pageIndex);
    unpackColumn(times.starts(), starts, Timing.NO_START);
    unpackColumn(times.ends(), ends, Timing.NO_END);
    long baseRank = graph.getPage(pageIndex).getBaseVertex();
    for (int row = 0; row < times.ends().size(); row += TimePage.GROUP_SIZE) {
      long okMask = timeline.getOkMask(baseRank + row);
      for (int bit = 0; bit < Math.min(TimePage.GROUP_SIZE, ends.length - row); bit++) {
        ends[row + bit] = (okMask >>> bit & 1) != 0 ? ends[row + bit] : Timing.NO_END;
      }
    }
  }

  /** Returns whether {@code rank}, which is in the page, ends before {@code other} starts. */
  boolean endsBefore(long rank, long other) {
    long end = ends[graph.getRow(rank)];
    if (graph.getPageIndex(other) == pageIndex) {
      return end < starts[graph.getRow(other)];
    }
    TimePage times = timeline.getPage(graph.getPageIndex(other));
    return end < times.maxStart() && (end < times.minStart() || end < timeline.getStart(other));
  }

  /** Returns whether {@code rank}, which is in the page, starts after {@code other} ends. */
  boolean startsAfter(long rank, long other) {
    long start = starts[graph.getRow(rank)];
    if (graph.getPageIndex(other) == pageIndex) {
      return ends[graph.getRow(other)] < start;
    }
    return timeline.getMinEndFrom(graph.getPageIndex(other)) < start
        && timeline.hasEnd(other)
        && timeline.getEnd(other) < start;
  }

  private static void unpackColumn(PackedColumn column, long[] target, long defaultValue) {
    column.copyValues(target, 0);
    Arrays.fill(target, column.size(), target.length, defaultValue);
  }
}
