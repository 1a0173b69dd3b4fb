package io.isoproof.proof.verify;

import static io.isoproof.proof.verify.Requirements.requireThat;

import io.isoproof.proof.CycleClass;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks that no proper subset of a cycle's transactions forms a cycle of the same or a more severe
 * class. It searches for closed walks, because a closed walk of a class contains a simple cycle of
 * that class.
 */
final class MinimalityRule {
  private final InducedGraph graph;
  private final CycleClass cycleClass;

  MinimalityRule(InducedGraph graph, CycleClass cycleClass) {
    this.graph = graph;
    this.cycleClass = cycleClass;
  }

  void verifyMinimality() {
    for (int root = 0; root < graph.getVertices().size(); root++) {
      requireThat(
          !hasShorterCycle(root, false)
              && !(cycleClass == CycleClass.G_NONADJACENT && hasShorterCycle(root, true)),
          "not minimal: transaction %s is in a shorter cycle of the same or a more severe type",
          graph.getVertices().get(root).rank());
    }
  }

  /**
   * Searches breadth-first for a short closed walk whose highest vertex is {@code root}. A walk is
   * restricted while its class admits no rw edge as the next one.
   */
  private boolean hasShorterCycle(int root, boolean startsRestricted) {
    boolean mayEndRestricted = startsRestricted || cycleClass != CycleClass.G_NONADJACENT;
    Map<TraversalKey, OrderedEdges.Traversal> traversals = new HashMap<>();
    Set<Node> visited = new HashSet<>();
    List<Node> frontier = List.of(new Node(root, startsRestricted));
    for (int length = 1; length < graph.getVertices().size() && !frontier.isEmpty(); length++) {
      List<Node> next = new ArrayList<>();
      frontier.forEach(node -> addSuccessors(node, traversals, next));
      if (next.stream()
          .anyMatch(node -> node.vertex() == root && (mayEndRestricted || !node.isRestricted()))) {
        return true;
      }
      next.removeIf(node -> node.vertex() >= root || !visited.add(node));
      frontier = next;
    }
    return false;
  }

  private void addSuccessors(
      Node node, Map<TraversalKey, OrderedEdges.Traversal> traversals, List<Node> successors) {
    for (InducedGraph.Source source : graph.getSources(node.vertex())) {
      OrderedEdges edges = source.edges();
      if (node.isRestricted() && edges.isAntiDependency()) {
        continue;
      }
      boolean isRestricted =
          edges.isAntiDependency()
              ? cycleClass != CycleClass.G2
              : node.isRestricted() && cycleClass == CycleClass.G_SINGLE;
      traversals
          .computeIfAbsent(new TraversalKey(edges, isRestricted), _ -> edges.startTraversal())
          .takeSuccessors(source.position())
          .forEach(target -> successors.add(new Node(target.vertex(), isRestricted)));
    }
  }

  private record Node(int vertex, boolean isRestricted) {}

  private record TraversalKey(OrderedEdges edges, boolean arrivesRestricted) {}
}
