package io.isoproof.checker.search;

import io.isoproof.checker.count.AnomalyHistograms;
import io.isoproof.checker.count.TransactionOrigins;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.SparseRankSet;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.parallel.WorkerLocal;
import io.isoproof.checker.parallel.WorkerPool;
import io.isoproof.checker.storage.BumpAllocator;
import io.isoproof.checker.storage.Extent;
import io.isoproof.checker.storage.Storage;
import io.isoproof.history.Timing;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.OrderScope;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;

/**
 * Counts the cycles of some types in the pages where a {@link CycleSearch} has not ruled them out.
 * It keeps each page's counts until a page that they depend on changes, so a live check does this
 * work during the run. The pipeline's thread owns an instance.
 */
public final class CycleCounter {
  private static final int MAX_RECOUNTED_PAGE_COUNT = 4;

  /** A page with at most this many transactions in pairs gets a larger budget for other cycles. */
  private static final int MAX_SPARSE_RANK_COUNT = 16;

  /**
   * A page to count.
   *
   * @param cyclicTypes the widest types of which it may own a cycle
   * @param cyclicDataTypes the same among {@link #widestDataTypes}
   * @param firstOverlappingPage the first page with a transaction that one of its own may precede
   */
  private record Query(
      int pageIndex,
      List<AnomalyType> cyclicTypes,
      List<AnomalyType> cyclicDataTypes,
      int firstOverlappingPage) {}

  private record PageCounts(
      Query query,
      SearchFootprint footprint,
      Extent histograms,
      Map<AnomalyType, Long> totals,
      boolean hasOmittedEdges,
      LongSummaryStatistics pairWriters) {}

  private final DependencyGraph graph;
  private final TimelineUnion timelines;
  private final Timeline timeline;
  private final CycleSearch search;
  private final WorkerPool pool;
  private final TransactionOrigins origins;
  private final List<AnomalyType> widestTypes;

  /** The widest types without process and real-time edges, except for {@link #widestTypes}. */
  private final List<AnomalyType> widestDataTypes;

  private final boolean usesRealtime;
  private final CycleClassifier classifier;
  private final WorkerLocal<PairCounter> pairCounters;

  /** Its monitor guards it. All threads share it, so that the space of old counts is reused. */
  private final BumpAllocator allocator;

  private final Int2ObjectOpenHashMap<PageCounts> countsByPage = new Int2ObjectOpenHashMap<>();
  private final Map<AnomalyType, Long> totals = new EnumMap<>(AnomalyType.class);

  /** Creates a counter of {@code types}, all of which {@code search} must cover. */
  public CycleCounter(
      DependencyGraph graph,
      TimelineUnion timelines,
      CycleSearch search,
      Set<AnomalyType> types,
      WorkerPool pool,
      TransactionOrigins origins,
      Storage storage) {
    this.graph = graph;
    this.timelines = timelines;
    this.search = search;
    this.pool = pool;
    this.origins = origins;
    timeline = timelines.getMainTimeline();
    widestTypes = CycleTypes.listWidestTypes(types);
    widestDataTypes =
        CycleTypes.listWidestTypes(
                types.stream()
                    .filter(type -> type.getOrderScope() == OrderScope.NONE)
                    .collect(Collectors.toCollection(() -> EnumSet.noneOf(AnomalyType.class))))
            .stream()
            .filter(type -> !widestTypes.contains(type))
            .toList();
    List<CycleAutomaton> automata = widestTypes.stream().map(CycleAutomaton::new).toList();
    usesRealtime = automata.stream().anyMatch(CycleAutomaton::usesRealtime);
    int minRootLevel = automata.stream().mapToInt(CycleAutomaton::getMinRootLevel).min().orElse(0);
    classifier = new CycleClassifier(types);
    pairCounters =
        new WorkerLocal<>(pool, () -> new PairCounter(graph, timeline, classifier, minRootLevel));
    allocator = new BumpAllocator(storage.workListPool());
  }

  /** Counts the pages that are new or that a change affects. Call this after each search. */
  public void updatePages() {
    PageVersions versions = search.getVersions();
    List<Query> queries = new ArrayList<>();
    long maxCyclicStart = Timing.NO_START;
    for (int page = 0; page < graph.getPageCount(); page++) {
      List<AnomalyType> cyclicTypes = search.selectPossibleTypes(page, widestTypes);
      if (!cyclicTypes.isEmpty()) {
        maxCyclicStart = Math.max(maxCyclicStart, timeline.getPage(page).maxStart());
      }
      long minEnd = usesRealtime ? timeline.getPage(page).getMinEndFrom(0) : Timing.NO_END;
      // A page also counts the pairs of an earlier owner that it precedes in real time.
      if (cyclicTypes.isEmpty() && minEnd >= maxCyclicStart) {
        removePage(page);
        continue;
      }
      Query query =
          new Query(
              page,
              cyclicTypes,
              search.selectPossibleTypes(page, widestDataTypes),
              versions.findFirstPageAfter(minEnd, page));
      PageCounts counts = countsByPage.get(page);
      if (counts == null
          || !counts.query().equals(query)
          || counts.footprint().isStale(versions, timeline)) {
        removePage(page);
        queries.add(query);
      }
    }
    for (PageCounts counts :
        pool.mapInputs(
            queries,
            query -> search.requestPage(query.pageIndex()),
            (worker, query) -> countPage(worker, query, versions))) {
      countsByPage.put(counts.query().pageIndex(), counts);
      addTotals(counts, 1);
    }
  }

