package io.isoproof.checker.search;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.parallel.WorkerLocal;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.proof.AnomalyType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Keeps the results of {@link ExampleFinder#findShortCycles} until a page that they depend on
 * changes, so a live check finds most examples before its history ends. The pipeline's thread owns
 * an instance.
 */
final class ExampleCache {
  private final DependencyGraph graph;
  private final TimelineUnion timelines;
  private final WorkerPool pool;
  private final WorkerLocal<DepthFirstSearch> searches;
  private final long visitsPerPage;
  private final Map<Query, Result> results = new HashMap<>();

  /** {@code endRank} follows the page's last transaction, which decides the parts of the page. */
  private record Query(AnomalyType type, int pageIndex, int count, long endRank) {}

  /** No page's version reflects which commits are certain. */
  private record Result(
      List<CycleCandidate> cycles, SearchFootprint footprint, boolean dependsOnCommits) {}

  ExampleCache(
      DependencyGraph graph,
      TimelineUnion timelines,
      WorkerPool pool,
      WorkerLocal<DepthFirstSearch> searches,
      long visitsPerPage) {
    this.graph = graph;
    this.timelines = timelines;
    this.pool = pool;
    this.searches = searches;
    this.visitsPerPage = visitsPerPage;
  }

  /** Call this after each change. */
  void removeStaleResults(PageVersions versions) {
    Timeline timeline = timelines.getMainTimeline();
    results
        .values()
        .removeIf(
            result -> result.dependsOnCommits() || result.footprint().isStale(versions, timeline));
  }

  /** Returns up to {@code countPerPage} cycles of each page, in the order of the pages. */
  List<CycleCandidate> findShortCycles(
      AnomalyType type, List<Integer> pageIndexes, int countPerPage, PageVersions versions) {
    List<Query> queries =
        pageIndexes.stream().map(page -> createQuery(type, page, countPerPage)).toList();
    List<Query> missing = queries.stream().filter(query -> !results.containsKey(query)).toList();
    List<Result> found =
        pool.mapInputs(missing, (worker, query) -> runQuery(searches.get(worker), query, versions));
    for (int index = 0; index < missing.size(); index++) {
      results.put(missing.get(index), found.get(index));
    }
    return queries.stream()
        .flatMap(query -> Objects.requireNonNull(results.get(query)).cycles().stream())
        .toList();
  }

  private Query createQuery(AnomalyType type, int pageIndex, int count) {
    long endRank = Math.min(graph.getTransactionCount(), (pageIndex + 1L) * graph.getPageSize());
    return new Query(type, pageIndex, count, endRank);
  }

  private Result runQuery(DepthFirstSearch search, Query query, PageVersions versions) {
    ExampleFinder finder = new ExampleFinder(graph, timelines, search);
    List<CycleCandidate> cycles =
        finder.findShortCycles(query.type(), query.pageIndex(), query.count(), visitsPerPage);
    SearchFootprint footprint =
        new SearchFootprint(timelines.getMainTimeline(), query.pageIndex(), query.pageIndex());
    finder.includeVisitedPages(footprint);
    footprint.addSearch(search, versions);
    return new Result(
        cycles, footprint, query.type().isWriteCycle() || finder.hasClassifiedIndeterminate());
  }
}
