package io.isoproof.checker.search;

import io.isoproof.checker.count.AnomalyHistograms;
import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.checker.count.TransactionOrigins;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.parallel.WorkerLocal;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.checker.search.CycleRemover.Example;
import io.isoproof.checker.search.CycleRemover.ExampleKey;
import io.isoproof.checker.search.CycleRemover.Result;
import io.isoproof.proof.AnomalyType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * Looks for the cycles that no {@link AnomalyPattern} covers, in the pages where a {@link
 * CycleSearch} has not ruled them out. It keeps each page's result until a page that it depends on
 * changes, so a live check does this work during the run. The pipeline's thread owns an instance.
 */
public final class UncoveredCycleSearch {
  private static final int PAGES_PER_GROUP = 256;

  // The budgets of the breadth-first searches, in visits for each row of a page.
  private static final int VISITS_PER_ROW = 128;
  private static final int EXTRA_GROUP_VISITS_PER_ROW = 2048;
  private static final int MAX_NODES_PER_ROW = 256;

  /** The budget of the incomplete page searches together, for each row of the history. */
  private static final int INCOMPLETE_VISITS_PER_ROW = 16;

  private record PageEntry(List<SearchPass> passes, Result result, SearchBudget budget) {}

  private final DependencyGraph graph;
  private final TimelineUnion timelines;
  private final CycleSearch search;
  private final WorkerPool pool;
  private final TransactionOrigins origins;
  private final Set<AnomalyType> types;
  private final List<AnomalyPattern> patterns;
  private final long visitsPerPage;
  private final List<SearchPass> passes;
  private final List<AnomalyType> passTypes;
  private final IndeterminateReach reach;
  private final WorkerLocal<CycleRemover> removers;
  private final Map<Integer, PageEntry> entriesByPage = new TreeMap<>();

  /** The results of {@link #finishSearch} for the pages whose own search is incomplete. */
  private final List<Result> groupResults = new ArrayList<>();

  private SearchBudget.Total totalBudget = new SearchBudget.Total(0, 0);

  /** Creates a search for {@code types}, all of which {@code search} must cover. */
  public UncoveredCycleSearch(
      DependencyGraph graph,
      TimelineUnion timelines,
      CycleSearch search,
      WorkerPool pool,
      TransactionOrigins origins,
      Set<AnomalyType> types,
      List<AnomalyPattern> patterns,
      long visitsPerPage) {
    this.graph = graph;
    this.timelines = timelines;
    this.search = search;
    this.pool = pool;
    this.origins = origins;
    this.types = types;
    this.patterns = patterns;
    this.visitsPerPage = visitsPerPage;
    passes = SearchPass.listPasses(types, patterns);
    passTypes = passes.stream().map(SearchPass::type).distinct().toList();
    reach = new IndeterminateReach(graph, timelines);
    removers =
        new WorkerLocal<>(
            pool,
            () -> new CycleRemover(graph, timelines, reach, origins, types, patterns, passes));
  }

  /** Searches the pages that are new or that a change affects. Call this after {@code search}. */
  public void updatePages() {
    PageVersions versions = updateVersions();
    Map<Integer, List<SearchPass>> queries = new TreeMap<>();
    for (int page = 0; page < graph.getPageCount(); page++) {
      List<AnomalyType> possibleTypes = search.selectPossibleTypes(page, passTypes);
      List<SearchPass> pagePasses =
          passes.stream().filter(pass -> possibleTypes.contains(pass.type())).toList();
      PageEntry entry = entriesByPage.get(page);
      if (pagePasses.isEmpty()) {
        entriesByPage.remove(page);
      } else if (entry == null
          || !entry.passes().equals(pagePasses)
          || (hasExceededTotalBudget() && !entry.result().isComplete())
          || entry.result().footprint().isStale(versions, timelines.getMainTimeline())) {
        queries.put(page, pagePasses);
      }
    }
    searchEachPage(queries, versions);
  }