  /** Returns the number of cycles by type, in time that does not depend on the history. */
  public Map<AnomalyType, Long> getTotals() {
    return totals;
  }

  /** Returns whether the counts lack the rw edges from a version with too many readers. */
  public boolean hasOmittedEdges() {
    return countsByPage.values().stream().anyMatch(PageCounts::hasOmittedEdges);
  }

  public void addCountsTo(AnomalyHistograms target) {
    for (int page : countsByPage.keySet().intStream().sorted().toArray()) {
      target.addStoredHistograms(countsByPage.get(page).histograms());
      graph.limitMappedPages();
    }
  }

  /**
   * Returns some counted pairs of {@code type} whose write is in {@code [startSecond, endSecond)}.
   * It recounts only the few pages whose writes are nearest to that period.
   */
  public List<CycleCandidate> findPairs(AnomalyType type, long startSecond, long endSecond) {
    List<Query> queries =
        countsByPage.values().stream()
            .filter(
                counts -> counts.totals().containsKey(type) && counts.pairWriters().getCount() > 0)
            .filter(
                counts ->
                    origins.getSecond(counts.pairWriters().getMin()) < endSecond
                        && origins.getSecond(counts.pairWriters().getMax()) >= startSecond)
            .sorted(
                Comparator.comparingLong(
                        (PageCounts counts) ->
                            counts.pairWriters().getMax() - counts.pairWriters().getMin())
                    .thenComparingInt(counts -> counts.query().pageIndex()))
            .limit(MAX_RECOUNTED_PAGE_COUNT)
            .map(PageCounts::query)
            .toList();
    return pool
        .mapInputs(
            queries,
            (worker, query) -> {
              List<CycleCandidate> pairs = new ArrayList<>();
              SearchFootprint footprint =
                  new SearchFootprint(timeline, query.firstOverlappingPage(), query.pageIndex());
              DirectEdges edges =
                  new DirectEdges(graph, timeline, usesRealtime, footprint, new AtomicBoolean());
              pairCounters
                  .get(worker)
                  .countPage(
                      query.pageIndex(),
                      edges,
                      (category, source, target, writer) -> {
                        long second = origins.getSecond(writer);
                        if (category.type() == type
                            && startSecond <= second
                            && second < endSecond) {
                          pairs.add(new CycleCandidate(type, LongList.of(source, target)));
                        }
                      });
              return pairs;
            })
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  private PageCounts countPage(int workerIndex, Query query, PageVersions versions) {
    SearchFootprint footprint =
        new SearchFootprint(timeline, query.firstOverlappingPage(), query.pageIndex());
    DirectEdges edges =
        new DirectEdges(graph, timeline, usesRealtime, footprint, new AtomicBoolean());
    AnomalyHistograms histograms = new AnomalyHistograms(origins);
    SparseRankSet countedRanks = new SparseRankSet();
    LongSummaryStatistics pairWriters = new LongSummaryStatistics();
    pairCounters
        .get(workerIndex)
        .countPage(
            query.pageIndex(),
            edges,
            (category, source, target, writer) -> {
              histograms.addAnomaly(category, writer);
              if (graph.getGuessedRanks().contains(source)
                  || graph.getGuessedRanks().contains(target)) {
                histograms.markProvisional(category);
              }
              countedRanks.add(source);
              countedRanks.add(target);
              pairWriters.accept(writer);
            });
    LongCycleCounter longCounter =
        new LongCycleCounter(timelines, classifier, edges, histograms, countedRanks);
    boolean isSparse = countedRanks.size() <= MAX_SPARSE_RANK_COUNT;
    // An order edge can shorten a cycle of data edges to one of a type that no proof confirms.
    List<AnomalyType> types = new ArrayList<>(isSparse ? query.cyclicDataTypes() : List.of());
    types.addAll(query.cyclicTypes());
    for (AnomalyType type : types) {
      // The search for G0 depends on which commits are certain, which no version reflects.
      if (!type.isWriteCycle()) {
        DepthFirstSearch depthFirst = search.getDepthFirstSearch(workerIndex);
        longCounter.countPage(query.pageIndex(), type, depthFirst, isSparse);
        footprint.addSearch(depthFirst, versions);
      }
    }
    footprint.recordVersions(versions);
    Map<AnomalyType, Long> pageTotals = Map.copyOf(histograms.sumByType());
    synchronized (allocator) {
      return new PageCounts(
          query,
          footprint,
          histograms.storeHistograms(allocator),
          pageTotals,
          edges.hasOmittedEdges().get(),
          pairWriters);
    }
  }

  private void removePage(int pageIndex) {
    PageCounts counts = countsByPage.remove(pageIndex);
    if (counts != null) {
      addTotals(counts, -1);
      allocator.recycleRange(counts.histograms().address(), counts.histograms().byteCount());
    }
  }

  private void addTotals(PageCounts counts, int sign) {
    counts.totals().forEach((type, count) -> totals.merge(type, sign * count, Long::sum));
    totals.values().removeIf(total -> total == 0);
  }
}
