package io.isoproof.checker;

import io.isoproof.checker.count.AnomalyHistograms;
import io.isoproof.checker.count.Category;
import io.isoproof.checker.count.TransactionOrigins;
import io.isoproof.checker.graph.ClusterMap;
import io.isoproof.checker.graph.EdgeKind;
import io.isoproof.checker.inference.Inference;
import io.isoproof.checker.search.CycleCounter;
import io.isoproof.history.HistorySource;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Claim;
import io.isoproof.proof.Edge;
import io.isoproof.proof.Operation;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Combines the counts of inference and of the cycle search, and reconciles them with the proofs.
 * The pipeline's thread uses an instance between phases.
 */
record AnomalyCounter(
    HistorySource history,
    Inference inference,
    CycleCounter cycles,
    TransactionOrigins origins,
    ClusterMap clusters,
    @Nullable KnownAnomalyCheck knownCheck) {
  private static final Comparator<AnomalyCount> ORDER =
      Comparator.comparing(AnomalyCount::type)
          .thenComparing(AnomalyCount::unit)
          .thenComparing(count -> count.edgeKinds().toString())
          .thenComparingInt(AnomalyCount::clusterIndex)
          .thenComparing(AnomalyCount::node, Comparator.nullsLast(Comparator.naturalOrder()));

  private record ClusterType(int clusterIndex, AnomalyType type, boolean isKnown) {}

  boolean isCovered(Proof proof) {
    return knownCheck != null && knownCheck.isCovered(proof);
  }

  /** Returns the totals so far, without the cycles that may rest on a predicted order. */
  Map<AnomalyType, Long> sumByType() {
    Map<AnomalyType, Long> totals = new EnumMap<>(AnomalyType.class);
    totals.putAll(cycles.getTotals());
    for (AnomalyHistograms histograms : inference.listDirectCounts()) {
      histograms.sumByType().forEach((type, count) -> totals.merge(type, count, Long::sum));
    }
    return totals;
  }

  /**
   * Returns the counts of the types that {@code proofs} confirm. A proof that no count covers, such
   * as a cycle beyond the budget of counting, counts as one.
   *
   * @param isComplete whether the history has ended, and has no gap
   */
  List<AnomalyCount> listCounts(Map<AnomalyType, List<Proof>> proofs, boolean isComplete) {
    if (proofs.isEmpty()) {
      return List.of();
    }
    List<Proof> allProofs = proofs.values().stream().flatMap(List::stream).toList();
    BitSet provenClusters = clusters.selectClusters(allProofs);
    AnomalyHistograms counted = new AnomalyHistograms(origins);
    inference.listDirectCounts().forEach(counted::addHistograms);
    cycles.addCountsTo(counted);
    List<AnomalyCount> counts = new ArrayList<>();
    Set<ClusterType> coveredTypes = new HashSet<>();
    List<AnomalyHistograms.Group> groups = new ArrayList<>(counted.listGroups());
    groups.removeIf(group -> !isConfirmed(group, proofs.keySet(), provenClusters));
    if (knownCheck != null) {
      groups = knownCheck.replaceLongCycles(groups, new AnomalyHistograms(origins));
    }
    for (AnomalyHistograms.Group group : groups) {
      counts.add(createCount(group, isComplete && isExact(group)));
      coveredTypes.add(
          new ClusterType(
              group.clusterIndex(),
              group.category().type(),
              knownCheck != null && knownCheck.isCovered(group.category())));
    }
    AnomalyHistograms uncounted = new AnomalyHistograms(origins);
    for (Proof proof : allProofs) {
      long writer = selectWriter(proof);
      if (coveredTypes.add(
          new ClusterType(
              Math.max(0, clusters.findCluster(writer)), proof.type(), isCovered(proof)))) {
        uncounted.addAnomaly(createCategory(proof), writer);
      }
    }
    uncounted.listGroups().forEach(group -> counts.add(createCount(group, /* isExact= */ false)));
    return counts.stream().sorted(ORDER).toList();
  }

  /** A pair needs no proof of its own type, which a more severe cycle in its page can displace. */
  private static boolean isConfirmed(
      AnomalyHistograms.Group group, Set<AnomalyType> provenTypes, BitSet provenClusters) {
    AnomalyType type = group.category().type();
    if (type.isCycle() && !group.category().isLongCycle()) {
      return true;
    }
    return provenTypes.contains(type)
        && (type != AnomalyType.LOST_WRITE || provenClusters.get(group.clusterIndex()));
  }

  /** Some rules apply only to the reads that are a prefix of their key's version order. */
  private boolean isExact(AnomalyHistograms.Group group) {
    int cluster = group.clusterIndex();
    return switch (group.category().type()) {
      case LOST_WRITE -> !inference.getLostWriteDetector().hasUnsweptKey(cluster);
      case INCOMPATIBLE_ORDER -> !hasFinding(AnomalyType.DUPLICATE_ELEMENTS, cluster);
      case G1B, DIRTY_UPDATE, LOST_UPDATE ->
          !hasFinding(AnomalyType.DUPLICATE_ELEMENTS, cluster)
              && !hasFinding(AnomalyType.INCOMPATIBLE_ORDER, cluster);
      default -> !group.category().isLongCycle() && !mayOmitPairs(group.category().type());
    };
  }

  /** Pairs are counted on the main timeline only. */
  private boolean mayOmitPairs(AnomalyType type) {
    return type.isCycle()
        && (cycles.hasOmittedEdges()
            || (AnomalyPolicy.hasRealtimeType(Set.of(type))
                && !history.listSupplementaryTimelines().isEmpty()));
  }

  private boolean hasFinding(AnomalyType type, int clusterIndex) {
    return inference.getFindings().selectClusters(type).get(clusterIndex);
  }

  private static AnomalyCount createCount(AnomalyHistograms.Group group, boolean isExact) {
    Category category = group.category();
    return new AnomalyCount(
        category.type(),
        CountUnit.selectUnit(category.type(), category.isLongCycle()),
        IntStream.range(0, EdgeKind.COUNT)
            .filter(kind -> (category.edgeKinds() >>> kind & 1) != 0)
            .mapToObj(EdgeKind::getName)
            .sorted()
            .toList(),
        group.clusterIndex(),
        group.node(),
        group.histogram().getTotalCount(),
        isExact,
        group.histogram().getIntervalSeconds(),
        Collections.unmodifiableSortedMap(group.histogram().copyCounts()));
  }

  private static Category createCategory(Proof proof) {
    int edgeKinds =
        listEdges(proof).stream()
            .mapToInt(edge -> 1 << EdgeKind.findKind(edge))
            .reduce(0, (left, right) -> left | right);
    return new Category(proof.type(), edgeKinds, proof.type().isCycle());
  }

  /**
   * Returns a writer whose append an rw edge misses, or else the first transaction that appends.
   */
  private static long selectWriter(Proof proof) {
    return listEdges(proof).stream()
        .filter(edge -> edge.toItemEdge() instanceof Edge.ReadWrite)
        .map(Edge::to)
        .min(Comparator.naturalOrder())
        .or(
            () ->
                proof.transactions().stream()
                    .filter(
                        each ->
                            each.operations().stream().anyMatch(Operation.Append.class::isInstance))
                    .map(ProofTransaction::rank)
                    .findFirst())
        .orElseGet(() -> proof.transactions().getFirst().rank());
  }

  private static List<Edge> listEdges(Proof proof) {
    return proof.claim() instanceof Claim.Cycle cycle ? cycle.edges() : List.of();
  }
}
