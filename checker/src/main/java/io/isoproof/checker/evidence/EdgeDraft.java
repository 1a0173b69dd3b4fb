package io.isoproof.checker.evidence;

import io.isoproof.history.ClockEvidence;
import io.isoproof.proof.ClockWitness;
import io.isoproof.proof.Edge;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * An edge whose witness is not loaded yet, so that the witnesses of a long cycle can be loaded
 * together.
 *
 * @param witness the rank of a transaction that {@code factory} may load
 * @param clockWitness the evidence of a real-time edge
 */
record EdgeDraft(long witness, Supplier<Edge> factory, Optional<ClockWitness> clockWitness) {
  EdgeDraft(long witness, Supplier<Edge> factory) {
    this(witness, factory, Optional.empty());
  }

  static EdgeDraft fromEdge(Edge edge) {
    return new EdgeDraft(edge.from(), () -> edge);
  }

  static EdgeDraft fromClockEvidence(long from, long to, Optional<ClockEvidence> evidence) {
    return new EdgeDraft(
        from,
        () -> new Edge.RealtimeOrder(from, to),
        evidence.map(found -> new ClockWitness(from, to, found)));
  }
}
