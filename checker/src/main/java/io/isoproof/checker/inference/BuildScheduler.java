package io.isoproof.checker.inference;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.GraphPage;
import io.isoproof.checker.inference.rules.InferenceContext;
import io.isoproof.checker.inference.rules.InferenceSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides when pages are built. A later build is repeated less often, but queued edges take heap
 * until then. The pipeline's thread owns an instance.
 */
final class BuildScheduler {

  private final InferenceSettings settings;
  private final DependencyGraph graph;
  private final AtomicLong firstSweepRank;
  private int builtPageCount;
  private List<GraphPage> laggingPages = List.of();
  private Map<GraphPage, Observation> observations = Map.of();

  /** A built page's number of changes, and the rank at which it is compared again. */
  private record Observation(long changeCount, long dueRank) {}

  BuildScheduler(InferenceContext context) {
    settings = context.settings();
    graph = context.graph();
    firstSweepRank = context.firstSweepRank();
  }

  /**
   * Returns whether each of the last lagging pages has had late edges, so that building the next
   * ones now would be wasted.
   */
  boolean expectsLateEdges() {
    return !laggingPages.isEmpty()
        && laggingPages.stream().allMatch(page -> page.getPendingCount() > 0);
  }

  /** Returns the pages to build for the first time. */
  List<GraphPage> selectLaggingPages(long analyzedCount) {

    int fromPage = builtPageCount;
    builtPageCount = findFirstDeferredPage(analyzedCount);
    laggingPages = graph.listChangedPages(fromPage, builtPageCount);
    return laggingPages;
  }

  /**
   * Returns the built pages whose late edges have stopped for a third of their age. A rebuild then
   * finds their columns in the page cache, which one at the end of the history would not.
   */
  List<GraphPage> selectSettledPages(long analyzedCount) {
    List<GraphPage> settled = new ArrayList<>();
    Map<GraphPage, Observation> updated = new HashMap<>();
    for (GraphPage page : graph.listChangedPages(0, builtPageCount)) {
      Observation last = observations.get(page);
      if (last != null && analyzedCount < last.dueRank()) {
        updated.put(page, last);
      } else if (last != null && last.changeCount() == page.getChangeCount()) {
        settled.add(page);
      } else {
        long ageRanks = analyzedCount - page.getBaseVertex();
        updated.put(page, new Observation(page.getChangeCount(), analyzedCount + ageRanks / 2));
      }
    }
    observations = updated;
    return settled;
  }

  /** Returns the built pages that have changed, if their queued edges exceed the budget. */
  List<GraphPage> selectPagesWithLateEdges(long decodedCount) {

    int endPage = Math.min(graph.getPageCount(), graph.getPageIndex(decodedCount) + 1);
    return graph.getPendingEdgeCount() - graph.countPendingEdges(builtPageCount, endPage)
            > settings.getMaxLateEdgeCount()
        ? graph.listChangedPages(0, builtPageCount)
        : List.of();
  }

  /** Returns the pages of the final sweep that have enough queued edges for a distant part. */
  List<GraphPage> selectSweepPages(long analyzedCount) {
    if (firstSweepRank.get() >= analyzedCount) {
      return List.of();
    }
    int fromPage = Math.max(builtPageCount, graph.getPageIndex(firstSweepRank.get()));
    return graph.listChangedPages(fromPage, graph.getPageCount()).stream()
        .filter(page -> page.getPendingCount() > settings.minDistantEdgeCount())
        .toList();
  }

  /** Building lags by {@code buildLagRanks}, or by less if the queued edges fill their budget. */
  private int findFirstDeferredPage(long analyzedCount) {
    int minPage =
        Math.max(
            builtPageCount,
            graph.getPageIndex(Math.max(0, analyzedCount - settings.buildLagRanks())));
    int page = graph.getPageIndex(analyzedCount);
    long edgeCount = 0;
    while (page > minPage && edgeCount < settings.getMaxLaggingEdgeCount()) {
      edgeCount += graph.getPage(--page).getPendingCount();
    }
    return page;
  }
}
