package io.isoproof.checker.search;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.RankSet;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.parallel.WorkerLocal;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.proof.AnomalyType;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides for each cycle type whether its graph is cyclic, and collects examples.
 *
 * <p>Each page is searched on its own, within a budget. Pages that exceed it reach far, and would
 * repeat each other's work, so they are searched again in groups that share their marks, and at
 * last all together without a budget. A budget therefore never decides a verdict.
 *
 * <p>The pipeline's thread owns an instance.
 */
public final class CycleSearch {
  private static final int PAGES_PER_GROUP = 256;

  /** The budget of a group, in budgets of one page, for a type that cannot change a verdict. */
  private static final int OPTIONAL_PAGE_BUDGETS = 16;

  /** A long cycle is costly to minimize, because its transactions are in many blocks. */
  private static final int MAX_LONG_EXAMPLES = 1;

  /** How many pages with narrower cycles are searched for an example that changes no verdict. */
  private static final int OTHER_PAGES_PER_EXAMPLE = 4;

  private final DependencyGraph graph;
  private final TimelineUnion timelines;

  /** The main timeline, whose changes make results stale. */
  private final Timeline timeline;

  private final WorkerPool pool;

  private final Set<AnomalyType> requestedTypes;
  private final long visitsPerPage;
  private final WorkerLocal<DepthFirstSearch> searches;
  private final GroupSearch groupSearch;
  private final ExampleCache examples;
  private final IndeterminateReach reach;
  private final IntPredicate pageFilter;

  /** The result of each page that passes {@code pageFilter}. */
  private final Int2ObjectOpenHashMap<PageResult> results = new Int2ObjectOpenHashMap<>();

  /** The pages that are cyclic or undecided for some type. */
  private final BitSet candidatePages = new BitSet();

  private final BitSet undecidedPages = new BitSet();

  /** For each type, the undecided pages in which the search of a group has ruled out a cycle. */
  private final Map<AnomalyType, BitSet> settledPagesByType = new EnumMap<>(AnomalyType.class);

  private @Nullable PageVersions latestVersions;

  /** Whether the last update searched the types with predicate edges. */
  private boolean searchesPredicateEdges;

  private List<AnomalyType> searchedTypes;

  /** Creates a search for {@code types}, which must contain each type that one of them includes. */
  public CycleSearch(
      DependencyGraph graph,
      TimelineUnion timelines,
      WorkerPool pool,
      Set<AnomalyType> types,
      long visitsPerPage) {
    this(graph, timelines, pool, types, visitsPerPage, _ -> true, DepthFirstSearch.ALL_VERTICES);
  }

  private CycleSearch(
      DependencyGraph graph,
      TimelineUnion timelines,
      WorkerPool pool,
      Set<AnomalyType> types,
      long visitsPerPage,
      IntPredicate pageFilter,
      LongPredicate vertexFilter) {
    this.pageFilter = pageFilter;
    this.graph = graph;
    this.timelines = timelines;
    timeline = timelines.getMainTimeline();
    this.pool = pool;

    this.visitsPerPage = visitsPerPage;
    requestedTypes = types;
    searchedTypes = listSearchedTypes(types);
    reach = new IndeterminateReach(graph, timelines);
    searches =
        new WorkerLocal<>(pool, () -> new DepthFirstSearch(graph, timelines, reach, vertexFilter));
    groupSearch = new GroupSearch(graph, timeline, pool, searches);
    examples = new ExampleCache(graph, timelines, pool, searches, visitsPerPage);
  }

  /**
   * Returns the narrowest type that has the same cycles as {@code type} in the graph of the last
   * update. A history without a missing row thereby costs no search for a predicate type.
   */
  public AnomalyType narrowType(AnomalyType type) {
    return type.hasPredicateEdges() && !searchesPredicateEdges
        ? AnomalyType.ofCycle(type.getCycleClass(), type.getOrderScope())
        : type;
  }

