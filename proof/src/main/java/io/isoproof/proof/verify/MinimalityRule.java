package io.isoproof.proof.verify;

import static io.isoproof.proof.verify.Requirements.requireThat;

import io.isoproof.proof.CycleClass;
import java.util.BitSet;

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
    Frontier frontier = new Frontier(new BitSet(), new BitSet());
    (startsRestricted ? frontier.restricted() : frontier.unrestricted()).set(root);
    Frontier unvisited = new Frontier(new BitSet(), new BitSet());
    unvisited.unrestricted().set(0, root);
    unvisited.restricted().set(0, root);
    boolean mayEndRestricted = startsRestricted || cycleClass != CycleClass.G_NONADJACENT;
    for (int length = 1; length < graph.getVertices().size() && !frontier.isEmpty(); length++) {
      frontier = expandFrontier(frontier);
      if (frontier.unrestricted().get(root)
          || (mayEndRestricted && frontier.restricted().get(root))) {
        return true;
      }
      markVisited(frontier.unrestricted(), unvisited.unrestricted());
      markVisited(frontier.restricted(), unvisited.restricted());
    }
    return false;
  }

  private Frontier expandFrontier(Frontier frontier) {
    Frontier next = new Frontier(new BitSet(), new BitSet());
    BitSet afterAntiDependency =
        cycleClass == CycleClass.G2 ? next.unrestricted() : next.restricted();
    BitSet afterRestricted =
        cycleClass == CycleClass.G_SINGLE ? next.restricted() : next.unrestricted();
    frontier.unrestricted().stream()
        .forEach(
            vertex -> {
              next.unrestricted().or(graph.getDependencies(vertex));
              afterAntiDependency.or(graph.getAntiDependencies(vertex));
            });
    frontier.restricted().stream()
        .forEach(vertex -> afterRestricted.or(graph.getDependencies(vertex)));
    return next;
  }

  private static void markVisited(BitSet frontier, BitSet unvisited) {
    frontier.and(unvisited);
    unvisited.andNot(frontier);
  }

  private record Frontier(BitSet unrestricted, BitSet restricted) {
    boolean isEmpty() {
      return unrestricted.isEmpty() && restricted.isEmpty();
    }
  }
}
