package io.isoproof.run.outcome;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Verdict;
import io.isoproof.proof.AnomalyType;
import io.isoproof.run.incident.ClusterAnomalies;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.schedule.Keywords;
import io.isoproof.run.schedule.TargetRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the run found in one cluster under test. Findings about the whole run are not in it.
 *
 * @param readNodeCount the nodes that answered reads of the final sweep
 * @param historyValid whether the checker has ruled out an anomaly in the cluster. Otherwise a
 *     cluster without a finding is undecided
 * @param unprovenType a forbidden type that a live checker may have proven in the cluster, although
 *     this check has no proof there
 */
public record ClusterOutcome(
    String name,
    Coverage coverage,
    int nodeCount,
    long readNodeCount,
    @JsonIgnore boolean historyValid,
    @JsonIgnore @Nullable AnomalyType unprovenType,
    @JsonIgnore List<Finding> findings) {

  static ClusterOutcome decideOutcome(ClusterWorkload workload, CheckResult result) {
    RunLog log = workload.log();
    int clusterIndex = workload.clusterIndex();
    Coverage coverage = Coverage.measureCoverage(workload);
    Optional<ClusterSwept> sweep =
        log.listSweeps().stream().filter(end -> end.clusterIndex() == clusterIndex).findFirst();
    Set<String> nodes = Set.copyOf(workload.nodes());

    List<Finding> findings = new ArrayList<>();
    List<String> anomalyTypes =
        ProofClusters.listAnomalyTypes(
            log, result, workload.configuration().database().computeRunWideIndex(clusterIndex));
    if (!ClusterAnomalies.listAppliedDeclarations(result, log).isEmpty()) {
      findings.addAll(KnownAnomalyFindings.listFindings(workload, result, sweep));
    } else if (!anomalyTypes.isEmpty()) {
      findings.add(
          (result.gaps().isEmpty() ? FindingKind.ANOMALY : FindingKind.GAP)
              .createFinding("Proven anomalies: " + String.join(", ", anomalyTypes) + "."));
    } else {
      sweep.flatMap(ClusterOutcome::findUnprovenLoss).ifPresent(findings::add);
    }
    log.findStartFailure(clusterIndex)
        .map(cause -> workload.formatSubject() + " did not start: " + cause + ".")
        .map(FindingKind.FAILED_START::createFinding)
        .or(() -> findUntestedPart(workload, coverage, sweep.map(ClusterSwept::failure)))
        .or(
            () ->
                coverage
                    .findMissingFaults(workload.formatSubject())
                    // The run's own finding covers its only cluster.
                    .filter(
                        _ ->
                            workload.configuration().database().namesClusters()
                                && !log.hasReleasedRules())
                    .map(FindingKind.FEW_FAULTS::createFinding))
        .ifPresent(findings::add);
    List<FaultRecord> stuckFaults =
        log.getStuckFaults().stream()
            .filter(fault -> fault.specification().role() == TargetRole.DATABASE)
            .filter(fault -> fault.specification().computeClusterIndex() == clusterIndex)
            .toList();
    RunEvidence.findStuckFaults(stuckFaults, log).ifPresent(findings::add);
    HealthChecks.evaluateChecks(workload.configuration().health(), log, nodes::contains, coverage)
        .stream()
        .filter(HealthCheck::hasFailed)
        .forEach(check -> check.toFinding().ifPresent(findings::add));
    AnomalyType unprovenType =
        anomalyTypes.isEmpty() ? findUnprovenType(result, log, clusterIndex).orElse(null) : null;
    String name = workload.configuration().database().formatClusterName(clusterIndex);
    findings.replaceAll(finding -> finding.withCluster(name));
    return new ClusterOutcome(
        name,
        coverage,
        nodes.size(),
        sweep.stream()
            .flatMap(end -> end.nodes().stream())
            .filter(node -> node.readKeyCount() > 0)
            .count(),
        result.clusterVerdicts().get(clusterIndex) == Verdict.VALID && unprovenType == null,
        unprovenType,
        findings);
  }

  /** An announcement without a cluster may be from any, unless a proof of its type explains it. */
  static Optional<AnomalyType> findUnprovenType(CheckResult result, RunLog log, int clusterIndex) {
    List<String> provenTypes =
        result.proofs().keySet().stream().map(AnomalyType::toString).toList();
    return CheckOutcome.findAnnouncedType(
        result.models(),
        result,
        log.getAnnouncedAnomalies().stream()
            .filter(
                anomaly ->
                    anomaly.clusterIndex() == null
                        ? !provenTypes.contains(anomaly.type())
                        : anomaly.clusterIndex() == clusterIndex)
            .toList());
  }

  /** Returns what the workload and the sweep left untested, after the outage that explains it. */
  private static Optional<Finding> findUntestedPart(
      ClusterWorkload workload, Coverage coverage, Optional<String> sweepFailure) {
    Optional<String> commitProblem = coverage.findInsufficientCommits(workload.formatSubject());
    if (commitProblem.isEmpty() && sweepFailure.isEmpty()) {
      return Optional.empty();
    }
    FindingKind kind =
        commitProblem.isPresent() ? FindingKind.FEW_COMMITS : FindingKind.UNFINISHED_SWEEP;
    // Only an outage that lasted until the end explains a failed sweep.
    Optional<Finding> outage =
        workload.describeLongestOutage(
            kind, commitProblem.isPresent() ? 0 : workload.duration().actualMillis());
    Finding finding =
        kind.createFinding(
            Stream.of(
                    outage.map(Finding::text),
                    commitProblem,
                    sweepFailure.map(ClusterOutcome::describeSweepFailure))
                .flatMap(Optional::stream)
                .collect(joining(" ")));
    return outage
        .map(cause -> finding.withTime(cause.fault(), cause.timeMillis()))
        .or(() -> Optional.of(finding));
  }

  static Optional<Finding> findUnprovenLoss(ClusterSwept sweep) {
    return Optional.ofNullable(sweep.lostKey())
        .map(key -> FindingKind.UNPROVEN_ANOMALY.createFinding(describeUnprovenLoss(key)));
  }

  private static String describeUnprovenLoss(long key) {
    return "The final sweep confirmed that key %d has lost an append, but no proof shows it."
        .formatted(key);
  }

  static String describeSweepFailure(String cause) {
    return "The final sweep did not finish (" + cause + "), so lost writes would go unnoticed.";
  }

  Optional<Finding> findUnknownCause() {
    return findings.stream()
        .filter(cause -> cause.getOutcome() == RunOutcome.Kind.UNKNOWN)
        .findFirst();
  }

  public RunOutcome.Kind decideKind() {
    return Finding.decideKind(findings);
  }

  @JsonProperty("outcome")
  public String formatOutcome() {
    return findings.isEmpty() && !historyValid ? "undecided" : Keywords.formatKeyword(decideKind());
  }

  /** Returns why the cluster does not pass, or an empty text. */
  @JsonProperty("reason")
  public String formatReason() {
    return findings.isEmpty() && unprovenType != null
        ? CheckOutcome.MISSING_PROOF_FORMAT.formatted(unprovenType)
        : String.join(" ", Finding.listTexts(findings));
  }
}
