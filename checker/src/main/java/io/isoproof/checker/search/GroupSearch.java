package io.isoproof.checker.search;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.parallel.WorkerLocal;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.proof.AnomalyType;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Searches groups of pages, and keeps each result until a page that it visited changes. The
 * pipeline's thread owns an instance.
 */
final class GroupSearch {
  private final DependencyGraph graph;
  private final Timeline timeline;
  private final WorkerPool pool;
  private final WorkerLocal<DepthFirstSearch> searches;
  private final Map<Query, Result> results = new HashMap<>();
  private @Nullable PageVersions versions;

  private record Query(AnomalyType type, IntList pageIndexes, long visitBudget) {}

  /** {@code cycles} has the first cycle that the search found, if any. */
  record Result(
      IntList pageIndexes,
      DepthFirstSearch.Status status,
      List<CycleCandidate> cycles,
      SearchFootprint footprint) {}

  GroupSearch(
      DependencyGraph graph,
      Timeline timeline,
      WorkerPool pool,
      WorkerLocal<DepthFirstSearch> searches) {
    this.graph = graph;
    this.timeline = timeline;
    this.pool = pool;
    this.searches = searches;
  }

  /** Call this after each change. A write cycle also depends on which commits are certain. */
  void updateVersions(PageVersions newVersions) {
    versions = newVersions;
    results
        .entrySet()
        .removeIf(
            entry ->
                entry.getKey().type().isWriteCycle()
                    || entry.getValue().footprint().isStale(newVersions, timeline));
  }

  /** Returns a result for each of {@code groups}. */
  List<Result> searchGroups(AnomalyType type, List<IntList> groups, long visitBudget) {
    List<Query> queries =
        groups.stream().map(group -> new Query(type, group, visitBudget)).toList();
    List<Query> missing = queries.stream().filter(query -> !results.containsKey(query)).toList();
    List<Result> found =
        pool.mapInputs(missing, (worker, query) -> runQuery(searches.get(worker), query));
    for (int index = 0; index < missing.size(); index++) {
      results.put(missing.get(index), found.get(index));
    }
    return queries.stream().map(query -> Objects.requireNonNull(results.get(query))).toList();
  }

  private Result runQuery(DepthFirstSearch search, Query query) {
    List<CycleCandidate> cycles = new ArrayList<>();
    IntList pageIndexes = query.pageIndexes();
    DepthFirstSearch.Status status =
        search.searchPages(
            query.type(),
            pageIndexes,
            query.visitBudget(),
            node -> {
              cycles.add(
                  CycleCandidate.fromVertices(query.type(), search.extractCycle(node), graph));
              return false;
            });
    SearchFootprint footprint =
        new SearchFootprint(
            timeline, pageIndexes.getInt(0), pageIndexes.getInt(pageIndexes.size() - 1));
    footprint.addSearch(search, Objects.requireNonNull(versions));
    return new Result(pageIndexes, status, cycles, footprint);
  }
}