  private AnomalyType getSearchedType(AnomalyType type) {
    return CycleTypes.getSearchedType(narrowType(type));
  }

  private List<AnomalyType> listSearchedTypes(Set<AnomalyType> types) {
    return types.stream()
        .filter(AnomalyType::isCycle)
        .map(this::getSearchedType)
        .distinct()
        .sorted()
        .toList();
  }

  /**
   * Creates a search for some of this one's {@code types} on {@code union}, which may add
   * supplementary timelines to its own, and without the transactions of {@code excludedClusters}.
   * It skips the pages whose own search has ruled out those types without reaching a page with
   * supplementary times, because their cycles can have no new edge. Update it after this one.
   */
  public CycleSearch createSearchOn(
      TimelineUnion union, Set<AnomalyType> types, BitSet excludedClusters) {
    BitSet timedPages = union.selectSupplementedPages();
    return new CycleSearch(
        graph,
        union,
        pool,
        types,
        visitsPerPage,
        page -> {
          PageResult result = results.get(page);
          return result.dependsOn(timedPages)
              || (candidatePages.get(page)
                  && listSearchedTypes(types).stream()
                      .anyMatch(type -> result.isCyclic(type) || result.isUndecided(type)));
        },
        excludedClusters.isEmpty()
            ? DepthFirstSearch.ALL_VERTICES
            : graph.getClusters().createVertexFilter(excludedClusters));
  }

  /**
   * Returns a superset of the vertices on the cycles of {@code type} on {@code union}, or empty if
   * there is no cycle.
   */
  public Optional<LongPredicate> findCycleMembers(TimelineUnion union, AnomalyType type) {
    IndeterminateReach unionReach = new IndeterminateReach(graph, union);
    unionReach.updateBounds();
    WorkerLocal<DepthFirstSearch> unionSearches =
        new WorkerLocal<>(pool, () -> new DepthFirstSearch(graph, union, unionReach));
    RankSet members = new RankSet();
    members.ensureCapacity((long) graph.getPageCount() << graph.getPageShift());
    long visitBudget = visitsPerPage * OPTIONAL_PAGE_BUDGETS;
    List<Boolean> areComplete =
        pool.mapInputs(
            IntStream.range(0, graph.getPageCount()).boxed().toList(),
            (worker, page) ->
                unionSearches.get(worker).visitCycleMembers(type, page, visitBudget, members::add));
    if (areComplete.contains(false)) {
      return Optional.of(_ -> true);
    }
    return members.countRanks() == 0 ? Optional.empty() : Optional.of(members::contains);
  }

  /** Searches the pages that are new or that a change affects. */
  public void updatePages() {
    updatePages(_ -> false, Long.MAX_VALUE);
  }

  /**
   * As {@link #updatePages()}, but keeps the outdated results from {@code recentRank} on, unless
   * their page had no edges. Late edges would outdate them again.
   */
  public void updateNewAndOldPages(long recentRank) {
    updatePages(_ -> false, recentRank);
  }

  /** Returns whether more certain commits could reveal a G0 cycle among the present edges. */
  public boolean mayHaveWriteCycles() {
    return results.keySet().intStream().anyMatch(this::mayHaveWriteCycles);
  }

  /** Like {@link #updatePages()}, after more transactions have proved to be committed. */
  public void updateWriteCycles() {
    updatePages();
    updatePages(this::mayHaveWriteCycles, Long.MAX_VALUE);
  }

  private boolean mayHaveWriteCycles(int page) {
    return results.get(page).hasSearchedWriteCycles()
        && searchedTypes.stream().anyMatch(type -> type.isWriteCycle() && !isSettled(page, type));
  }

