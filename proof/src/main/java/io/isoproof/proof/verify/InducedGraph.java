package io.isoproof.proof.verify;

import io.isoproof.history.ClockEvidence;
import io.isoproof.history.Outcome;
import io.isoproof.history.Timing;
import io.isoproof.proof.Claim;
import io.isoproof.proof.ClockWitness;
import io.isoproof.proof.CycleClass;
import io.isoproof.proof.Edge;
import io.isoproof.proof.Operation;
import io.isoproof.proof.OrderScope;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.proof.verify.KeyObservations.DerivedEdge;
import io.isoproof.proof.verify.OrderedEdges.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Every edge that a proof's own evidence gives between the transactions of its cycle, restricted to
 * the kinds that its anomaly type admits. Vertices are indexes into the cycle. The verifying thread
 * owns an instance.
 */
final class InducedGraph {
  private final CycleClass cycleClass;
  private final List<ProofTransaction> vertices;
  private final List<List<Source>> sourcesByVertex;

  /** A vertex as a source of some edges. */
  record Source(OrderedEdges edges, Position position) {}

  InducedGraph(Proof proof, Claim.Cycle cycle, Evidence evidence) {
    List<Edge> edges = cycle.edges();
    cycleClass = cycle.classifyAnomaly().getCycleClass();
    vertices = edges.stream().map(edge -> evidence.getTransaction(edge.from())).toList();
    sourcesByVertex = Stream.<List<Source>>generate(ArrayList::new).limit(edges.size()).toList();
    Map<String, KeyObservations> keys = observeKeys(edges, evidence);
    cycle.conflictingReads().stream()
        .map(evidence::resolveRead)
        .forEach(
            read -> keys.computeIfAbsent(read.key(), _ -> new KeyObservations()).addWitness(read));
    keys.values().forEach(key -> key.deriveEdges(this::addDataEdges));
    if (proof.type().getOrderScope().includes(OrderScope.PROCESS)) {
      addOrderEdges(ProofTransaction::process, ProofTransaction::rank, ProofTransaction::rank);
    }
    addRealtimeEdges(proof.clockWitnesses(), evidence);
  }

  List<ProofTransaction> getVertices() {
    return vertices;
  }

  List<Source> getSources(int vertex) {
    return sourcesByVertex.get(vertex);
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

  private void addDataEdges(DerivedEdge kind, List<Position> sources, List<Position> targets) {
    CycleClass requiredClass =
        switch (kind) {
          case WRITE_WRITE -> CycleClass.G0;
          case WRITE_READ -> CycleClass.G1C;
          case SNAPSHOT_WRITE_WRITE, READ_WRITE -> CycleClass.G_SINGLE;
        };
    if (cycleClass.includes(requiredClass)) {
      addEdges(kind == DerivedEdge.READ_WRITE, sources, targets);
    }
  }

  /** Adds the edges for {@code witnesses}, each of which must hold for its own transactions. */
  private void addRealtimeEdges(List<ClockWitness> witnesses, Evidence evidence) {
    List<Long> bounds = new ArrayList<>();
    for (ClockWitness witness : witnesses) {
      switch (witness.evidence()) {
        case ClockEvidence.LineOrder _ -> bounds.add(0L);
        case ClockEvidence.SkewBound(long bound) -> bounds.add(bound);
        case ClockEvidence.MessageChain chain ->
            addChainEdges(
                chain,
                evidence.getTransaction(witness.from()).timing(),
                evidence.getTransaction(witness.to()).timing());
      }
    }
    if (!bounds.isEmpty()) {
      long bound = Collections.min(bounds);
      addOrderEdges(
          each -> each.timing().stream(),
          from -> Math.min(from.timing().endStamp(), Long.MAX_VALUE - bound) + bound,
          to -> to.timing().startStamp());
    }
  }

  /**
   * A message chain constrains its two ends separately, so all its sources precede all its targets.
   */
  private void addChainEdges(ClockEvidence chain, Timing knownSource, Timing knownTarget) {
    addOrderEdges(
        _ -> 0,
        from -> ClockRules.provesOrder(chain, from.timing(), knownTarget) ? 0 : 1,
        to -> ClockRules.provesOrder(chain, knownSource, to.timing()) ? 1 : 0);
  }

  /** Adds edges from the ok transactions, among those with an equal {@code group}. */
  private void addOrderEdges(
      ToLongFunction<ProofTransaction> group,
      ToLongFunction<ProofTransaction> sourceValue,
      ToLongFunction<ProofTransaction> targetValue) {
    for (List<Integer> members :
        IntStream.range(0, vertices.size())
            .boxed()
            .collect(Collectors.groupingBy(vertex -> group.applyAsLong(vertices.get(vertex))))
            .values()) {
      addEdges(
          false,
          listPositions(
              members.stream().filter(vertex -> vertices.get(vertex).outcome() == Outcome.OK),
              sourceValue),
          listPositions(members.stream(), targetValue));
    }
  }

  private List<Position> listPositions(
      Stream<Integer> members, ToLongFunction<ProofTransaction> value) {
    return members
        .map(vertex -> new Position(vertex, value.applyAsLong(vertices.get(vertex))))
        .toList();
  }

  private void addEdges(boolean isAntiDependency, List<Position> sources, List<Position> targets) {
    OrderedEdges edges = new OrderedEdges(isAntiDependency, targets);
    sources.forEach(source -> sourcesByVertex.get(source.vertex()).add(new Source(edges, source)));
  }
}
