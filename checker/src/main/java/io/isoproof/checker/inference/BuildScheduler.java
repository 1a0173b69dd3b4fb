package io.isoproof.checker.inference;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.GraphPage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Decides when pages are built. A later build is repeated less often, but queued edges take heap
 * until then. The pipeline's thread owns an instance.
 */
final class BuildScheduler {
  private static final int PHASES_PER_LATE_EDGE_COUNT = 8;

  private final InferenceSettings settings;
  private final DependencyGraph graph;
  private final AtomicLong firstSweepRank;
  private int builtPageCount;
  private long phaseCount;

  BuildScheduler(InferenceContext context) {
    settings = context.settings();
    graph = context.graph();
    firstSweepRank = context.firstSweepRank();
  }

  /**
   * Returns the pages to build for the first time, and older ones if late edges fill their budget.
   */
  List<GraphPage> selectLaggingPages(long analyzedCount) {
    boolean countsLateEdges =
        ++phaseCount % PHASES_PER_LATE_EDGE_COUNT == 0 || firstSweepRank.get() < analyzedCount;
    List<GraphPage> pages =
        new ArrayList<>(countsLateEdges ? selectPagesWithLateEdges() : List.of());
    int fromPage = builtPageCount;
    builtPageCount = findFirstDeferredPage(analyzedCount);
    pages.addAll(graph.listChangedPages(fromPage, builtPageCount));
    return pages;
  }

  /** Returns the built pages that have changed, if their queued edges exceed the budget. */
  List<GraphPage> selectPagesWithLateEdges() {
    return graph.countPendingEdges(builtPageCount) > settings.getMaxLateEdgeCount()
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
