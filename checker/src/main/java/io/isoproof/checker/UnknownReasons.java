package io.isoproof.checker;

import io.isoproof.checker.inference.Inference;
import io.isoproof.history.HistorySource;
import io.isoproof.history.PossibleLoss;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Explains why some types are not ruled out in a finished history although no proof has one. The
 * pipeline's thread uses an instance.
 *
 * @param digestMismatch the result of {@link Inference#finishHistory}
 */
record UnknownReasons(
    HistorySource history,
    Inference inference,
    AppendOrderCheck appendOrder,
    Optional<String> digestMismatch,
    List<Proof> proofs) {
  /** The direct anomalies that are found only in reads of a prefix of the version order. */
  private static final List<AnomalyType> VERSION_ORDER_TYPES =
      List.of(AnomalyType.G1B, AnomalyType.DIRTY_UPDATE, AnomalyType.LOST_UPDATE);

  Optional<String> findReason(Set<AnomalyType> types) {
    return findReasonInKeys(types, _ -> true).or(() -> findReasonInGraph(types));
  }

  /** Returns whether {@code types} are ruled out in a cluster whose own search found no cycle. */
  boolean rulesOutTypes(Set<AnomalyType> types, int clusterIndex) {
    // The search for an order of the unread appends covers all clusters, and any cycle ends it.
    return findReasonInKeys(types, index -> index == clusterIndex).isEmpty()
        && (proofs.stream().anyMatch(proof -> proof.violates(types))
            ? appendOrder.listOrderDependentTypes(types).isEmpty()
            : findReasonInGraph(types).isEmpty());
  }

  /**
   * Returns why a cluster may have one of {@code types} that is neither counted nor on a cycle.
   *
   * @param hasCountedLoss whether every append that the sweep's reads lack is counted as lost
   */
  Optional<String> findReasonBesideProofs(
      Set<AnomalyType> types, int clusterIndex, boolean hasCountedLoss) {
    IntPredicate filter = index -> index == clusterIndex;
    if (hasCountedLoss && inference.getLostWriteDetector().hasUnsweptKey(clusterIndex)) {
      return Optional.of(
          "The final sweep did not read every written key, so more writes may be lost.");
    }
    return (hasCountedLoss ? findReasonInReads(types, filter) : findReasonInKeys(types, filter))
        .or(
            () ->
                appendOrder
                    .explainConflict(types)
                    .map(
                        _ ->
                            "Without a final sweep, the order of the unread appends could hide another cycle. Set durability: true."));
  }

  private Optional<String> findReasonInKeys(Set<AnomalyType> types, IntPredicate clusterFilter) {
    return inference
        .getLostWriteDetector()
        .explainUnprovenLoss(AnomalyPolicy.permitsDirtyReads(types), clusterFilter)
        .or(() -> findReasonInReads(types, clusterFilter));
  }

  private Optional<String> findReasonInReads(Set<AnomalyType> types, IntPredicate clusterFilter) {
    return digestMismatch
        .or(() -> explainUnprovenGarbageRead(types, clusterFilter))
        .or(() -> explainUndecidedType(types, clusterFilter));
  }

  private Optional<String> findReasonInGraph(Set<AnomalyType> types) {
    return explainUncertainCommit(types).or(() -> appendOrder.explainConflict(types));
  }

  /** Returns why a garbage read has no proof. */
  private Optional<String> explainUnprovenGarbageRead(
      Set<AnomalyType> types, IntPredicate clusterFilter) {
    return inference.getFindings().listFindings(AnomalyType.GARBAGE_READ, clusterFilter).stream()
        .filter(finding -> types.contains(finding.type()))
        .findFirst()
        .flatMap(
            finding ->
                PossibleLoss.findReason(history)
                    .map(
                        reason ->
                            "Transaction %s read element %s of key %s, which no transaction in the history appends. %s"
                                .formatted(
                                    history.getTransaction(finding.reader()).id(),
                                    history.formatElement(finding.element()),
                                    history.formatKey(finding.key()),
                                    reason)));
  }

  /** Returns why one of {@code types} may occur in reads that those types otherwise permit. */
  private Optional<String> explainUndecidedType(
      Set<AnomalyType> types, IntPredicate clusterFilter) {
    if (types.contains(AnomalyType.INCOMPATIBLE_ORDER)
        || inference.getFindings().selectClusters(AnomalyType.INCOMPATIBLE_ORDER).stream()
            .noneMatch(clusterFilter)) {
      return Optional.empty();
    }
    return VERSION_ORDER_TYPES.stream()
        .filter(types::contains)
        .findFirst()
        .map(
            "The reads of a key have no single order, so %s is not ruled out. Forbid incompatible-order too."
                ::formatted);
  }

  /** Unlike G1a, a dirty update does not follow from the rollback of every commit witness. */
  private Optional<String> explainUncertainCommit(Set<AnomalyType> types) {
    return proofs.stream()
        .map(proof -> proof.claim().classifyAnomaly())
        .filter(
            type ->
                types.contains(type)
                    && types.contains(AnomalyType.DIRTY_UPDATE)
                    && type.isWriteCycle())
        .findFirst()
        .map(
            "The history has %s if its indeterminate transactions committed, and may have dirty-update otherwise. Forbid G1a too."
                ::formatted);
  }
}
