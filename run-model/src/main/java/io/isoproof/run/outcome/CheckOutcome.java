package io.isoproof.run.outcome;

import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Verdict;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.schedule.ClusterNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a checked history. Every command and every output format takes it from {@link
 * #decideOutcome}.
 *
 * @param result the checker's result, with the verdict and the reason of this outcome
 * @param run null for a history that no run recorded
 */
public record CheckOutcome(RunOutcome.Kind kind, CheckResult result, @Nullable RunEvidence run) {
  /**
   * Returns the first outcome that applies: unknown for gaps, invalid, unknown for a run that
   * tested too little, a stuck fault, unhealthy, valid. It depends on the arguments alone.
   *
   * @param checked a result that ignores the log
   */
  public static CheckOutcome decideOutcome(CheckResult checked, RunLog log) {
    CheckResult result =
        checked.withUnknownModels(
            model -> findAnnouncedType(List.of(model), checked, log).isPresent());
    RunEvidence run =
        log.findRunStart()
            .map(start -> RunEvidence.collectEvidence(start.configuration(), log, result))
            .orElse(null);
    if (result.verdict() == Verdict.INVALID) {
      List<Integer> invalidClusters =
          ProofClusters.listClusterIndexes(
              log, result.proofs().values().stream().flatMap(List::stream));
      String origin = "The proofs are from " + ClusterNames.describeClusters(invalidClusters) + ".";
      return new CheckOutcome(
          RunOutcome.Kind.INVALID,
          invalidClusters.isEmpty() ? result : result.withReason(result.reason() + " " + origin),
          run);
    }
    List<Finding> findings =
        run == null
            ? summarizeDurability(log)
                .map(ControlRecord.DurabilityUndecided::sweepFailure)
                .map(Finding::createUnknown)
                .stream()
                .toList()
            : Stream.concat(
                    run.listFindings(log).stream(),
                    findMissingSeal(log)
                        .or(() -> findMissingProof(result, log))
                        .map(Finding::createUnknown)
                        .stream())
                .toList();
    RunOutcome.Kind kind =
        result.verdict() == Verdict.UNKNOWN
            ? RunOutcome.Kind.UNKNOWN
            : Finding.decideKind(findings);
    // Gaps are a cause of their own, and a stuck fault or a failed check never causes an unknown.
    boolean leadsWithFindings = result.gaps().isEmpty() && Finding.decideKind(findings) == kind;
    List<String> sentences = new ArrayList<>(Finding.listTexts(findings));
    sentences.add(leadsWithFindings ? sentences.size() : 0, result.reason());
    String reason = String.join(" ", sentences);
    return new CheckOutcome(
        kind,
        kind == RunOutcome.Kind.UNKNOWN
            ? result.withUnknownVerdict(reason)
            : result.withReason(reason),
        run);
  }

  /**
   * Returns the record with which an export cannot be valid if its sweep failed or found a loss, or
   * if its run is not sealed.
   */
  public static Optional<ControlRecord.DurabilityUndecided> summarizeDurability(RunLog log) {
    return log.listSweeps().stream()
        .flatMap(
            sweep ->
                Stream.concat(
                    Stream.ofNullable(sweep.lostKey()).map(ClusterOutcome::describeUnprovenLoss),
                    Stream.ofNullable(sweep.failure()).map(ClusterOutcome::describeSweepFailure)))
        .findFirst()
        .or(() -> findMissingSeal(log))
        .map(ControlRecord.DurabilityUndecided::new)
        .or(log::findUndecidedDurability);
  }

  /** Only the checker that proved a real-time anomaly keeps it after the timeline has changed. */
  private static Optional<String> findMissingProof(CheckResult result, RunLog log) {
    if (!result.proofs().isEmpty()) {
      return Optional.empty();
    }
    return findAnnouncedType(result.models(), result, log)
        .map(
            "A live checker proved %s during the run, but this check has no proof of it."
                ::formatted);
  }

  /** Returns an announced type that {@code models} or the extra types of {@code result} forbid. */
  private static Optional<AnomalyType> findAnnouncedType(
      List<ConsistencyModel> models, CheckResult result, RunLog log) {
    List<String> announcedTypes = log.getAnnouncedAnomalyTypes();
    return Stream.concat(
            models.stream().flatMap(model -> model.getForbiddenAnomalies().stream()),
            result.extraTypes().stream())
        .filter(type -> announcedTypes.contains(type.toString()))
        .findFirst();
  }

  private static Optional<String> findMissingSeal(RunLog log) {
    return log.lacksSeal()
        ? Optional.of(
            "The history is not sealed, so its end may be missing. 'isoproof heal' finishes the run.")
        : Optional.empty();
  }
}
