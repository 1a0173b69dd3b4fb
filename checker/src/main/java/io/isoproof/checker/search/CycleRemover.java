package io.isoproof.checker.search;

import io.isoproof.checker.count.AnomalyPattern;
import io.isoproof.checker.count.Category;
import io.isoproof.checker.count.TransactionOrigins;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.checker.search.CycleClassifier.Classification;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.OrderScope;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Removes one edge of each cycle that some pages own, until none is left, and reports the cycles
 * that no pattern covers. The depth-first search names a vertex on every cycle, and breadth-first
 * searches from it then find the cycles one by one. One thread owns an instance.
 */
final class CycleRemover {
  private static final int REALTIME_BIT = 1 << EdgeKind.REALTIME;
  private static final int ORDER_BITS = REALTIME_BIT | 1 << EdgeKind.PROCESS;

  /** The scan of another page for its pairs costs as much as one visit for this many rows. */
  private static final int SCANNED_ROWS_PER_VISIT = 16;

  /** The category and the cluster of an uncovered cycle. */
  record ExampleKey(Category category, int clusterIndex) {}

  /**
   * An uncovered cycle.
   *
   * @param writer the rank at which it counts
   * @param isCounted whether it or another cycle of its key is in some count
   */
  record Example(LongList ranks, long writer, boolean isCounted) {}

  /**
   * What the search of some pages found.
   *
   * @param writersByCategory a rank for each counted cycle that the {@link CycleCounter} does not
   *     count as a pair
   * @param reachesFar whether the depth-first search exceeded its budget
   * @param isComplete whether no budget was exceeded
   */
  record Result(
      Map<Category, LongList> writersByCategory,
      Map<ExampleKey, Example> examples,
      SearchFootprint footprint,
      boolean reachesFar,
      boolean isComplete) {}

  /**
   * A classified cycle.
   *
   * @param patternBits a bit for each pattern that covers it
   * @param edgeIndex the edge to remove leaves the transaction at this index
   */
  private record Cycle(
      LongList ranks, Category category, long writer, long patternBits, int edgeIndex) {
    long getSource() {
      return ranks.getLong(edgeIndex);
    }

    long getTarget() {
      return ranks.getLong((edgeIndex + 1) % ranks.size());
    }
  }

  private record CountKey(AnomalyType type, long patternBits) {}

  private record PairKinds(IntList kindSets, boolean isCertain) {}

  private final DependencyGraph graph;
  private final TimelineUnion timelines;
  private final TransactionOrigins origins;
  private final List<AnomalyPattern> patterns;
  private final CycleClassifier classifier;
  private final boolean usesRealtime;
  private final PairCounter pairCounter;
  private final DepthFirstSearch depthFirst;
  private final ResidualGraph residual;
  private final Map<Category, Long> patternBitsByCategory = new HashMap<>();
  private final Map<PairKinds, Optional<Classification>> pairClassifications = new HashMap<>();

  /** {@code passes} is not empty, and is the result of {@link SearchPass#listPasses}. */
  CycleRemover(
      DependencyGraph graph,
      TimelineUnion timelines,
      IndeterminateReach reach,
      TransactionOrigins origins,
      Set<AnomalyType> types,
      List<AnomalyPattern> patterns,
      List<SearchPass> passes) {
    this.graph = graph;
    this.timelines = timelines;
    this.origins = origins;
    this.patterns = patterns;
    classifier = new CycleClassifier(types);
    usesRealtime = types.stream().anyMatch(type -> type.getOrderScope() == OrderScope.REALTIME);
    int minRootLevel =
        passes.stream()
            .mapToInt(pass -> new CycleAutomaton(pass.type()).getMinRootLevel())
            .min()
            .orElseThrow();
    pairCounter = new PairCounter(graph, timelines.getMainTimeline(), classifier, minRootLevel);
    depthFirst = new DepthFirstSearch(graph, timelines, reach);
    residual = new ResidualGraph(graph, timelines, depthFirst, passes.getFirst());
    depthFirst.setEdgeFilter(residual);
  }

