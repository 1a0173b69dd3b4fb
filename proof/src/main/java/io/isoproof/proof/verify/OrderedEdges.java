package io.isoproof.proof.verify;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * The edges from each source to every other vertex whose target value exceeds the source's value.
 * They take linear space, and a search takes linear time. The verifying thread owns an instance.
 */
final class OrderedEdges {
  /** A vertex with its value. */
  record Position(int vertex, long value) {}

  private final boolean isAntiDependency;
  private final List<Position> descendingTargets;

  OrderedEdges(boolean isAntiDependency, List<Position> targets) {
    this.isAntiDependency = isAntiDependency;
    descendingTargets =
        targets.stream().sorted(Comparator.comparingLong(Position::value).reversed()).toList();
  }

  boolean isAntiDependency() {
    return isAntiDependency;
  }

  Traversal startTraversal() {
    return new Traversal();
  }

  /** Yields each target at most once. */
  final class Traversal {
    /** The targets that were passed over because no vertex precedes itself. */
    private final List<Position> pending = new ArrayList<>();

    private int nextIndex;

    List<Position> takeSuccessors(Position source) {
      while (nextIndex < descendingTargets.size()
          && descendingTargets.get(nextIndex).value() > source.value()) {
        pending.add(descendingTargets.get(nextIndex++));
      }
      Predicate<Position> isSuccessor =
          target -> target.value() > source.value() && target.vertex() != source.vertex();
      List<Position> successors = pending.stream().filter(isSuccessor).toList();
      pending.removeIf(isSuccessor);
      return successors;
    }
  }
}