  private void updatePages(IntPredicate isOutdated, long recentRank) {
    if (graph.hasMissingRows() && !searchesPredicateEdges) {
      searchesPredicateEdges = true;
      searchedTypes = listSearchedTypes(requestedTypes);
      // An acyclic page stays so for the wider types until it is stale, as it has no such edge.
      candidatePages.stream().forEach(results::remove);
    }
    reach.updateBounds();
    PageVersions versions = new PageVersions(graph, timeline, reach);
    latestVersions = versions;
    List<Integer> pageIndexes = new ArrayList<>();
    for (int page = 0; page < graph.getPageCount(); page++) {
      if (!pageFilter.test(page)) {
        results.remove(page);
        candidatePages.clear(page);
        undecidedPages.clear(page);
      } else if (!results.containsKey(page)
          || isOutdated.test(page)
          || ((graph.getPage(page).getBaseVertex() < recentRank || results.get(page).wasPageEmpty())
              && results.get(page).isStale(versions, timeline))) {
        pageIndexes.add(page);
      }
    }
    List<PageResult> updated =
        pool.mapInputs(
            pageIndexes,
            this::requestPage,
            (worker, page) ->
                new PageResult(
                    searches.get(worker),
                    versions,
                    timeline,
                    searchedTypes,
                    page,
                    graph.getPage(page).getVersion() == 0,
                    visitsPerPage));
    for (int index = 0; index < updated.size(); index++) {
      candidatePages.set(pageIndexes.get(index), !updated.get(index).isAcyclicForAllTypes());
      undecidedPages.set(pageIndexes.get(index), updated.get(index).hasUndecidedType());
      results.put((int) pageIndexes.get(index), updated.get(index));
    }
    groupSearch.updateVersions(versions);
    examples.removeStaleResults(versions);
    settleUndecidedPages();
  }

  /**
   * Searches the groups widest type first, so that an acyclic graph settles others. A live check
   * thereby has their results before the history ends.
   */
  private void settleUndecidedPages() {
    settledPagesByType.clear();
    for (AnomalyType type : searchedTypes.reversed()) {
      if (type.isWriteCycle() || undecidedPages.isEmpty() || hasSpecificPage(type)) {
        continue;
      }
      boolean hasNarrowerCycle =
          candidatePages.stream().anyMatch(page -> results.get(page).hasNarrowerCycle(type));
      BitSet settledPages = new BitSet();
      for (GroupSearch.Result result : searchUndecidedPages(type, hasNarrowerCycle)) {
        if (result.status() == DepthFirstSearch.Status.ACYCLIC) {
          result.pageIndexes().forEach(settledPages::set);
        }
      }
      for (AnomalyType included : CycleTypes.listIncludedTypes(type)) {
        settledPagesByType.computeIfAbsent(included, _ -> new BitSet()).or(settledPages);
      }
    }
  }

  private boolean isSettled(int page, AnomalyType type) {
    BitSet settledPages = settledPagesByType.get(type);
    return settledPages != null && settledPages.get(page);
  }

  private List<GroupSearch.Result> searchUndecidedPages(
      AnomalyType type, boolean hasNarrowerCycle) {
    Map<Integer, IntList> groups = new TreeMap<>();
    for (int page : undecidedPages.stream().toArray()) {
      PageResult result = results.get(page);
      if (result.isUndecided(type) && !result.hasNarrowerCycle(type) && !isSettled(page, type)) {
        groups.computeIfAbsent(page / PAGES_PER_GROUP, _ -> new IntArrayList()).add(page);
      }
    }
    return groupSearch.searchGroups(
        type,
        List.copyOf(groups.values()),
        visitsPerPage * (hasNarrowerCycle ? OPTIONAL_PAGE_BUDGETS : PAGES_PER_GROUP));
  }

  /** Returns the pages that are cyclic for {@code type}, or that no search has decided. */
  private List<Integer> listUnsettledPages(AnomalyType type) {
    return listPages(result -> result.isCyclic(type) || result.isUndecided(type)).stream()
        .filter(page -> !isSettled(page, type))
        .toList();
  }

