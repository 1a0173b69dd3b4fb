package io.isoproof.run.outcome;

import static java.util.stream.Collectors.joining;

import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Verdict;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.ConsistencyModel;
import io.isoproof.run.incident.ClusterAnomalies;
import io.isoproof.run.log.AnnouncedAnomaly;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.schedule.ClusterNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of a checked history. Every command and every output format takes it from {@link
 * #decideOutcome}.
 *
 * @param result the checker's result, with the verdict and the reason of this outcome
 * @param run null for a history that no run recorded
 * @param findings empty exactly if {@code kind} is valid. Otherwise the first gives {@code kind}
 */
public record CheckOutcome(
    RunOutcome.Kind kind, CheckResult result, @Nullable RunEvidence run, List<Finding> findings) {
  private static final int MAX_DESCRIBED_CLUSTER_COUNT = 3;

  static final String MISSING_PROOF_FORMAT =
      "A live checker proved %s during the run, but this check has no proof of it.";

  /** The sweep names only one such key, so an export without that key may have lost appends too. */
  private static final String EXPORTED_LOSS_FORMAT =
      "The run's final sweep confirmed a lost append on key %d, so no export of the run can pass, even one without that key. Check the run's directory.";

  /**
   * Returns the first outcome that applies: unknown for gaps, invalid, unknown for a run that
   * tested too little, a stuck fault, unhealthy, known anomalies, valid. It depends on the
   * arguments alone.
   *
   * @param checked a result that ignores the log
   */
  public static CheckOutcome decideOutcome(CheckResult checked, RunLog log) {
    RunEvidence run =
        log.findRunStart()
            .map(start -> RunEvidence.collectEvidence(start.configuration(), log, checked))
            .orElse(null);
    List<Finding> findings = listLogFindings(run, log, MAX_DESCRIBED_CLUSTER_COUNT);
    // The findings of a cluster with proofs omit a loss that has none.
    boolean affectsAllModels =
        Finding.decideKind(findings) == RunOutcome.Kind.UNKNOWN
            || summarizeDurability(log).isPresent();
    CheckResult result =
        checked.withUnknownModels(
            model ->
                affectsAllModels
                    || findAnnouncedType(List.of(model), checked, log.getAnnouncedAnomalies())
                        .isPresent());
    if (result.verdict() == Verdict.INVALID
        && run != null
        && !ClusterAnomalies.listAppliedDeclarations(result, log).isEmpty()) {
      return decideWithDeclarations(result, run, log, findings);
    }
    if (result.verdict() == Verdict.INVALID) {
      List<Integer> invalidClusters =
          ProofClusters.listClusterIndexes(
              log, result.proofs().values().stream().flatMap(List::stream));
      String origin = "The proofs are from " + ClusterNames.describeClusters(invalidClusters) + ".";
      return new CheckOutcome(
          RunOutcome.Kind.INVALID,
          invalidClusters.isEmpty() ? result : result.withReason(result.reason() + " " + origin),
          run,
          listAllFindings(result, run, log));
    }
    findMissingProof(result, log)
        .map(FindingKind.UNPROVEN_ANOMALY::createFinding)
        .ifPresent(findings::add);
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
        run,
        listAllFindings(result, run, log));
  }

  /** {@code result} is invalid, and {@code logFindings} are those that its reason would have. */
  private static CheckOutcome decideWithDeclarations(
      CheckResult result, RunEvidence run, RunLog log, List<Finding> logFindings) {
    List<Finding> failures = listClusterFindings(run, FindingKind.ANOMALY);
    List<Finding> known = listClusterFindings(run, FindingKind.KNOWN_ANOMALY);
    if (!failures.isEmpty() || known.isEmpty()) {
      CheckResult failed =
          failures.isEmpty() ? result : result.withReason(describeClusters(failures, log));
      return new CheckOutcome(
          RunOutcome.Kind.INVALID, failed, run, listAllFindings(failed, run, log));
    }
    // A cluster without an anomaly has no finding for these.
    List<Finding> doubts = new ArrayList<>();
    Objects.requireNonNull(result.knownCheck())
        .unknownReasonsByCluster()
        .values()
        .forEach(reason -> doubts.add(FindingKind.UNDECIDED.createFinding(reason)));
    findAnnouncedType(result.models(), result, log.getAnnouncedAnomalies())
        .map(MISSING_PROOF_FORMAT::formatted)
        .map(FindingKind.UNPROVEN_ANOMALY::createFinding)
        .ifPresent(doubts::add);

    List<Finding> findings = listLogFindings(run, log, Integer.MAX_VALUE);
    for (Finding doubt : doubts) {
      if (findings.stream().noneMatch(finding -> finding.text().equals(doubt.text()))) {
        findings.add(doubt);
      }
    }
    findings.addAll(known);
    findings.sort(Finding.PRECEDENCE);
    List<String> sentences =
        new ArrayList<>(
            Finding.listTexts(
                Stream.concat(
                        logFindings.stream(), doubts.stream().limit(MAX_DESCRIBED_CLUSTER_COUNT))
                    .toList()));
    sentences.add(
        result.anomalyCounts().stream()
            .map(count -> count.type().toString())
            .distinct()
            .collect(joining(", ", "Every anomaly that the check found is known: ", ".")));
    String reason = String.join(" ", sentences);
    RunOutcome.Kind kind = Finding.decideKind(findings);
    return new CheckOutcome(
        kind,
        kind == RunOutcome.Kind.UNKNOWN
            ? result.withUnknownVerdict(reason)
            : result.withReason(reason),
        run,
        List.copyOf(findings));
  }

  private static List<Finding> listClusterFindings(@Nullable RunEvidence run, FindingKind kind) {
    return Stream.ofNullable(run)
        .flatMap(evidence -> evidence.clusters().stream())
        .flatMap(cluster -> cluster.findings().stream())
        .filter(finding -> finding.kind() == kind)
        .toList();
  }

  /** Returns the texts of the first {@code findings}, each of which has a cluster. */
  private static String describeClusters(List<Finding> findings, RunLog log) {
    if (!log.findRunStart().orElseThrow().configuration().database().namesClusters()) {
      return findings.getFirst().text();
    }
    return findings.stream()
            .limit(MAX_DESCRIBED_CLUSTER_COUNT)
            .map(finding -> finding.cluster() + ": " + finding.text())
            .collect(joining(" "))
        + (findings.size() > MAX_DESCRIBED_CLUSTER_COUNT
            ? " In all, " + findings.size() + " clusters are invalid."
            : "");
  }

  /** Unlike the reason, they include the checker's verdict and every cluster. */
  private static List<Finding> listAllFindings(
      CheckResult result, @Nullable RunEvidence run, RunLog log) {
    List<Finding> findings = listLogFindings(run, log, Integer.MAX_VALUE);
    findMissingProof(result, log)
        .map(FindingKind.UNPROVEN_ANOMALY::createFinding)
        .ifPresent(findings::add);
    if (!result.gaps().isEmpty()) {
      findings.addFirst(FindingKind.GAP.createFinding(result.reason()));
    } else if (result.verdict() == Verdict.UNKNOWN) {
      findings.add(FindingKind.UNDECIDED.createFinding(result.reason()));
    } else if (result.verdict() == Verdict.INVALID) {
      List<Finding> anomalies = listClusterFindings(run, FindingKind.ANOMALY);
      findings.addAll(
          anomalies.isEmpty()
              ? List.of(FindingKind.ANOMALY.createFinding(result.reason()))
              : anomalies);
      findings.addAll(listClusterFindings(run, FindingKind.KNOWN_ANOMALY));
    }
    return findings.stream().sorted(Finding.PRECEDENCE).toList();
  }

  /** Returns a mutable list of the findings that do not depend on the checked models. */
  private static List<Finding> listLogFindings(
      @Nullable RunEvidence run, RunLog log, int maxClusterCount) {
    List<Finding> findings =
        new ArrayList<>(run == null ? List.of() : run.listFindings(log, maxClusterCount));
    Optional<String> reason =
        run == null
            ? summarizeDurability(log).map(ControlRecord.DurabilityUndecided::sweepFailure)
            : findMissingSeal(log);
    reason
        .map((run == null ? FindingKind.UNFINISHED_SWEEP : FindingKind.UNSEALED)::createFinding)
        .ifPresent(findings::add);
    if (findings.isEmpty()) {
      UnconfirmedRecovery.findUnconfirmedNode(log).ifPresent(findings::add);
    }
    return findings;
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
                    Stream.ofNullable(sweep.lostKey()).map(EXPORTED_LOSS_FORMAT::formatted),
                    Stream.ofNullable(sweep.failure()).map(ClusterOutcome::describeSweepFailure)))
        .findFirst()
        .or(() -> findMissingSeal(log))
        .map(ControlRecord.DurabilityUndecided::new)
        .or(log::findUndecidedDurability);
  }

  /**
   * Only the checker that proved a real-time anomaly keeps it after the timeline has changed, and
   * an export has less order than its run.
   */
  private static Optional<String> findMissingProof(CheckResult result, RunLog log) {
    if (!result.proofs().isEmpty()) {
      return Optional.empty();
    }
    return findAnnouncedType(result.models(), result, log.getAnnouncedAnomalies())
        .map(
            (log.findRunStart().isPresent()
                    ? MISSING_PROOF_FORMAT
                    : "The run proved %s, but its export lacks the order that the proof needs. Check the run's directory.")
                ::formatted);
  }

  /** Returns an announced type that {@code models} or the extra types of {@code result} forbid. */
  static Optional<AnomalyType> findAnnouncedType(
      List<ConsistencyModel> models, CheckResult result, List<AnnouncedAnomaly> anomalies) {
    List<String> announcedTypes = AnnouncedAnomaly.listTypes(anomalies);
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
