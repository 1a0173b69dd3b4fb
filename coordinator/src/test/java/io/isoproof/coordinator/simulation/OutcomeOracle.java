package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.checker.Verdict;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.outcome.CheckOutcome;
import io.isoproof.run.outcome.HealthCheck;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.TargetRole;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Compares the outcomes of a finished run with what really happened in it. */
record OutcomeOracle(SimulatedRun run, ReferenceModel truth) {
  /** Returns whether the truth permitted only one outcome. */
  boolean checkOutcomes() {
    List<RunOutcome.Kind> kinds = run.outcomes.stream().map(RunOutcome::kind).toList();
    if (run.fleet.machines.stream().allMatch(machine -> machine.startsWrappers)) {
      assertThat(run.hasWorkloadStarted()).as("a wrapper gets no workload").isFalse();
      assertThat(kinds)
          .as("a wrapper is refused, unless a failure ends the run first")
          .isSubsetOf(
              RunOutcome.Kind.BAD_INPUT,
              truth.failures.isEmpty() ? RunOutcome.Kind.BAD_INPUT : RunOutcome.Kind.UNKNOWN);
      if (truth.failures.isEmpty()) {
        assertThat(kinds).as("a refused run has an outcome").isNotEmpty();
      }
      return truth.failures.isEmpty();
    }
    if (!run.hasWorkloadStarted()) {
      assertThat(truth.mustFinish() && truth.canStart())
          .as("the workload starts unless a failure prevents that")
          .isFalse();
      assertThat(kinds)
          .as("a run without a workload has no verdict")
          .isSubsetOf(RunOutcome.Kind.UNKNOWN, RunOutcome.Kind.BAD_INPUT);
      return false;
    }
    ExpectedFindings expected = new ExpectedFindings(truth);
    Set<RunOutcome.Kind> expectedKinds = expected.listOutcomes();
    run.simulator.addTrace("expected " + expected.evaluateRows() + expected.evaluateHealthChecks());
    if (run.databases.stream().noneMatch(SimulatedDatabase::hasDefectOccurred)
        && run.databases.stream().noneMatch(SimulatedDatabase::hasUnreadableKey)
        && run.databases.stream()
            .flatMap(database -> database.unrequestedExits.stream())
            .allMatch(SimulatedDatabase.Exit::isDeclaredNormal)
        && truth.nodes.stream().noneMatch(expected::missesRecoveryAfterExit)
        && run.configuration.health().maxOutage() == null) {
      assertThat(kinds)
          .as("a correct database is never blamed")
          .doesNotContain(RunOutcome.Kind.INVALID, RunOutcome.Kind.UNHEALTHY);
    }
    for (RunOutcome.Kind kind : kinds) {
      if (kind != RunOutcome.Kind.UNKNOWN) {
        checkKind(kind, expectedKinds);
      }
    }
    if (run.databases.stream().anyMatch(SimulatedDatabase::isDataDeleted)) {
      assertThat(run.decidedKinds)
          .as("only a run that passes deletes its nodes' data")
          .contains(RunOutcome.Kind.VALID);
    }
    if (truth.mustFinish()) {
      checkFinalOutcome(expected, expectedKinds);
    }
    return expectedKinds.size() == 1;
  }

  private static void checkKind(RunOutcome.Kind kind, Set<RunOutcome.Kind> expectedKinds) {
    if (!expectedKinds.contains(kind)) {
      throw new AssertionError(
          "the outcome is %s, but must be one of %s".formatted(kind, expectedKinds));
    }
  }

  private void checkFinalOutcome(ExpectedFindings expected, Set<RunOutcome.Kind> expectedKinds) {
    assertThat(
            truth.healed
                && truth.failures.size() <= 1
                && truth.failures.stream().allMatch(truth::isTolerated)
                && !truth.hasFailure(truth::coincidesWithRecorderFault)
                && !hasStuckPartitionOfOnlyWorker())
        .as("a tolerated failure needs no heal")
        .isFalse();
    RunOutcome.Kind kind = run.findOutcome().map(RunOutcome::kind).orElse(null);
    checkKind(kind, expectedKinds);
    assertThat(run.recorders.isSealed()).as("the history is sealed").isTrue();
    CheckOutcome stored = run.checkStoredHistory();
    assertThat(stored.kind()).as("the stored history has the run's outcome").isEqualTo(kind);
    assertThat(kind == RunOutcome.Kind.INVALID)
        .as("a proof is never discarded")
        .isEqualTo(run.history.checkHistory().verdict() == Verdict.INVALID);
    checkHealth(stored.run().health(), expected.evaluateHealthChecks());
    new EvidenceOracle(run, truth).checkEvidence();
    new CoverageOracle(run, truth, stored).checkCoverage();
    for (SimulatedDatabase database : run.databases) {
      new SweepOracle(truth, database, stored.run().clusters().get(database.clusterIndex))
          .checkCluster();
    }
    new TimingOracle(run, truth).checkDurations();
  }

  /** A local run has no other machine for that process, so its sweep lacks a worker. */
  private boolean hasStuckPartitionOfOnlyWorker() {
    return run.fleet.layout == SimulatedFleet.Layout.LOCAL
        && run.configuration.workload().processCount() == run.databases.size()
        && truth.hasFailure(failure -> failure.kind() == FailureInjector.FailureKind.FAILING_UNDO)
        && failsFirstSweepUnderStuckWorkerPartition();
  }

  private boolean failsFirstSweepUnderStuckWorkerPartition() {
    Set<Integer> stuckFaultIds = new HashSet<>();
    for (ControlRecord record : run.recorders.getRecords()) {
      if (record instanceof ClusterSwept sweep) {
        return sweep.failure() != null && !stuckFaultIds.isEmpty();
      }
      if (record instanceof FaultRecord fault
          && fault.specification().role() == TargetRole.WORKER
          && fault.specification().hasType(FaultTypes.PARTITION)) {
        if (fault.state() == FaultState.STUCK) {
          stuckFaultIds.add(fault.id());
        } else if (fault.state() == FaultState.HEALED) {
          stuckFaultIds.remove(fault.id());
        }
      }
    }
    return false;
  }

  /** Each check is judged by itself, also if an earlier row decides the outcome. */
  private void checkHealth(List<HealthCheck> checks, Map<String, Certainty> failuresByName) {
    List<HealthCheck> judged =
        checks.stream().filter(check -> check.status() != HealthCheck.Status.SKIPPED).toList();
    assertThat(judged.stream().map(HealthCheck::name))
        .as("the health checks that are judged")
        .containsExactlyInAnyOrderElementsOf(failuresByName.keySet());
    for (HealthCheck check : judged) {
      if (!failuresByName.get(check.name()).permits(check.hasFailed())) {
        throw new AssertionError(
            "the health check %s must not be %s: %s"
                .formatted(check.name(), check.status(), check.detail()));
      }
    }
  }
}
