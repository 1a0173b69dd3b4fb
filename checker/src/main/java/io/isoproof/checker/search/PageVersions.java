package io.isoproof.checker.search;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.Timeline;

/**
 * A snapshot of all pages' versions, which answers for a range of pages in constant time.
 * Immutable.
 */
final class PageVersions {
  private final long[] edgeVersionSums;
  private final long[] reachVersionSums;
  private final long[] maxStarts;

  PageVersions(DependencyGraph graph, Timeline timeline, IndeterminateReach reach) {
    edgeVersionSums = new long[graph.getPageCount() + 1];
    reachVersionSums = new long[graph.getPageCount() + 1];
    maxStarts = new long[graph.getPageCount()];
    long maxStart = Long.MIN_VALUE;
    for (int page = 0; page < graph.getPageCount(); page++) {
      edgeVersionSums[page + 1] =
          edgeVersionSums[page] + graph.getPage(page).getVersion() + timeline.getVersion(page);
      reachVersionSums[page + 1] = reachVersionSums[page] + reach.getVersion(page);
      maxStart = Math.max(maxStart, timeline.getPage(page).maxStart());
      maxStarts[page] = maxStart;
    }
  }

  /** Returns a number that increases when the edges into {@code [minPage, maxPage]} change. */
  long sumEdgeVersions(int minPage, int maxPage) {
    return edgeVersionSums[maxPage + 1] - edgeVersionSums[minPage];
  }

  /** Returns a number that increases when the {@link IndeterminateReach} of those pages changes. */
  long sumReachVersions(int minPage, int maxPage) {
    return reachVersionSums[maxPage + 1] - reachVersionSums[minPage];
  }

  /** Returns the greatest start in the pages up to and including {@code maxPage}. */
  long getMaxStartThrough(int maxPage) {
    return maxStarts[maxPage];
  }

  /**
   * Returns the first page with a start after {@code time}, or {@code lastPage} if that is earlier.
   */
  int findFirstPageAfter(long time, int lastPage) {
    int low = 0;
    int high = lastPage;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (maxStarts[middle] > time) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
