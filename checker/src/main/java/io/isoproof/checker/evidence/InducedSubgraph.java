package io.isoproof.checker.evidence;

import io.isoproof.checker.evidence.DependencyRelation.Dependency;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.search.BreadthFirstSearch;
import io.isoproof.checker.search.CycleAutomaton;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Claim;
import io.isoproof.proof.Edge;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** All dependencies among a few transactions. Vertices are list indexes. One thread owns it. */
final class InducedSubgraph implements BreadthFirstSearch.PredecessorSource {
  /** Among parallel edges, a proof uses the first kind here that its type allows. */
  private static final IntList KINDS_BY_PREFERENCE =
      IntList.of(
          EdgeKind.WRITE_READ,
          EdgeKind.WRITE_WRITE,
          EdgeKind.PROCESS,
          DependencyRelation.REALTIME,
          EdgeKind.SNAPSHOT_WRITE_WRITE,
          EdgeKind.READ_WRITE);

  private final List<LoadedTransaction> transactions;
  private final List<Map<Integer, List<Dependency>>> predecessorsByVertex = new ArrayList<>();
  private final BreadthFirstSearch search = new BreadthFirstSearch();

  /** Creates the subgraph of distinct {@code transactions}. */
  InducedSubgraph(List<LoadedTransaction> transactions, DependencyRelation relation) {
    this.transactions = transactions;
    for (int target = 0; target < transactions.size(); target++) {
      Map<Integer, List<Dependency>> predecessors = new TreeMap<>();
      for (int source = 0; source < transactions.size(); source++) {
        List<Dependency> dependencies =
            source == target
                ? List.of()
                : relation.listDependencies(transactions.get(source), transactions.get(target));
        if (!dependencies.isEmpty()) {
          predecessors.put(source, dependencies);
        }
      }
      predecessorsByVertex.add(predecessors);
    }
  }

  /** Returns the vertices of a shortest cycle that {@code type} allows, or an empty list. */
  LongList findShortestCycle(AnomalyType type) {
    CycleAutomaton automaton = new CycleAutomaton(type);
    LongList shortest = LongList.of();
    for (long node = 0; node < 2L * transactions.size(); node++) {
      int vertex = (int) CycleAutomaton.getVertex(node);
      // The first vertex of every cycle has a later predecessor.
      if (predecessorsByVertex.get(vertex).keySet().stream().anyMatch(source -> source > vertex)) {
        LongList cycle = search.findCycle(this, automaton, node, Integer.MAX_VALUE);
        if (shortest.isEmpty() || (!cycle.isEmpty() && cycle.size() < shortest.size())) {
          shortest = cycle;
        }
      }
    }
    return shortest;
  }

  /** Returns the claim for a cycle of {@code type}, beginning at its lowest rank. */
  Claim.Cycle createClaim(AnomalyType type, LongList cycle) {
    CycleAutomaton automaton = new CycleAutomaton(type);
    List<Edge> edges = new ArrayList<>();
    for (int index = 0; index < cycle.size(); index++) {
      int target = (int) cycle.getLong((index + 1) % cycle.size());
      edges.add(
          predecessorsByVertex
              .get(target)
              .getOrDefault((int) cycle.getLong(index), List.of())
              .stream()
              .filter(
                  dependency ->
                      dependency.getNextState(automaton, CycleAutomaton.UNRESTRICTED)
                          != CycleAutomaton.REJECTED)
              .min(
                  Comparator.comparingInt(
                      dependency -> KINDS_BY_PREFERENCE.indexOf(dependency.kind())))
              .orElseThrow()
              .edgeFactory()
              .get());
    }
    Collections.rotate(
        edges, -edges.indexOf(Collections.min(edges, Comparator.comparingLong(Edge::from))));
    preferPlainAntiDependency(edges);
    return new Claim.Cycle(edges);
  }

  @Override
  public void listPredecessors(CycleAutomaton automaton, long node, LongList predecessors) {
    for (Map.Entry<Integer, List<Dependency>> entry :
        predecessorsByVertex.get((int) CycleAutomaton.getVertex(node)).entrySet()) {
      for (Dependency dependency : entry.getValue()) {
        int state = dependency.getNextState(automaton, CycleAutomaton.getState(node));
        if (state != CycleAutomaton.REJECTED) {
          predecessors.add(CycleAutomaton.packNode(entry.getKey(), state));
        }
      }
    }
  }

  /** A G-single cycle reads better with its one rw edge than with none. */
  private static void preferPlainAntiDependency(List<Edge> edges) {
    if (edges.stream().anyMatch(Edge.ReadWrite.class::isInstance)) {
      return;
    }
    for (int index = edges.size() - 1; index >= 0; index--) {
      if (edges.get(index) instanceof Edge.SnapshotWriteWrite edge) {
        edges.set(
            index,
            new Edge.ReadWrite(
                edge.from(), edge.to(), edge.key(), edge.toElement(), edge.operation()));
        return;
      }
    }
  }
}
