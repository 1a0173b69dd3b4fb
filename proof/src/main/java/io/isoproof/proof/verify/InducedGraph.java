package io.isoproof.proof.verify;

import io.isoproof.history.ClockEvidence;
import io.isoproof.history.Outcome;
import io.isoproof.proof.Claim;
import io.isoproof.proof.ClockWitness;
import io.isoproof.proof.CycleClass;
import io.isoproof.proof.Edge;
import io.isoproof.proof.Operation;
import io.isoproof.proof.OrderScope;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.proof.verify.KeyObservations.DerivedEdge;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Every edge that a proof's own evidence gives between the transactions of its cycle, restricted to
 * the kinds that its anomaly type admits. Vertices are indexes into the cycle. The verifying thread
 * owns an instance.
 */
final class InducedGraph {
  private final CycleClass cycleClass;
  private final List<ProofTransaction> vertices;
  private final List<BitSet> dependencies;
  private final List<BitSet> antiDependencies;

  InducedGraph(Proof proof, Claim.Cycle cycle, Evidence evidence) {
    List<Edge> edges = cycle.edges();
    cycleClass = proof.type().getCycleClass();
    vertices = edges.stream().map(edge -> evidence.getTransaction(edge.from())).toList();
    dependencies = Stream.generate(BitSet::new).limit(edges.size()).toList();
    antiDependencies = Stream.generate(BitSet::new).limit(edges.size()).toList();
    Map<String, KeyObservations> keys = observeKeys(edges, evidence);
    cycle.conflictingReads().stream()
        .map(evidence::resolveRead)
        .forEach(
            read -> keys.computeIfAbsent(read.key(), _ -> new KeyObservations()).addWitness(read));
    keys.values().forEach(key -> key.deriveEdges(this::addDataEdge));
    if (proof.type().getOrderScope().includes(OrderScope.PROCESS)) {
      addOrderEdges(
          _ -> true, (from, to) -> from.process() == to.process() && from.rank() < to.rank());
    }
    addRealtimeEdges(proof.clockWitnesses(), evidence);
  }

  List<ProofTransaction> getVertices() {
    return vertices;
  }

  /** Returns the successors of {@code vertex} over edges other than rw. */
  BitSet getDependencies(int vertex) {
    return dependencies.get(vertex);
  }

  /** Returns the successors of {@code vertex} over rw edges. */
  BitSet getAntiDependencies(int vertex) {
    return antiDependencies.get(vertex);
  }

  private Map<String, KeyObservations> observeKeys(List<Edge> edges, Evidence evidence) {
    Map<String, KeyObservations> keys = new HashMap<>();
    for (int vertex = 0; vertex < vertices.size(); vertex++) {
      ProofTransaction transaction = vertices.get(vertex);
      for (int index = 0; index < transaction.operations().size(); index++) {
        Operation operation = transaction.operations().get(index);
        KeyObservations key = keys.computeIfAbsent(operation.key(), _ -> new KeyObservations());
        switch (operation) {
          case Operation.Append append -> key.addAppend(vertex, append.element());
          case Operation.Read read -> {
            if (transaction.outcome() == Outcome.OK && read.elements() != null) {
              key.addRead(vertex, evidence.resolveRead(transaction.rank(), index));
            }
          }
        }
      }
      if (edges.get(vertex) instanceof Edge.WriteWrite edge) {
        keys.computeIfAbsent(edge.key(), _ -> new KeyObservations())
            .addWitness(evidence.resolveRead(edge.witness()));
      }
    }
    return keys;
  }

  private void addDataEdge(DerivedEdge kind, int from, int to) {
    CycleClass requiredClass =
        switch (kind) {
          case WRITE_WRITE -> CycleClass.G0;
          case WRITE_READ -> CycleClass.G1C;
          case SNAPSHOT_WRITE_WRITE, READ_WRITE -> CycleClass.G_SINGLE;
        };
    if (from != to && cycleClass.includes(requiredClass)) {
      (kind == DerivedEdge.READ_WRITE ? antiDependencies : dependencies).get(from).set(to);
    }
  }

  private void addRealtimeEdges(List<ClockWitness> witnesses, Evidence evidence) {
    Map<ClockEvidence, ProofTransaction> targets = new HashMap<>();
    witnesses.forEach(
        witness -> targets.put(witness.evidence(), evidence.getTransaction(witness.to())));
    targets.forEach(
        (clockEvidence, target) ->
            addOrderEdges(
                // A message chain constrains its two ends separately, so one target filters the
                // sources.
                from ->
                    !(clockEvidence instanceof ClockEvidence.MessageChain)
                        || ClockRules.provesOrder(clockEvidence, from.timing(), target.timing()),
                (from, to) -> ClockRules.provesOrder(clockEvidence, from.timing(), to.timing())));
  }

  private void addOrderEdges(
      Predicate<ProofTransaction> isSource,
      BiPredicate<ProofTransaction, ProofTransaction> precedes) {
    for (int from = 0; from < vertices.size(); from++) {
      ProofTransaction source = vertices.get(from);
      if (source.outcome() != Outcome.OK || !isSource.test(source)) {
        continue;
      }
      for (int to = 0; to < vertices.size(); to++) {
        if (from != to && precedes.test(source, vertices.get(to))) {
          dependencies.get(from).set(to);
        }
      }
    }
  }
}
