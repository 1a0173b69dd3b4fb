package io.isoproof.checker.search;

import io.isoproof.checker.graph.Timeline;
import java.util.BitSet;

/**
 * The pages on which the results of some searches depend. It is immutable once the searching worker
 * has returned.
 */
final class SearchFootprint {
  private final int fullTimePageCount;
  private final long timedRowCount;
  private long versionSum;
  private int minExcludedPage;
  private int minPage;
  private int maxPage;

  /** Creates the footprint of searches from the pages {@code [firstPage, lastPage]}. */
  SearchFootprint(Timeline timeline, int firstPage, int lastPage) {
    fullTimePageCount = timeline.getFullPageCount();
    timedRowCount = timeline.getTransactionCount();
    minExcludedPage = firstPage;
    minPage = firstPage;
    maxPage = lastPage;
  }

  /** Adds the pages of the search that has just ended. */
  void addSearch(DepthFirstSearch search, PageVersions versions) {
    search.getTouchedPages().forEach(this::includePage);
    minExcludedPage = Math.min(minExcludedPage, search.getMinExcludedPage());
    recordVersions(versions);
  }

  /** Call this after the last {@link #includePage}. */
  void recordVersions(PageVersions versions) {
    versionSum = sumVersions(versions);
  }

  /** Returns whether a visited vertex may have gained or lost a predecessor since the searches. */
  boolean isStale(PageVersions versions, Timeline timeline) {
    return sumVersions(versions) != versionSum
        || (timeline.getTransactionCount() != timedRowCount
            && mayFollowNewRows(versions, timeline));
  }

  private boolean mayFollowNewRows(PageVersions versions, Timeline timeline) {
    long minNewEnd = timeline.getMinEndFrom(fullTimePageCount);
    for (int page = minPage;
        page <= maxPage && minNewEnd < versions.getMaxStartThrough(maxPage);
        page++) {
      if (minNewEnd < timeline.getPage(page).maxStart()) {
        return true;
      }
    }
    return maxPage >= fullTimePageCount;
  }

  /** Returns whether the searches depend on one of {@code pageIndexes}. */
  boolean intersects(BitSet pageIndexes) {
    int page = pageIndexes.nextSetBit(Math.min(minPage, minExcludedPage));
    return page >= 0 && page <= maxPage;
  }

  void includePage(int pageIndex) {
    minPage = Math.min(minPage, pageIndex);
    maxPage = Math.max(maxPage, pageIndex);
  }

  private long sumVersions(PageVersions versions) {
    return versions.sumEdgeVersions(minPage, maxPage)
        + versions.sumReachVersions(Math.min(minPage, minExcludedPage), maxPage);
  }
}