  /**
   * Returns the search of a finished history on {@code union}, which may add supplementary
   * timelines to this one's. Call this after {@link #updatePages}.
   */
  public UncoveredCycleSearch finishSearch(TimelineUnion union) {
    UncoveredCycleSearch finished =
        new UncoveredCycleSearch(
            graph, union, search, pool, origins, types, patterns, visitsPerPage);
    finished.entriesByPage.putAll(entriesByPage);
    BitSet timedPages = union.selectSupplementedPages();
    Map<Integer, List<SearchPass>> queries = new TreeMap<>();
    for (int page = 0; !timedPages.isEmpty() && page < graph.getPageCount(); page++) {
      PageEntry entry = entriesByPage.get(page);
      if (search.dependsOn(page, timedPages)
          || (entry != null && entry.result().footprint().intersects(timedPages))) {
        queries.put(page, passes);
      }
    }
    PageVersions versions = finished.updateVersions();
    finished.searchEachPage(queries, versions);
    finished.searchIncompletePages(versions);
    return finished;
  }

  /** Returns whether the last update exceeded the budget for the whole history. */
  public boolean hasExceededTotalBudget() {
    return totalBudget.isExceeded();
  }

  /** Returns whether {@link #finishSearch} has left no cycle unclassified. */
  public boolean isComplete() {
    return listCountedResults().stream().allMatch(Result::isComplete);
  }

  /** Returns, for each category and cluster, up to {@code count} uncovered cycles. */
  public Collection<List<CycleCandidate>> listExamples(int count) {
    return groupExamples().entrySet().stream()
        .map(
            entry ->
                entry.getValue().stream()
                    .limit(count)
                    .map(
                        cycle ->
                            new CycleCandidate(entry.getKey().category().type(), cycle.ranks()))
                    .toList())
        .toList();
  }

  /** Adds the cycles that are no counted pairs, and at least one of each uncovered category. */
  public void addCountsTo(AnomalyHistograms target) {
    for (Result result : listCountedResults()) {
      result
          .writersByCategory()
          .forEach(
              (category, writers) ->
                  writers.forEach((long writer) -> target.addAnomaly(category, writer)));
    }
    groupExamples()
        .forEach(
            (key, examples) -> {
              if (listCountedResults().stream()
                  .map(result -> result.examples().get(key))
                  .noneMatch(example -> example != null && example.isCounted())) {
                target.addAnomaly(key.category(), examples.getFirst().writer());
              }
            });
  }

  private PageVersions updateVersions() {
    reach.updateBounds();
    return new PageVersions(graph, timelines.getMainTimeline(), reach);
  }

  private void searchEachPage(Map<Integer, List<SearchPass>> queries, PageVersions versions) {
    entriesByPage.keySet().removeAll(queries.keySet());
    totalBudget = createTotalBudget();
    for (PageEntry entry : entriesByPage.values()) {
      totalBudget.deductKeptSearch(entry.budget());
      deductIfIncomplete(entry);
    }
    List<Map.Entry<Integer, List<SearchPass>>> inputs = List.copyOf(queries.entrySet());
    List<PageEntry> entries =
        pool.mapInputs(
            inputs,
            query -> search.requestPage(query.getKey()),
            (worker, query) -> {
              SearchBudget budget = createBudget(VISITS_PER_ROW);
              Result result =
                  removers
                      .get(worker)
                      .searchPages(
                          IntList.of(query.getKey()),
                          query.getValue(),
                          visitsPerPage,
                          budget,
                          versions);
              PageEntry entry = new PageEntry(query.getValue(), result, budget);
              deductIfIncomplete(entry);
              return entry;
            });
    for (int index = 0; index < inputs.size(); index++) {
      entriesByPage.put(inputs.get(index).getKey(), entries.get(index));
    }
  }

  private void deductIfIncomplete(PageEntry entry) {
    if (!entry.result().isComplete()) {
      totalBudget.deductIncompleteSearch(entry.budget());
    }
  }