  /** Returns those of {@code types} of which no search has ruled out that a page owns a cycle. */
  List<AnomalyType> selectPossibleTypes(int pageIndex, List<AnomalyType> types) {
    if (!candidatePages.get(pageIndex)) {
      return List.of();
    }
    PageResult result = results.get(pageIndex);
    List<AnomalyType> possibleTypes = new ArrayList<>(0);
    for (AnomalyType type : types) {
      AnomalyType searchedType = getSearchedType(type);
      if ((result.isCyclic(searchedType) || result.isUndecided(searchedType))
          && !isSettled(pageIndex, searchedType)) {
        possibleTypes.add(type);
      }
    }
    return possibleTypes;
  }

  /** Returns whether the search of a page has visited one of {@code pageIndexes}. */
  boolean dependsOn(int pageIndex, BitSet pageIndexes) {
    return results.get(pageIndex).dependsOn(pageIndexes);
  }

  /** Returns the versions of the last update. */
  PageVersions getVersions() {
    return Objects.requireNonNull(latestVersions);
  }

  DepthFirstSearch getDepthFirstSearch(int workerIndex) {
    return searches.get(workerIndex);
  }

  /** Returns the number of pages that own a cycle of the graph for {@code type}. */
  public int countCyclicPages(AnomalyType type) {
    AnomalyType searchedType = getSearchedType(type);
    return listPages(result -> result.isCyclic(searchedType)).size();
  }

  /**
   * Returns about {@code count} cycles of {@code type} or of types that it includes, spread over
   * the pages whose own search found one. For G-single, it may miss them among other cycles.
   */
  public List<CycleCandidate> findExamples(AnomalyType type, int count) {
    AnomalyType searchedType = getSearchedType(type);
    List<Integer> specificPages = listSpecificPages(searchedType);
    List<CycleCandidate> cycles = findShortCycles(type, selectEvenly(specificPages, count), count);
    if (cycles.isEmpty() && type == searchedType) {
      List<IntList> groups =
          selectEvenly(specificPages, MAX_LONG_EXAMPLES).stream()
              .map(page -> IntList.of(page))
              .toList();
      cycles = selectLongCycles(groupSearch.searchGroups(type, groups, visitsPerPage));
    } else if (cycles.isEmpty() && specificPages.size() > count) {
      cycles = findShortCycles(type, specificPages, count);
    }
    if (cycles.isEmpty()) {
      List<Integer> otherPages = listPages(result -> result.hasNarrowerCycle(searchedType));
      cycles =
          findShortCycles(type, selectStably(otherPages, OTHER_PAGES_PER_EXAMPLE * count), count);
    }
    return cycles;
  }