  /**
   * Searches the ascending {@code pageIndexes} in each of {@code passes}.
   *
   * @param depthFirstBudget the visits of each depth-first search
   */
  Result searchPages(
      IntList pageIndexes,
      List<SearchPass> passes,
      long depthFirstBudget,
      SearchBudget budget,
      PageVersions versions) {
    return new Search(pageIndexes, budget, versions).runPasses(passes, depthFirstBudget);
  }

  /** The state of one call of {@link #searchPages}. */
  private final class Search {
    private final IntList pageIndexes;
    private final SearchBudget budget;
    private final PageVersions versions;
    private final SearchFootprint footprint;
    private final DirectEdges mainEdges;
    private final Map<Integer, List<Cycle>> pairsByPage = new HashMap<>();
    private final Map<Category, LongList> writersByCategory = new LinkedHashMap<>();
    private final Map<ExampleKey, Example> examples = new LinkedHashMap<>();

    /** One defect is not counted for each path around it. */
    private final Map<CountKey, LongSet> countedRanks = new HashMap<>();

    /** For each finished pass, the pattern bits of the covered cycles that it removed. */
    private final Map<SearchPass, LongSet> removalsByPass = new HashMap<>();

    private LongSet removals = new LongOpenHashSet();

    Search(IntList pageIndexes, SearchBudget budget, PageVersions versions) {
      this.pageIndexes = pageIndexes;
      this.budget = budget;
      this.versions = versions;
      footprint =
          new SearchFootprint(
              timelines.getMainTimeline(),
              pageIndexes.getInt(0),
              pageIndexes.getInt(pageIndexes.size() - 1));
      mainEdges =
          new DirectEdges(
              graph, timelines.getMainTimeline(), usesRealtime, footprint, new AtomicBoolean());
    }

    Result runPasses(List<SearchPass> passes, long depthFirstBudget) {
      residual.startPass(passes.getFirst(), footprint, _ -> {});
      // Every pair is classified, even if it shares an edge with another cycle.
      pageIndexes.forEach(page -> listPairs(page).forEach(this::recordCycle));
      boolean reachesFar = false;
      for (SearchPass pass : passes) {
        if (!reachesFar && !budget.isExceeded() && !isSettled(pass)) {
          reachesFar = !runPass(pass, depthFirstBudget);
        }
      }
      footprint.recordVersions(versions);
      return new Result(
          writersByCategory, examples, footprint, reachesFar, !reachesFar && !budget.isExceeded());
    }

    private List<Cycle> listPairs(int pageIndex) {
      return pairsByPage.computeIfAbsent(
          pageIndex,
          _ -> {
            List<Cycle> pairs = new ArrayList<>();
            footprint.includePage(pageIndex);
            if (!graph.isAuxiliary(graph.getPage(pageIndex).getBaseVertex())) {
              pairCounter.countPage(
                  pageIndex,
                  mainEdges,
                  (_, source, target, _) ->
                      classifyCycle(LongList.of(source, target), 0).ifPresent(pairs::add));
            }
            return pairs;
          });
    }

    /** The pairs of later pages would otherwise lead a search through the rest of the history. */
    private void removePairs(int pageIndex, SearchPass pass) {
      if (budget.isExceeded()) {
        return;
      }
      boolean isRecorded = pageIndexes.contains(pageIndex);
      if (!pairsByPage.containsKey(pageIndex)) {
        budget.addVisits(
            graph.getPageSize() / SCANNED_ROWS_PER_VISIT + listPairs(pageIndex).size());
      }
      for (Cycle pair : listPairs(pageIndex)) {
        if ((pair.patternBits() & pass.patternBits()) != 0
            || (pair.patternBits() == 0 && isRecorded)) {
          removeEdge(pair);
        }
      }
    }

