package io.isoproof.checker.evidence;

import io.isoproof.proof.Claim;
import io.isoproof.proof.ClockWitness;
import io.isoproof.proof.Edge;
import io.isoproof.proof.ReadReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * A cycle of which no proper subset forms one of the same type, before its witnesses are loaded.
 */
record MinimalCycle(
    List<LoadedTransaction> members, List<EdgeDraft> drafts, List<ReadReference> conflictingReads) {
  /** Returns the claim, which begins at the lowest rank. */
  Claim.Cycle createClaim() {
    List<Edge> edges = new ArrayList<>();
    drafts.forEach(draft -> edges.add(draft.factory().get()));
    Collections.rotate(
        edges, -edges.indexOf(Collections.min(edges, Comparator.comparingLong(Edge::from))));
    preferPlainAntiDependency(edges);
    return new Claim.Cycle(edges, conflictingReads);
  }

  List<ClockWitness> listClockWitnesses() {
    return drafts.stream().flatMap(draft -> draft.clockWitness().stream()).toList();
  }

  /** A G-single cycle reads better with its one rw edge than with none. */
  private static void preferPlainAntiDependency(List<Edge> edges) {
    if (edges.stream().map(Edge::toItemEdge).anyMatch(Edge.ReadWrite.class::isInstance)) {
      return;
    }
    for (int index = edges.size() - 1; index >= 0; index--) {
      if (edges.get(index).toItemEdge() instanceof Edge.SnapshotWriteWrite edge) {
        edges.set(
            index,
            edges.get(index) instanceof Edge.Predicate
                ? new Edge.PredicateReadWrite(
                    edge.from(), edge.to(), edge.key(), edge.toElement(), edge.operation())
                : new Edge.ReadWrite(
                    edge.from(), edge.to(), edge.key(), edge.toElement(), edge.operation()));
        return;
      }
    }
  }
}
