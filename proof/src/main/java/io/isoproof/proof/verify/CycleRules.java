package io.isoproof.proof.verify;

import static io.isoproof.proof.verify.Requirements.requireThat;

import io.isoproof.history.Outcome;
import io.isoproof.proof.Edge;
import io.isoproof.proof.ReadReference;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks that edges form a simple cycle of committed transactions, and that each edge holds. */
final class CycleRules {
  private final Evidence evidence;

  CycleRules(Evidence evidence) {
    this.evidence = evidence;
  }

  void verifyCycle(List<Edge> edges) {
    requireThat(edges.size() >= 2, "a cycle needs at least 2 edges, but has %s", edges.size());
    Set<Long> ranks = new HashSet<>();
    for (int index = 0; index < edges.size(); index++) {
      Edge edge = edges.get(index);
      long nextRank = edges.get((index + 1) % edges.size()).from();
      requireThat(
          edge.to() == nextRank,
          "edge %s ends at transaction %s, but the next edge starts at %s",
          index,
          edge.to(),
          nextRank);
      requireThat(ranks.add(edge.from()), "transaction %s occurs twice in the cycle", edge.from());
      evidence.requireCommitted(edge.from());
      verifyEdge(edge, /* isPredicate= */ false);
    }
  }

  private void verifyEdge(Edge edge, boolean isPredicate) {
    switch (edge) {
      case Edge.Predicate _ -> verifyEdge(edge.toItemEdge(), /* isPredicate= */ true);
      case Edge.WriteWrite(
              long from,
              long to,
              String key,
              String fromElement,
              String toElement,
              ReadReference witness) -> {
        evidence.requireAppend(from, key, fromElement);
        evidence.requireAppend(to, key, toElement);
        evidence.resolveRead(witness).requireKey(key).requireBefore(fromElement, toElement);
      }
      case Edge.SnapshotWriteWrite(
              long from,
              long to,
              String key,
              String fromElement,
              String toElement,
              int operation) -> {
        evidence.requireAppend(from, key, fromElement);
        verifyEdge(new Edge.ReadWrite(from, to, key, toElement, operation), isPredicate);
      }
      case Edge.WriteRead(long from, long to, String key, String element, int operation) -> {
        evidence.requireAppend(from, key, element);
        evidence.resolveRead(to, operation).requireKey(key).requirePresent(element);
      }
      case Edge.ReadWrite(long from, long to, String key, String element, int operation) -> {
        evidence.requireAppend(to, key, element);
        evidence
            .resolveRead(from, operation)
            .requireKey(key)
            .requireMissingRow(isPredicate)
            .requireAbsent(element);
      }
      case Edge.ProcessOrder(long from, long to) ->
          requireThat(
              from < to
                  && evidence
                      .requireOutcome(from, Outcome.OK)
                      .process()
                      .equals(evidence.getTransaction(to).process()),
              "transaction %s does not precede transaction %s in one process",
              from,
              to);
      case Edge.RealtimeOrder(long from, long to) -> evidence.requireRealtimeOrder(from, to);
    }
  }
}