    /** Returns whether a larger graph is acyclic without the edges that this pass may remove. */
    private boolean isSettled(SearchPass pass) {
      return removalsByPass.entrySet().stream()
          .anyMatch(
              entry ->
                  entry.getKey().includes(pass)
                      && entry
                          .getValue()
                          .longStream()
                          .allMatch(bits -> (bits & pass.patternBits()) != 0));
    }

    /** Returns false if the depth-first search exceeds {@code depthFirstBudget}. */
    private boolean runPass(SearchPass pass, long depthFirstBudget) {
      residual.startPass(pass, footprint, page -> removePairs(page, pass));
      removals = new LongOpenHashSet();
      depthFirst.searchPages(
          CycleTypes.getSearchedType(pass.type()),
          pageIndexes,
          depthFirstBudget,
          node -> removeCyclesThrough(node, pass));
      footprint.addSearch(depthFirst, versions);
      removalsByPass.put(pass, removals);
      return !depthFirst.hasExceededBudget();
    }

    /** Returns whether the search should go on. */
    private boolean removeCyclesThrough(long node, SearchPass pass) {
      long vertex = CycleAutomaton.getVertex(node);
      if (graph.isAuxiliary(vertex)) {
        // The edge from a reader does not change the state.
        LongList readers = new LongArrayList();
        graph.visitPredecessors(vertex, (reader, _, _) -> readers.add(reader));
        readers.sort(null);
        return readers
            .longStream()
            .filter(depthFirst::isInSubgraph)
            .map(reader -> CycleAutomaton.packNode(reader, CycleAutomaton.getState(node)))
            .allMatch(reader -> removeCyclesThrough(reader, pass));
      }
      while (!budget.isExceeded()) {
        LongList ranks = residual.findCycle(node, budget);
        if (ranks.isEmpty()) {
          break;
        }
        Cycle cycle =
            findCoveredPair(ranks, pass)
                .orElseGet(() -> classifyCycle(ranks, pass.excludedKinds()).orElseThrow());
        recordCycle(cycle);
        removeEdge(cycle);
      }
      return !budget.isExceeded();
    }

    /** Returns a pair of another page whose removal breaks the cycle of {@code ranks}. */
    private Optional<Cycle> findCoveredPair(LongList ranks, SearchPass pass) {
      for (int index = 0; ranks.size() > 2 && index < ranks.size(); index++) {
        long source = ranks.getLong(index);
        Optional<Cycle> pair =
            classifyCycle(LongList.of(source, ranks.getLong((index + 1) % ranks.size())), 0)
                .filter(cycle -> cycle.getSource() == source)
                .filter(cycle -> (cycle.patternBits() & pass.patternBits()) != 0);
        if (pair.isPresent()) {
          return pair;
        }
      }
      return Optional.empty();
    }

    private void removeEdge(Cycle cycle) {
      residual.removeEdges(cycle.getSource(), cycle.getTarget());
      if (cycle.patternBits() != 0) {
        removals.add(cycle.patternBits());
      }
    }

    private void recordCycle(Cycle cycle) {
      LongSet counted =
          countedRanks.computeIfAbsent(
              new CountKey(cycle.category().type(), cycle.patternBits()),
              _ -> new LongOpenHashSet());
      boolean isCounted = isCountedPair(cycle.ranks());
      if (!isCounted
          && cycle.ranks().longStream().noneMatch(counted::contains)
          && pageIndexes.contains(graph.getPageIndex(findOwner(cycle.ranks())))) {
        isCounted = true;
        writersByCategory
            .computeIfAbsent(cycle.category(), _ -> new LongArrayList())
            .add(cycle.writer());
        // The final count is serial, so its blocks are decoded here.
        long _ = origins.getSecond(cycle.writer());
      }
      if (isCounted) {
        counted.addAll(cycle.ranks());
      }
      if (cycle.patternBits() == 0) {
        examples.merge(
            new ExampleKey(
                cycle.category(), Math.max(0, graph.getClusters().findCluster(cycle.writer()))),
            new Example(cycle.ranks(), cycle.writer(), isCounted),
            (first, other) -> first.isCounted() || !other.isCounted() ? first : other);
      }
    }

