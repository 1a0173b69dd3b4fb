package io.isoproof.run.outcome;

import io.isoproof.checker.CheckResult;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.VolumesChecked;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What a run's log shows, apart from its transactions.
 *
 * @param coverage the total over {@code clusters}
 * @param lostNodeMachineCount the count that {@code fleet.max-lost} limits
 */
public record RunEvidence(
    RunDuration duration,
    Coverage coverage,
    TransactionCounts transactionCounts,
    List<HealthCheck> health,
    long nodeMachineCount,
    long lostNodeMachineCount,
    List<ClusterOutcome> clusters) {

  static RunEvidence collectEvidence(
      TestConfiguration configuration, RunLog log, CheckResult result) {
    RunDuration duration = RunDuration.measureDuration(configuration, log);
    List<ClusterWorkload> workloads = ClusterWorkload.listWorkloads(configuration, log, duration);
    List<ClusterOutcome> clusters =
        workloads.stream().map(workload -> ClusterOutcome.decideOutcome(workload, result)).toList();
    Coverage coverage =
        clusters.stream().map(ClusterOutcome::coverage).reduce(Coverage::addCoverage).orElseThrow();
    return new RunEvidence(
        duration,
        coverage,
        TransactionCounts.mergeCounts(
            workloads.stream().map(TransactionCounts::sumCounts).toList()),
        HealthChecks.evaluateChecks(configuration.health(), log, _ -> true, coverage),
        log.findRunStart().orElseThrow().placement().countNodeMachines(),
        NodeLoss.countLostMachines(log),
        clusters);
  }

  /**
   * Returns every reason why the run does not pass, causes before their effects. One finding stands
   * for the untested clusters beyond {@code maxClusterCount}.
   */
  List<Finding> listFindings(RunLog log, int maxClusterCount) {
    List<Finding> findings = new ArrayList<>();
    NodeLoss.findExcessLoss(log)
        .map(FindingKind.LOST_MACHINES::createFinding)
        .ifPresent(findings::add);
    duration
        .findInsufficientDuration()
        .map(FindingKind.SHORT_WORKLOAD::createFinding)
        .ifPresent(findings::add);
    List<Finding> untested =
        clusters.stream().flatMap(cluster -> cluster.findUnknownCause().stream()).toList();
    untested.stream().limit(maxClusterCount).forEach(findings::add);
    if (untested.size() > maxClusterCount) {
      findings.add(
          untested
              .getLast()
              .kind()
              .createFinding(
                  "In all, %d of %d clusters were tested too little; results.json has each."
                      .formatted(untested.size(), clusters.size())));
    }
    coverage
        .findInsufficientFaults(allowsSkippedFaults(log))
        .map(FindingKind.FEW_FAULTS::createFinding)
        .ifPresent(findings::add);
    findStuckFaults(log.getStuckFaults(), log).ifPresent(findings::add);
    log.getStuckVolumes().forEach(volume -> findings.add(describeStuckVolume(volume)));
    health.forEach(check -> check.toFinding().ifPresent(findings::add));
    return findings;
  }

  private static Finding describeStuckVolume(VolumesChecked.StuckVolume volume) {
    return FindingKind.STUCK_FAULT
        .createFinding(
            "The volume of %s is stuck on agent %s: %s. Then run: %s"
                .formatted(volume.node(), volume.agent(), volume.detail(), volume.undoCommand()))
        .withNode(volume.node());
  }

  /** Returns whether {@code fault} ends stuck on a machine that is not lost. */
  static boolean failsRun(FaultRecord fault) {
    return fault.state() == FaultState.STUCK && !fault.isStuckOnlyOnLostMachines();
  }

  /** A stuck fault that fails the run explains the skips. Earlier releases had no floor on them. */
  static boolean allowsSkippedFaults(RunLog log) {
    return log.hasReleasedRules() || log.getStuckFaults().stream().anyMatch(RunEvidence::failsRun);
  }

  /** A node that never rejoins is a failure of the database, and not of the heal. */
  private static boolean isReportedByConvergence(FaultRecord fault, RunLog log) {
    return log.findRunStart().orElseThrow().configuration().health().convergence()
        && fault.specification().removesNodes()
        && fault.stuckParts().stream().allMatch(part -> part.undone() || part.lost())
        && ConvergenceCheck.evaluateCheck(log, fault.listUnjoinedNodes()::contains).hasFailed();
  }

  static Optional<Finding> findStuckFaults(List<FaultRecord> stuckFaults, RunLog log) {
    List<FaultRecord> faults =
        stuckFaults.stream()
            .filter(fault -> failsRun(fault) && !isReportedByConvergence(fault, log))
            .toList();
    if (faults.isEmpty()) {
      return Optional.empty();
    }
    FaultRecord first = faults.getFirst();
    String others = faults.size() == 1 ? "" : ", the first of " + faults.size();
    String text =
        "Fault %d (%s) is stuck%s."
            .formatted(first.id(), first.specification().formatDescription(), others);
    return Optional.of(
        FindingKind.STUCK_FAULT
            .createFinding(text)
            .withNode(first.listStuckNodes().stream().findFirst().orElse(null))
            .withTime(
                first.id(),
                log.findWorkloadStartMillis()
                    .map(origin -> first.computeStartMillis() - origin)
                    .orElse(null)));
  }
}
