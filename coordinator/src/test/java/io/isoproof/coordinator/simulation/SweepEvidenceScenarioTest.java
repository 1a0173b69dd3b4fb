package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.agent.protocol.Role;
import io.isoproof.checker.CheckResult;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.config.HealthSection;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.CheckOutcome;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import io.isoproof.transport.Json;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing but a node's own later read clears what the sweep has seen there. */
class SweepEvidenceScenarioTest extends SweepScenario {
  private void startRun(DatabaseDefect defect, SimulatedRun.TestOptions options) {
    run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(1, 30, 1, ScheduleOptions.NONE, 1, options),
            defect);
    injector = new FailureInjector(run);
  }

  private void runAfterFirstRead(Runnable action) {
    runWhen(() -> run.database.reads.countKeys(2) > 0, action);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lagInTheFirstReadOutlastsTheMachine(boolean hasTakeover) {
    startRun(DatabaseDefect.STALLED_REPLICA);
    run.pageKeyCount = 4;
    runAfterFirstRead(
        () -> {
          failNodeMachine("n3", FailureKind.CRASH, PERMANENT);
          if (hasTakeover) {
            crashCoordinator();
          }
        });

    assertStatuses(awaitOutcome(Kind.UNKNOWN), Status.PASSED, Status.PASSED, Status.LAGGING);
  }

  @Test
  void completeNodeThatIsLostAfterItsFirstReadIsBlamedForNoOtherNodeAndNoLaterProbe() {
    startRun(DatabaseDefect.NONE);
    run.database.lagMillis = 20_000;
    runAfterFirstRead(
        () -> {
          failNodeMachine("n2", FailureKind.CRASH, PERMANENT);
          crashCoordinator();
        });

    assertStatuses(awaitOutcome(Kind.VALID), Status.PASSED, Status.EXEMPT, Status.PASSED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readThatAnotherNodeServesClearsNoLag(boolean isLagLogged) {
    startRun(DatabaseDefect.STALLED_REPLICA);
    Runnable reroute = () -> run.database.readRouter = index -> index == 2 ? 0 : index;
    if (isLagLogged) {
      runWhenLagIsLogged(reroute);
    } else {
      runAfterFirstRead(reroute);
    }

    assertStatuses(awaitOutcome(Kind.UNKNOWN), Status.PASSED, Status.PASSED, Status.LAGGING);
  }

  @Test
  void nodeThatServesItsReadsAgainAfterItHasCaughtUpClearsItsLag() {
    startRun(DatabaseDefect.NONE);
    run.database.lagMillis = 20_000;
    runWhenLagIsLogged(() -> run.database.readRouter = index -> index == 2 ? 0 : index);
    run.scheduleInPhase(RunPhase.SWEEPING, 30_000, () -> run.database.readRouter = index -> index);

    assertStatuses(awaitOutcome(Kind.VALID), Status.PASSED, Status.PASSED, Status.EXEMPT);
  }

  @Test
  void incompleteListCountsAgainstTheNodeThatServedIt() {
    startRun(DatabaseDefect.STALLED_REPLICA);
    run.database.readRouter = index -> index == 1 ? 2 : index;

    assertStatuses(awaitOutcome(Kind.UNHEALTHY), Status.PASSED, Status.EXEMPT, Status.FAILED);
  }

  @Test
  void declarationAsUnreadableClearsNoLag() {
    startRun(DatabaseDefect.STALLED_REPLICA);
    runWhenLagIsLogged(() -> run.database.hasUnreadableNode = true);

    ClusterSwept result = awaitOutcome(Kind.UNKNOWN);

    assertStatuses(result, Status.PASSED, Status.PASSED, Status.LAGGING);
    assertThat(result.nodes().getLast().detail()).endsWith("and then cannot be read by design");
  }

  @Test
  void rebootOfNodesThatHaveAllFailedDoesNotEndTheSweep() {
    startRun(DatabaseDefect.HIDES_LAST_APPENDS);
    run.pageKeyCount = 3;
    run.scheduleInPhase(
        RunPhase.SWEEPING,
        0,
        () ->
            runWhen(
                () ->
                    run.readLog().listSweeps().getLast().nodes().stream()
                        .anyMatch(node -> node.status() == Status.FAILED),
                () ->
                    List.of("n1", "n2", "n3")
                        .forEach(node -> failNodeMachine(node, FailureKind.CRASH, 2_000))));

    assertStatuses(awaitOutcome(Kind.UNHEALTHY), Status.FAILED, Status.FAILED, Status.FAILED);
    assertThat(injector.failures).hasSize(3);
  }

  @Test
  void appendsThatAConfirmationReleasesDoNotPass() {
    startRun(DatabaseDefect.HIDES_LAST_APPENDS);
    run.database.releasesAllAppends = true;

    assertStatuses(
        awaitOutcome(Kind.UNKNOWN), Status.NOT_CHECKED, Status.NOT_CHECKED, Status.NOT_CHECKED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void successorDoesNotReleaseMissingAppendsWithAProbe(boolean hasReread) {
    startRun(DatabaseDefect.HIDES_LAST_APPENDS);
    run.database.releasesAllAppends = true;
    if (hasReread) {
      run.scheduleInPhase(RunPhase.SWEEPING, 2_500, this::crashCoordinator);
    } else {
      runAfterFirstRead(this::crashCoordinator);
    }

    assertStatuses(
        awaitOutcome(Kind.UNKNOWN), Status.NOT_CHECKED, Status.NOT_CHECKED, Status.NOT_CHECKED);
  }

  @Test
  void repeatedSweepDoesNotPassAClusterThatNoLongerCommits() {
    startRun(DatabaseDefect.NONE);
    runAfterFirstRead(
        () -> {
          run.database.refusesAppends = true;
          crashCoordinator();
        });

    assertThat(awaitOutcome(Kind.UNKNOWN).failure())
        .contains("never committed after the last heal");
  }

  @Test
  void confirmingAppendsNeedNotAppearWithinTheRecoveryTimeout() {
    startRun(DatabaseDefect.NONE);
    // The workload's appends appear just before timeouts.recovery, and the confirming ones after.
    run.database.stalenessMillis = 59_000;

    assertStatuses(awaitOutcome(Kind.VALID), Status.PASSED, Status.PASSED, Status.PASSED);
    assertThat(countConfirmations()).isPositive();
  }

  @Test
  void machineThatReturnsAfterTheSweepCountsAsLost() {
    // The last node's slow shutdown gives the machine of n2 the time to return.
    startRun(
        DatabaseDefect.HANGS_IN_SHUTDOWN,
        new SimulatedRun.TestOptions(
            true, true, false, HealthSection.DEFAULT, /* maxLostCount= */ 0));
    run.scheduleInPhase(
        RunPhase.RUNNING, 20_000, () -> failNodeMachine("n2", FailureKind.PARTITION, PERMANENT));
    runWhen(() -> run.observer.hasFinishedSweep(0), injector::repairAll);

    assertStatuses(awaitOutcome(Kind.UNKNOWN), Status.PASSED, Status.EXEMPT, Status.PASSED);
    assertThat(run.readLog().getMachines().isNodeLost("n2")).isFalse();
    assertThat(run.checkStoredHistory().result().reason()).contains("fleet.max-lost is 0");
  }

  @ParameterizedTest
  @CsvSource({"NONE, VALID, PASSED", "STALLED_REPLICA, UNHEALTHY, FAILED"})
  void successorSweepsANodeWhoseStuckFaultHealsAfterItsClusterHasFinished(
      DatabaseDefect defect, Kind expectedKind, Status expectedStatus) {
    FaultSpecification pause =
        new FaultSpecification(FaultTypes.PAUSE, TargetRole.DATABASE, TargetSelector.NAMED)
            .withTargets(TargetSelector.NAMED, List.of("n3"));
    startRun(
        new ScheduleOptions(
            List.of(),
            Duration.ZERO,
            Duration.ZERO,
            List.of(new ScheduledFault(20_000, 3_000, pause))),
        DatabaseDefect.NONE,
        defect);
    run.databases.getFirst().lagMillis = 55_000; // This cluster's sweep outlasts the stuck fault.
    run.scheduleInPhase(
        RunPhase.RUNNING,
        21_500,
        () -> failNodeMachine("c2n3", FailureKind.FAILING_UNDO, PERMANENT));
    runWhen(
        () -> run.observer.hasFinishedSweep(1),
        () -> {
          crashCoordinator();
          simulator.scheduleAction(10_000, injector::repairAll);
        });

    assertStatuses(awaitOutcome(expectedKind), Status.PASSED, Status.PASSED, expectedStatus);
  }

  @ParameterizedTest
  @CsvSource({"NONE, VALID", "HANGS_AFTER_RESTART, UNHEALTHY"})
  void nodeThatIsRestartedAfterItsSweepMustBecomeReady(DatabaseDefect defect, Kind expectedKind) {
    startRun(DatabaseDefect.NONE, defect);
    run.databases.getFirst().lagMillis = 20_000;
    run.database.recoveryMillis = 45_000;
    runWhen(
        () -> run.observer.hasFinishedSweep(1),
        () -> failNodeMachine("c2n3", FailureKind.CRASH, 1_000));

    assertStatuses(awaitOutcome(expectedKind), Status.PASSED, Status.PASSED, Status.PASSED);
  }

  @ParameterizedTest
  @CsvSource({"NONE, VALID, PASSED", "HANGS_AFTER_RESTART, UNHEALTHY, FAILED"})
  void nodeThatIsRestartedDuringItsSweepHasTheRecoveryTimeoutFromThenOn(
      DatabaseDefect defect, Kind expectedKind, Status expectedStatus) {
    startRun(defect);
    run.database.recoveryMillis = 59_000;
    run.scheduleInPhase(RunPhase.HEALING, 0, () -> failNodeMachine("n3", FailureKind.CRASH, 1_000));

    assertStatuses(awaitOutcome(expectedKind), Status.PASSED, Status.PASSED, expectedStatus);
  }

  @ParameterizedTest
  @CsvSource({"true, UNHEALTHY, FAILED", "false, VALID, PASSED"})
  void replicaThatLacksAnOlderKeyFailsUnlessTheTestReadsThoseOnOneNode(
      boolean sweepAllNodes, Kind expectedKind, Status expectedStatus) {
    startRun(
        DatabaseDefect.NONE,
        new SimulatedRun.TestOptions(true, sweepAllNodes, false, HealthSection.DEFAULT, null));
    run.recentKeyCount = 2;
    // With one node for each range, n1 and n2 read the ranges of the first two keys.
    run.database.emptiedKeyCount = sweepAllNodes ? 10 : 2;

    assertStatuses(awaitOutcome(expectedKind), Status.PASSED, Status.PASSED, expectedStatus);
    // Each read of the four ranges gives a digest, except for two in which n3 lacks a list.
    assertThat(run.history.countDigests()).isEqualTo(sweepAllNodes ? 10 : 4);
  }

  @Test
  void confirmedLossWithoutAProofIsUnknown() {
    startRun(DatabaseDefect.LOST_WRITE);
    awaitOutcome(Kind.INVALID);
    CheckResult withoutProof = new SimulatedHistory(run).checkHistory();
    assertThat(withoutProof.proofs()).isEmpty();

    CheckOutcome outcome = CheckOutcome.decideOutcome(withoutProof, run.readLog());

    assertThat(outcome.kind()).isEqualTo(Kind.UNKNOWN);
    assertThat(outcome.result().reason()).contains("has lost an append, but no proof shows it");
    assertThat(CheckOutcome.summarizeDurability(run.readLog()).orElseThrow().sweepFailure())
        .contains("confirmed a lost append on key", "even one without that key")
        .doesNotContain("no proof");
  }

  @Test
  void nodeThatHangsInARestartAfterItsSweepFailsIfTheDatabaseIsLeftRunning() {
    fleet.addMachines("shared-", 3, Role.NODE);
    ObjectNode configuration =
        Json.MAPPER.valueToTree(
            SimulatedRun.createConfiguration(1, 30, 2, ScheduleOptions.NONE, 2));
    configuration.withObjectProperty("database").put("leaveRunning", true);
    run =
        new SimulatedRun(
            fleet,
            Json.MAPPER.convertValue(configuration, TestConfiguration.class),
            DatabaseDefect.HANGS_AFTER_RESTART);
    injector = new FailureInjector(run);
    run.databases.getFirst().lagMillis = 20_000;
    runWhen(
        () -> run.observer.hasFinishedSweep(1),
        () -> failNodeMachine("c2n3", FailureKind.CRASH, 1_000));

    awaitOutcome(Kind.UNHEALTHY);
  }
}
