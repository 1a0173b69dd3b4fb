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
import io.isoproof.proof.ReadReference;
import io.isoproof.proof.verify.KeyObservations.DerivedEdge;
import io.isoproof.proof.verify.OrderedEdges.Position;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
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
  /** The vertex of a read that only shows a key's order. */
  private static final int WITNESS = -1;

  private final Set<EdgeSet> addedEdges = new HashSet<>();
  private final CycleClass cycleClass;
  private final boolean hasPredicateEdges;
  private final List<ProofTransaction> vertices;
  private final List<List<Source>> sourcesByVertex;

  /** A vertex as a source of some edges. */
  record Source(OrderedEdges edges, Position position) {}

  private record EdgeSet(
      boolean isAntiDependency, List<Position> sources, List<Position> targets) {}

  private record KeyUse(ProofTransaction transaction, int index, int vertex) {
    Operation getOperation() {
      return transaction.operations().get(index);
    }

    String getKey() {
      return getOperation().key();
    }
  }

  InducedGraph(Proof proof, Claim.Cycle cycle, Evidence evidence) {
    List<Edge> edges = cycle.edges();
    cycleClass = cycle.classifyAnomaly().getCycleClass();
    hasPredicateEdges = cycle.classifyAnomaly().hasPredicateEdges();
    vertices = edges.stream().map(edge -> evidence.getTransaction(edge.from())).toList();
    sourcesByVertex = Stream.<List<Source>>generate(ArrayList::new).limit(edges.size()).toList();
    addKeyEdges(listKeyUses(cycle, evidence), evidence);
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

  /** Returns the operations of the cycle and the reads that it cites, sorted by key. */
  private List<KeyUse> listKeyUses(Claim.Cycle cycle, Evidence evidence) {
    List<KeyUse> uses = new ArrayList<>();
    List<ReadReference> witnesses = new ArrayList<>(cycle.conflictingReads());
    for (int vertex = 0; vertex < vertices.size(); vertex++) {
      ProofTransaction transaction = vertices.get(vertex);
      for (int index = 0; index < transaction.operations().size(); index++) {
        uses.add(new KeyUse(transaction, index, vertex));
      }
      if (cycle.edges().get(vertex) instanceof Edge.WriteWrite edge) {
        witnesses.add(edge.witness());
      }
    }
    for (ReadReference witness : witnesses) {
      uses.add(new KeyUse(evidence.resolveRead(witness).reader(), witness.operation(), WITNESS));
    }
    uses.sort(Comparator.comparing(KeyUse::getKey));
    return uses;
  }

  /** Holds the observations of one key at a time, because a transaction can have many keys. */
  private void addKeyEdges(List<KeyUse> uses, Evidence evidence) {
    for (int index = 0; index < uses.size(); ) {
      String key = uses.get(index).getKey();
      KeyObservations observations = new KeyObservations();
      while (index < uses.size() && uses.get(index).getKey().equals(key)) {
        addObservation(uses.get(index++), evidence, observations);
      }
      observations.deriveEdges(this::addDataEdges);
    }
  }

  private void addObservation(KeyUse use, Evidence evidence, KeyObservations observations) {
    switch (use.getOperation()) {
      case Operation.Append append -> observations.addAppend(use.vertex(), append.element());
      case Operation.Read read -> {
        if (use.transaction().outcome() == Outcome.OK && read.elements() != null) {
          ResolvedRead resolved = evidence.resolveRead(use.transaction().rank(), use.index());
          if (use.vertex() == WITNESS || (read.hasMissingRow() && !hasPredicateEdges)) {
            observations.addWitness(resolved);
          } else {
            observations.addRead(use.vertex(), resolved);
          }
        }
      }
    }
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
      Function<ProofTransaction, Object> group,
      ToLongFunction<ProofTransaction> sourceValue,
      ToLongFunction<ProofTransaction> targetValue) {
    for (List<Integer> members :
        IntStream.range(0, vertices.size())
            .boxed()
            .collect(Collectors.groupingBy(vertex -> group.apply(vertices.get(vertex))))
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
    if (sources.isEmpty()
        || targets.isEmpty()
        || !addedEdges.add(new EdgeSet(isAntiDependency, sources, targets))) {
      return;
    }
    OrderedEdges edges = new OrderedEdges(isAntiDependency, targets);
    sources.forEach(source -> sourcesByVertex.get(source.vertex()).add(new Source(edges, source)));
  }
}
