package io.isoproof.checker.search;

import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.graph.RootLevel;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.CycleClass;
import io.isoproof.proof.OrderScope;

/**
 * Accepts the walks, against the direction of the edges, that one cycle type allows. A node of the
 * searched graph is a vertex with a state: {@code vertex << 1 | state}.
 *
 * <p>For {@link CycleClass#G_NONADJACENT}, {@link #UNRESTRICTED} is the commit of a transaction and
 * {@link #RESTRICTED} is its start, so the graph is cyclic exactly if snapshot isolation is
 * violated. Instances are immutable.
 */
public final class CycleAutomaton {
  public static final int REJECTED = -1;

  /** The next edge must not be rw. */
  public static final int RESTRICTED = 0;

  public static final int UNRESTRICTED = 1;

  private final AnomalyType type;
  private final byte[] transitions = new byte[2 << EdgeKind.BITS];

  public CycleAutomaton(AnomalyType type) {
    this.type = type;
    for (int index = 0; index < transitions.length; index++) {
      int kind = index & EdgeKind.MASK;
      transitions[index] =
          (byte) (allowsKind(kind) ? computeTransition(index >>> EdgeKind.BITS, kind) : REJECTED);
    }
  }

  public static long packNode(long vertex, int state) {
    return vertex << 1 | state;
  }

  public static long getVertex(long node) {
    return node >>> 1;
  }

  public static int getState(long node) {
    return (int) node & 1;
  }

  /** Returns the state after an edge of an {@link EdgeKind}, or {@link #REJECTED}. */
  public int getNextState(int state, int kind) {
    return transitions[state << EdgeKind.BITS | kind];
  }

  /** Returns the state after a real-time edge, or {@link #REJECTED}. */
  public int getStateAfterRealtime(int state) {
    return usesRealtime() ? getNextState(state, EdgeKind.PROCESS) : REJECTED;
  }

  /** Returns whether a walk from {@code startNode} that arrives at {@code node} is a cycle. */
  public boolean closesCycle(long startNode, long node) {
    return getVertex(node) == getVertex(startNode)
        && (node >= startNode || type.getCycleClass() == CycleClass.G_SINGLE);
  }

  /** Returns whether the type is forbidden even where reads may be dirty. */
  boolean requiresCertainCommits() {
    return type.isWriteCycle();
  }

  boolean usesRealtime() {
    return type.getOrderScope() == OrderScope.REALTIME;
  }

  /**
   * Returns the lowest {@link RootLevel} of a vertex that can own an accepted cycle of stored
   * edges.
   */
  int getMinRootLevel() {
    if (!allowsKind(EdgeKind.READ_WRITE)) {
      return RootLevel.DEPENDENCY;
    }
    return type.getCycleClass() == CycleClass.G2 ? RootLevel.ADJACENT : RootLevel.NONADJACENT;
  }

  boolean allowsKind(int kind) {
    return switch (kind) {
      case EdgeKind.WRITE_WRITE -> true;
      case EdgeKind.WRITE_READ -> type.getCycleClass().includes(CycleClass.G1C);
      case EdgeKind.PROCESS -> type.getOrderScope().includes(OrderScope.PROCESS);
      default ->
          EdgeKind.isPredicate(kind)
              ? type.hasPredicateEdges()
              : type.getCycleClass().includes(CycleClass.G_SINGLE);
    };
  }

  private int computeTransition(int state, int kind) {
    if (type.getCycleClass() == CycleClass.G2 || kind == EdgeKind.READ_AUXILIARY) {
      return state;
    }
    if (EdgeKind.isAntiDependency(kind)) {
      return state == UNRESTRICTED ? RESTRICTED : REJECTED;
    }
    return type.getCycleClass() == CycleClass.G_SINGLE ? state : UNRESTRICTED;
  }
}