  /**
   * Returns the cycle of {@code type} that ends first, among those that lie within two pages and
   * below {@code endRank}. Long cycles through its transactions can hide it from {@link
   * #findExamples}, such as those that a later loss of data causes.
   */
  public Optional<CycleCandidate> findEarliestCycle(AnomalyType type, long endRank) {
    AnomalyType searchedType = getSearchedType(type);
    List<Integer> pageIndexes =
        listUnsettledPages(searchedType).stream()
            .filter(page -> graph.getPage(page).getBaseVertex() < endRank)
            .toList();
    for (int from = 0; from < pageIndexes.size(); from += pool.getWorkerCount()) {
      List<Optional<CycleCandidate>> cycles =
          pool.mapInputs(
              pageIndexes.subList(from, Math.min(pageIndexes.size(), from + pool.getWorkerCount())),
              (worker, page) -> {
                long endVertex = Math.min(endRank, (page + 2L) * graph.getPageSize());
                return createFinder(worker).findEarliestCycle(type, page, endVertex, visitsPerPage);
              });
      for (Optional<CycleCandidate> cycle : cycles) {
        if (cycle.isPresent()) {
          return cycle;
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Returns cycles that {@link #findExamples} cannot see. If a cycle of {@code type} exists, then
   * the two methods return one between them, for this type or for one that it includes. G-single is
   * exempt when G-nonadjacent is searched too, unless {@code exact} is set.
   *
   * @param hasNarrowerCycle whether an included type has an example, which bounds the effort
   */
  public List<CycleCandidate> findRemainingCycles(
      AnomalyType type, boolean exact, boolean hasNarrowerCycle) {
    AnomalyType searchedType = getSearchedType(type);
    if (type != searchedType) {
      return exact ? findSingleCycles(type, searchedType) : List.of();
    }
    if (hasSpecificPage(type)) {
      return List.of();
    }
    List<GroupSearch.Result> groupResults = searchUndecidedPages(type, hasNarrowerCycle);
    List<CycleCandidate> cycles = selectLongCycles(groupResults);
    IntList remainingPages = new IntArrayList();
    groupResults.stream()
        .filter(result -> result.status() == DepthFirstSearch.Status.OVER_BUDGET)
        .forEach(result -> remainingPages.addAll(result.pageIndexes()));
    return cycles.isEmpty() && !remainingPages.isEmpty() && !hasNarrowerCycle
        ? selectLongCycles(groupSearch.searchGroups(type, List.of(remainingPages), Long.MAX_VALUE))
        : cycles;
  }

  /** Returns the pages with a cycle that needs the graph for {@code type}, and no narrower one. */
  private List<Integer> listSpecificPages(AnomalyType type) {
    return listPages(result -> result.hasSpecificCycle(type));
  }

  private boolean hasSpecificPage(AnomalyType type) {
    return candidatePages.stream().anyMatch(page -> results.get(page).hasSpecificCycle(type));
  }

  void requestPage(int pageIndex) {
    graph.getPage(pageIndex).getAdjacency().requestColumns(graph.getReadAhead());
    timeline.getPage(pageIndex).listColumns().forEach(graph.getReadAhead()::requestColumn);
  }

  private List<Integer> listPages(Predicate<PageResult> filter) {
    return candidatePages.stream().filter(page -> filter.test(results.get(page))).boxed().toList();
  }

  private List<CycleCandidate> findShortCycles(
      AnomalyType type, List<Integer> pageIndexes, int count) {
    int countPerPage = Math.ceilDiv(count, Math.max(1, pageIndexes.size()));
    return selectEvenly(
        examples.findShortCycles(type, pageIndexes, countPerPage, getVersions()), count);
  }

  private List<CycleCandidate> findSingleCycles(AnomalyType type, AnomalyType searchedType) {
    List<Integer> pageIndexes = listUnsettledPages(searchedType);
    return selectEvenly(
        pool
            .mapInputs(
                pageIndexes,
                (worker, page) -> createFinder(worker).findSingleCycleExhaustively(type, page))
            .stream()
            .flatMap(Optional::stream)
            .toList(),
        MAX_LONG_EXAMPLES);
  }

  private ExampleFinder createFinder(int workerIndex) {
    return new ExampleFinder(graph, timelines, searches.get(workerIndex));
  }

  private static List<CycleCandidate> selectLongCycles(List<GroupSearch.Result> groupResults) {
    return selectEvenly(
        groupResults.stream().flatMap(result -> result.cycles().stream()).toList(),
        MAX_LONG_EXAMPLES);
  }

  /**
   * Returns at most {@code count} of the ascending {@code pageIndexes}: the first of each aligned
   * range. Unlike with {@link #selectEvenly}, a further page changes few others in the selection.
   */
  private static List<Integer> selectStably(List<Integer> pageIndexes, int count) {
    List<Integer> selected = pageIndexes;
    for (int shift = 1; selected.size() > count; shift++) {
      Map<Integer, Integer> firstPages = new TreeMap<>();
      for (int page : selected) {
        firstPages.putIfAbsent(page >> shift, page);
      }
      selected = List.copyOf(firstPages.values());
    }
    return selected;
  }

  private static <T> List<T> selectEvenly(List<T> items, int count) {
    return items.size() <= count
        ? items
        : IntStream.range(0, count)
            .mapToObj(index -> items.get((int) ((long) index * items.size() / count)))
            .toList();
  }
}
