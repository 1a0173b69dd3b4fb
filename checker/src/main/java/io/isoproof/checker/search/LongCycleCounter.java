package io.isoproof.checker.search;

import io.isoproof.checker.count.AnomalyHistograms;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.SparseRankSet;
import io.isoproof.checker.graph.TimelineUnion;
import io.isoproof.proof.AnomalyType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import org.jspecify.annotations.Nullable;

/**
 * Counts some of the cycles of more than two transactions that one page owns. They share no
 * transaction with another cycle that the page has counted, so one defect is not counted for each
 * path around it. A budget bounds the effort. One thread uses an instance for one page.
 */
final class LongCycleCounter {
  /** The budget of the depth-first search for one type, and that of its breadth-first searches. */
  private static final int VISITS_PER_PAGE = 8192;

  /** The depth-first budget that reaches the last roots of a page with thousands of workers. */
  private static final int VISITS_PER_SPARSE_PAGE = 8 * VISITS_PER_PAGE;

  private static final int VISITS_PER_START = 1024;

  private final DependencyGraph graph;
  private final SlidingSubgraph subgraphs;
  private final CycleClassifier classifier;
  private final DirectEdges edges;
  private final AnomalyHistograms histograms;
  private final SparseRankSet countedRanks;
  private final BreadthFirstSearch breadthFirst = new BreadthFirstSearch();
  private long remainingVisits;

  /** The last search's subgraph. The depth-first search reports many cycles from one root. */
  private @Nullable RankedSubgraph subgraph;

  LongCycleCounter(
      TimelineUnion timelines,
      CycleClassifier classifier,
      DirectEdges edges,
      AnomalyHistograms histograms,
      SparseRankSet countedRanks) {
    this.classifier = classifier;
    this.edges = edges;
    this.histograms = histograms;
    this.countedRanks = countedRanks;
    graph = edges.graph();
    subgraphs = new SlidingSubgraph(graph, timelines);
  }

  /**
   * Counts cycles of {@code type} and of the types that it includes.
   *
   * @param isSparse whether the page has few pairs, so that each other cycle matters
   */
  void countPage(int pageIndex, AnomalyType type, DepthFirstSearch depthFirst, boolean isSparse) {
    remainingVisits = VISITS_PER_PAGE;
    subgraph = null;
    depthFirst.searchPages(
        CycleTypes.getSearchedType(type),
        IntList.of(pageIndex),
        isSparse ? VISITS_PER_SPARSE_PAGE : VISITS_PER_PAGE,
        node -> {
          if (!countedRanks.contains(CycleAutomaton.getVertex(node))) {
            countCycle(pageIndex, findCycleThrough(node, type, depthFirst.getRoot()));
          }
          return remainingVisits > 0;
        });
  }

  private LongList findCycleThrough(long node, AnomalyType type, long root) {
    CycleAutomaton automaton = new CycleAutomaton(type);
    long maxRank = automaton.usesRealtime() ? root + SlidingSubgraph.WINDOW_RANKS : -1;
    edges
        .footprint()
        .includePage(
            Math.min(graph.getPageIndex(Math.max(root, maxRank)), graph.getPageCount() - 1));
    if (subgraph == null || subgraph.minRank() != root) {
      subgraph = subgraphs.createSubgraph(root, automaton.usesRealtime());
    }
    BreadthFirstSearch.PredecessorSource source = subgraph.createSource();
    LongList vertices =
        breadthFirst.findCycle(
            (_, target, predecessors) -> {
              edges.footprint().includePage(graph.getPageIndex(CycleAutomaton.getVertex(target)));
              source.listPredecessors(automaton, target, predecessors);
            },
            automaton,
            ExampleFinder.getStartNode(type, node),
            VISITS_PER_START);
    remainingVisits -=
        breadthFirst.getVisitCount()
            + (automaton.usesRealtime() ? ExampleFinder.REALTIME_SETUP_VISITS : 0);
    return CycleCandidate.fromVertices(type, vertices, graph).ranks();
  }

  private void countCycle(int pageIndex, LongList ranks) {
    if (ranks.size() <= 2
        || ranks.longStream().anyMatch(countedRanks::contains)
        || ranks.longStream().distinct().count() < ranks.size()
        || graph.getPageIndex(findOwner(ranks)) != pageIndex) {
      return;
    }
    IntList kindSets = new IntArrayList();
    for (int index = 0; index < ranks.size(); index++) {
      kindSets.add(
          edges.findKinds(ranks.getLong(index), ranks.getLong((index + 1) % ranks.size())));
    }
    classifier
        .classifyCycle(kindSets, ranks.longStream().noneMatch(edges::isIndeterminate))
        .ifPresent(
            classification -> {
              histograms.addAnomaly(
                  classification.category(), classification.selectWriter(ranks::getLong));
              if (ranks.longStream().anyMatch(graph.getGuessedRanks()::contains)) {
                histograms.markProvisional(classification.category());
              }
              ranks.forEach((long rank) -> countedRanks.add(rank));
            });
  }

  private long findOwner(LongList ranks) {
    return ranks
        .longStream()
        .reduce((owner, other) -> edges.ownsPair(owner, other) ? owner : other)
        .orElseThrow();
  }
}