  /**
   * Repeats the incomplete searches with larger budgets. Pages whose searches reach far would
   * repeat each other's work, so they are searched in groups, and at last together. Nothing is left
   * to decide once every cluster has an uncovered cycle.
   */
  private void searchIncompletePages(PageVersions versions) {
    BitSet openClusters = graph.getClusters().selectClusters();
    groupExamples().keySet().forEach(key -> openClusters.clear(key.clusterIndex()));
    if (openClusters.isEmpty() || hasExceededTotalBudget()) {
      return;
    }
    List<IntList> groups = new ArrayList<>();
    Map<Integer, IntList> farGroups = new TreeMap<>();
    for (Map.Entry<Integer, PageEntry> entry : entriesByPage.entrySet()) {
      int page = entry.getKey();
      if (entry.getValue().result().reachesFar()) {
        farGroups.computeIfAbsent(page / PAGES_PER_GROUP, _ -> new IntArrayList()).add(page);
      } else if (!entry.getValue().result().isComplete()) {
        groups.add(IntList.of(page));
      }
    }
    groups.addAll(farGroups.values());
    List<Result> results = searchGroups(groups, visitsPerPage * PAGES_PER_GROUP, versions);
    IntList remainingPages = new IntArrayList();
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index).reachesFar()) {
        remainingPages.addAll(groups.get(index));
      } else {
        groupResults.add(results.get(index));
      }
    }
    if (!remainingPages.isEmpty()) {
      remainingPages.sort(null);
      List<Result> lastResults = searchGroups(List.of(remainingPages), Long.MAX_VALUE, versions);
      if (lastResults.isEmpty()) {
        groupResults.clear();
      }
      groupResults.addAll(lastResults);
    }
  }

  /**
   * Returns no result if a group exceeds the budget of its breadth-first searches. The whole search
   * then stays incomplete, so the remaining groups are skipped.
   */
  private List<Result> searchGroups(
      List<IntList> groups, long depthFirstBudget, PageVersions versions) {
    AtomicBoolean hasFailed = new AtomicBoolean();
    List<Optional<Result>> results =
        pool.mapInputs(
            groups,
            (worker, pages) -> {
              if (hasFailed.get()) {
                return Optional.empty();
              }
              SearchBudget budget =
                  createBudget(EXTRA_GROUP_VISITS_PER_ROW + (long) VISITS_PER_ROW * pages.size());
              Result result =
                  removers
                      .get(worker)
                      .searchPages(pages, passes, depthFirstBudget, budget, versions);
              if (budget.isExceeded()) {
                hasFailed.set(true);
              }
              return Optional.of(result);
            });
    return hasFailed.get() ? List.of() : results.stream().map(Optional::orElseThrow).toList();
  }

  private SearchBudget createBudget(long visitsPerRow) {
    return new SearchBudget(
        MAX_NODES_PER_ROW * graph.getPageSize(), visitsPerRow * graph.getPageSize(), totalBudget);
  }

  /** The history has the visits of one group of all its pages. */
  private SearchBudget.Total createTotalBudget() {
    long pageCount = graph.getPageCount();
    return new SearchBudget.Total(
        (EXTRA_GROUP_VISITS_PER_ROW + VISITS_PER_ROW * pageCount) * graph.getPageSize(),
        (EXTRA_GROUP_VISITS_PER_ROW + INCOMPLETE_VISITS_PER_ROW * pageCount) * graph.getPageSize());
  }

  /** The groups, if there are any, replace every page whose own search is incomplete. */
  private List<Result> listCountedResults() {
    return Stream.concat(
            entriesByPage.values().stream()
                .map(PageEntry::result)
                .filter(result -> result.isComplete() || groupResults.isEmpty()),
            groupResults.stream())
        .toList();
  }

  private Map<ExampleKey, List<Example>> groupExamples() {
    Map<ExampleKey, List<Example>> examplesByKey = new LinkedHashMap<>();
    Stream.concat(entriesByPage.values().stream().map(PageEntry::result), groupResults.stream())
        .flatMap(result -> result.examples().entrySet().stream())
        .forEach(
            entry ->
                examplesByKey
                    .computeIfAbsent(entry.getKey(), _ -> new ArrayList<>())
                    .add(entry.getValue()));
    return examplesByKey;
  }
}