    /** The counts lack the edges of supplementary timelines and of large auxiliary vertices. */
    private boolean isCountedPair(LongList ranks) {
      return ranks.size() == 2
          && classifyKinds(
                  IntList.of(
                      mainEdges.findKinds(ranks.getLong(0), ranks.getLong(1)),
                      mainEdges.findKinds(ranks.getLong(1), ranks.getLong(0))),
                  ranks)
              .isPresent();
    }

    private long findOwner(LongList ranks) {
      return ranks
          .longStream()
          .reduce((owner, other) -> mainEdges.ownsPair(owner, other) ? owner : other)
          .orElseThrow();
    }
  }

  /** Returns empty if {@code ranks} are no cycle of a forbidden type. */
  private Optional<Cycle> classifyCycle(LongList ranks, int excludedKinds) {
    IntList kindSets = new IntArrayList(ranks.size());
    for (int index = 0; index < ranks.size(); index++) {
      int kinds =
          residual.findKinds(ranks.getLong(index), ranks.getLong((index + 1) % ranks.size()));
      kindSets.add(usesRealtime ? kinds : kinds & ~REALTIME_BIT);
    }
    return classifyKinds(kindSets, ranks)
        .map(
            classification ->
                new Cycle(
                    ranks,
                    classification.category(),
                    classification.selectWriter(ranks::getLong),
                    patternBitsByCategory.computeIfAbsent(
                        classification.category(), this::selectPatterns),
                    selectEdge(ranks, kindSets, classification.category(), excludedKinds)));
  }

  private Optional<Classification> classifyKinds(IntList kindSets, LongList ranks) {
    boolean isCertain = ranks.longStream().noneMatch(graph.getIndeterminateRanks()::contains);
    Function<PairKinds, Optional<Classification>> classify =
        _ -> classifier.classifyCycle(kindSets, isCertain);
    PairKinds key = new PairKinds(kindSets, isCertain);
    return ranks.size() == 2
        ? pairClassifications.computeIfAbsent(key, classify)
        : classify.apply(key);
  }

  private long selectPatterns(Category category) {
    AnomalyPattern shape = AnomalyPattern.describeCategory(category);
    return IntStream.range(0, patterns.size())
        .filter(index -> patterns.get(index).includes(shape))
        .mapToLong(index -> 1L << index)
        .sum();
  }

  /**
   * Returns the index of the edge that most likely is the defect, whose removal also breaks the
   * cycles that follow from it: that of a missed write conflict, or else that of a stale read.
   * Real-time order cannot be removed, but is acyclic.
   *
   * @param excludedKinds those that the pass lacks. Every cycle through an edge that is parallel to
   *     one of them has that kind too, so its removal hides the least
   */
  private static int selectEdge(
      LongList ranks, IntList kindSets, Category category, int excludedKinds) {
    int preferredKinds =
        AnomalyPattern.selectKinds((category.edgeKinds() & ORDER_BITS) == 0 ? "ww" : "rw");
    return IntStream.range(0, ranks.size())
        .filter(index -> (kindSets.getInt(index) & REALTIME_BIT) == 0)
        .boxed()
        .min(
            Comparator.comparing((Integer index) -> (kindSets.getInt(index) & excludedKinds) == 0)
                .thenComparing(index -> (kindSets.getInt(index) & ORDER_BITS) != 0)
                .thenComparing(index -> (kindSets.getInt(index) & 1 << EdgeKind.WRITE_READ) != 0)
                .thenComparing(index -> (kindSets.getInt(index) & preferredKinds) == 0)
                .thenComparingLong(index -> -ranks.getLong(index)))
        .orElseThrow();
  }
}
