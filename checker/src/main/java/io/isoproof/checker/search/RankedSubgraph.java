package io.isoproof.checker.search;

import io.isoproof.checker.graph.Adjacency;
import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.Timeline;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * The transactions from {@code minRank} on, and the indeterminate ones, for a breadth-first search.
 *
 * @param realtimeSources the ranks, by ascending end, whose real-time edges are included
 * @param realtimeEnds their ends
 */
record RankedSubgraph(
    DependencyGraph graph,
    Timeline timeline,
    long minRank,
    LongList realtimeSources,
    LongList realtimeEnds) {

  /** Returns the subgraph with the real-time edges from the ranks {@code [minRank, maxRank]}. */
  static RankedSubgraph create(
      DependencyGraph graph, Timeline timeline, long minRank, long maxRank) {
    LongArrayList ranks = new LongArrayList();
    LongArrayList ends = new LongArrayList();
    for (long rank = minRank; rank <= maxRank && !graph.isAuxiliary(rank); rank++) {
      if ((timeline.getOkMask(rank) & 1) != 0) {
        ranks.add(rank);
        ends.add(timeline.getEnd(rank));
      }
    }

    LongArrays.quickSort(ends.elements(), ranks.elements(), 0, ranks.size());
    return new RankedSubgraph(graph, timeline, minRank, ranks, ends);
  }

  /**
   * Returns the edges for one search. Each vertex's real-time predecessors are a prefix of {@code
   * realtimeSources}, so the source omits those that it has listed before.
   */
  BreadthFirstSearch.PredecessorSource createSource() {
    int[] listedCountsByState = new int[2];
    return (automaton, node, predecessors) -> {
      listStoredPredecessors(graph, minRank, automaton, node, predecessors);
      if (automaton.usesRealtime()) {
        long start = timeline.getStart(CycleAutomaton.getVertex(node));
        int state = automaton.getStateAfterRealtime(CycleAutomaton.getState(node));
        int index = listedCountsByState[state];
        for (; index < realtimeEnds.size() && realtimeEnds.getLong(index) < start; index++) {
          predecessors.add(CycleAutomaton.packNode(realtimeSources.getLong(index), state));
        }
        listedCountsByState[state] = index;
      }
    };
  }

  static void listStoredPredecessors(
      DependencyGraph graph,
      long minRank,
      CycleAutomaton automaton,
      long node,
      LongList predecessors) {
    long vertex = CycleAutomaton.getVertex(node);
    int state = CycleAutomaton.getState(node);
    for (Adjacency adjacency : graph.getPage(graph.getPageIndex(vertex)).getParts()) {
      int end = adjacency.getFirstEdge(graph.getRow(vertex) + 1);
      for (int index = adjacency.getFirstEdge(graph.getRow(vertex)); index < end; index++) {
        long edge = adjacency.edges().get(index);
        long source = Adjacency.getSource(edge, vertex);
        int nextState = automaton.getNextState(state, Adjacency.getKind(edge));
        if (nextState != CycleAutomaton.REJECTED
            && !(automaton.requiresCertainCommits() && graph.mayHaveAborted(source))
            && (source >= minRank || graph.getIndeterminateRanks().contains(source))) {
          predecessors.add(CycleAutomaton.packNode(source, nextState));
        }
      }
    }
  }
}
