package io.isoproof.checker.evidence;

import io.isoproof.proof.Edge;
import java.util.function.Supplier;

/**
 * An edge whose witness is not loaded yet, so that the witnesses of a long cycle can be loaded
 * together.
 *
 * @param witness the rank of a transaction that {@code factory} may load
 */
record EdgeDraft(long witness, Supplier<Edge> factory) {
  static EdgeDraft fromEdge(Edge edge) {
    return new EdgeDraft(edge.from(), () -> edge);
  }
}
