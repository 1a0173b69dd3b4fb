package io.isoproof.checker.search;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.Timeline;
import io.isoproof.checker.graph.TimelineUnion;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;

/**
 * The transactions from {@code minRank} on, and the indeterminate ones, for a breadth-first search.
 *
 * @param realtimeSources by timeline index, the transactions whose real-time edges are included
 */
record RankedSubgraph(
    DependencyGraph graph,
    TimelineUnion timelines,
    long minRank,
    List<RealtimeSources> realtimeSources) {

  /** Some ranks and their ends on one timeline, by ascending end. */
  record RealtimeSources(LongArrayList ranks, LongArrayList ends) {}

  /** Returns the subgraph with the real-time edges from the ranks {@code [minRank, maxRank]}. */
  static RankedSubgraph create(
      DependencyGraph graph, TimelineUnion timelines, long minRank, long maxRank) {
    List<RealtimeSources> sources =
        timelines.getTimelines().stream()
            .map(_ -> new RealtimeSources(new LongArrayList(), new LongArrayList()))
            .toList();
    for (long rank = minRank; rank <= maxRank && !graph.isAuxiliary(rank); rank++) {
      for (int index : timelines.getTimelineIndexes(graph.getPageIndex(rank))) {
        Timeline timeline = timelines.getTimelines().get(index);
        if (timeline.hasEnd(rank)) {
          sources.get(index).ranks().add(rank);
          sources.get(index).ends().add(timeline.getEnd(rank));
        }
      }
    }
    for (RealtimeSources each : sources) {
      LongArrays.quickSort(each.ends().elements(), each.ranks().elements(), 0, each.ends().size());
    }
    return new RankedSubgraph(graph, timelines, minRank, sources);
  }

  /** Returns the result of {@link #create} for a part of this subgraph's range, without a sort. */
  RankedSubgraph selectRange(long newMinRank, long maxRank) {
    List<RealtimeSources> selected = new ArrayList<>(realtimeSources.size());
    for (RealtimeSources sources : realtimeSources) {
      long[] ranks = new long[sources.ranks().size()];
      long[] ends = new long[ranks.length];
      int count = 0;
      for (int index = 0; index < ranks.length; index++) {
        long rank = sources.ranks().getLong(index);
        ranks[count] = rank;
        ends[count] = sources.ends().getLong(index);
        count += (int) (~((rank - newMinRank) | (maxRank - rank)) >>> (Long.SIZE - 1));
      }
      selected.add(
          new RealtimeSources(LongArrayList.wrap(ranks, count), LongArrayList.wrap(ends, count)));
    }
    return new RankedSubgraph(graph, timelines, newMinRank, selected);
  }

  /**
   * Returns the edges for one search. Each vertex's predecessors on a timeline are a prefix of its
   * {@code realtimeSources}, so the source omits those that it has listed before.
   */
  BreadthFirstSearch.PredecessorSource createSource() {
    int[][] listedCountsByState = new int[2][realtimeSources.size()];
    return (automaton, node, predecessors) -> {
      listStoredPredecessors(automaton, node, predecessors);
      if (automaton.usesRealtime()) {
        long vertex = CycleAutomaton.getVertex(node);
        int state = automaton.getStateAfterRealtime(CycleAutomaton.getState(node));
        int[] listedCounts = listedCountsByState[state];
        for (int timelineIndex : timelines.getTimelineIndexes(graph.getPageIndex(vertex))) {
          long start = timelines.getTimelines().get(timelineIndex).getStart(vertex);
          RealtimeSources sources = realtimeSources.get(timelineIndex);
          int index = listedCounts[timelineIndex];
          for (; index < sources.ends().size() && sources.ends().getLong(index) < start; index++) {
            predecessors.add(CycleAutomaton.packNode(sources.ranks().getLong(index), state));
          }
          listedCounts[timelineIndex] = index;
        }
      }
    };
  }

  private void listStoredPredecessors(CycleAutomaton automaton, long node, LongList predecessors) {
    graph.visitPredecessors(
        CycleAutomaton.getVertex(node),
        (source, _, kind) -> {
          int nextState = automaton.getNextState(CycleAutomaton.getState(node), kind);
          if (nextState != CycleAutomaton.REJECTED
              && !(automaton.requiresCertainCommits() && graph.mayHaveAborted(source))
              && (source >= minRank || graph.getIndeterminateRanks().contains(source))) {
            predecessors.add(CycleAutomaton.packNode(source, nextState));
          }
        });
  }
}
