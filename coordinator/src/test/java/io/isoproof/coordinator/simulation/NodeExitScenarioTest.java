package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.HealthCheck;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** The rules of {@code node-exits}. A fault crashes n3 from 5 s to 7 s, and it recovers for 5 s. */
class NodeExitScenarioTest extends SweepScenario {
  private static final List<String> TARGETS = List.of(SimulatedDatabase.DEFECTIVE_NODE_NAME);

  /** The state in which the restarted node exits. */
  enum ExitState {
    RECOVERING,
    BEFORE_FIRST_TRANSACTION,
    AFTER_FIRST_READINESS_CHECK,
    READY
  }

  /** What else happens around the exit. */
  enum Disturbance {
    NONE,
    CLIENTS_PARTITION,
    COORDINATOR_CRASH,
    AGENT_CRASH,
    AGENT_PARTITION,
    WORKER_CRASH
  }

  @CartesianTest
  void unrequestedExitFailsUnlessItIsDeclared(
      @CartesianTest.Enum ExitState state,
      @CartesianTest.Enum Disturbance disturbance,
      @CartesianTest.Values(ints = {0, 2, SimulatedDatabase.NORMAL_EXIT_CODE}) int exitCode) {
    startCrash(disturbance == Disturbance.CLIENTS_PARTITION);
    Predicate<SimulatedNode> isDue =
        switch (state) {
          case RECOVERING -> SimulatedNode::isRunning;
          case BEFORE_FIRST_TRANSACTION -> SimulatedNode::isServing;
          case AFTER_FIRST_READINESS_CHECK -> SimulatedNode::hasPassedCheck;
          case READY -> SimulatedNode::isKnownReady;
        };
    run.scheduleInPhase(
        RunPhase.RUNNING,
        9_000,
        () -> {
          SimulatedNode node = run.database.getNode(2);
          runWhen(
              () -> isDue.test(node),
              () -> {
                injectDisturbance(disturbance, node.machine.getAgent());
                node.exitWithoutRequest(exitCode);
              });
        });

    awaitOutcome(exitCode == SimulatedDatabase.NORMAL_EXIT_CODE ? Kind.VALID : Kind.UNHEALTHY);
    assertThat(run.readLog().getProcessExits())
        .filteredOn(exit -> exit.toString().contains("n3"))
        .singleElement()
        .asString()
        .contains("exited with code " + exitCode);
  }

  private void injectDisturbance(Disturbance disturbance, SimulatedAgent agent) {
    switch (disturbance) {
      case NONE, CLIENTS_PARTITION -> {}
      case COORDINATOR_CRASH -> crashCoordinator();
      case AGENT_CRASH -> agent.killProcess();
      case AGENT_PARTITION -> {
        agent.isolated = true;
        simulator.scheduleAction(5_000, () -> agent.isolated = false);
      }
      case WORKER_CRASH -> injector.injectFailure(Victim.WORKER, FailureKind.CRASH, 0);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, UNHEALTHY", SimulatedDatabase.NORMAL_EXIT_CODE + ", VALID"})
  void exitInTheFirstStartIsJudgedLikeAnyOther(int exitCode, Kind expectedKind) {
    startRun(DatabaseDefect.NONE);
    runWhen(
        () -> run.database.getNode(2) != null,
        () -> run.database.getNode(2).exitWithoutRequest(exitCode));

    awaitOutcome(expectedKind);
  }

  @Test
  void failureQuotesTheCodeAndTheOutputOnOneLineAndNamesTheDeclaration() {
    startCrash(false);
    run.restartExit = RestartExit.UNDECLARED_IN_RECOVERY;
    run.scheduleInPhase(
        RunPhase.RUNNING,
        9_000,
        () -> run.database.getNode(2).output = "replaying the log\r\n\n  no donor is available");

    awaitOutcome(Kind.UNHEALTHY);
    assertThat(getNodeExitCheck().detail())
        .startsWith(
            "n3 was starting and exited with code 1; logs/n3.log ends with: replaying the log"
                + " | no donor is available. ")
        .contains("normal-exit-codes", "normal-exit-pattern", "isNormalExit");
  }

  @ParameterizedTest
  @CsvSource({"1, VALID", "134, VALID", "135, UNHEALTHY", "139, UNHEALTHY"})
  void declaredOutputDoesNotCoverAProgramError(int exitCode, Kind expectedKind) {
    startRun(DatabaseDefect.NONE);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        9_000,
        () -> {
          run.database.getNode(2).output = SimulatedDatabaseAccess.NORMAL_EXIT_OUTPUT;
          run.database.getNode(2).exitWithoutRequest(exitCode);
        });

    awaitOutcome(expectedKind);
    assertThat(getNodeExitCheck().detail()).doesNotContain("normal-exit-codes");
  }

  @ParameterizedTest
  @EnumSource(names = {"PANICS_IN_SHUTDOWN", "HANGS_IN_SHUTDOWN"})
  void stopFailsWithAnErrorCodeOrAtItsTimeout(DatabaseDefect defect) {
    startRun(defect);

    awaitOutcome(Kind.UNHEALTHY);
    assertThat(getNodeExitCheck().detail())
        .containsAnyOf("was asked to stop and exited with code 2", "did not stop within 20.0 s");
  }

  @Test
  void declaredExitFailsIfTheNodeEndsTheRunWithThreeFailedStarts() {
    startRun(DatabaseDefect.EXITS_AFTER_RESTART);
    run.restartExit = RestartExit.DECLARED_IN_RECOVERY;
    run.scheduleInPhase(
        RunPhase.RUNNING, 5_000, () -> failNodeMachine("n3", FailureKind.CRASH, 1_000));

    awaitOutcome(Kind.UNHEALTHY);
    assertThat(getNodeExitCheck().detail())
        .startsWith("n3 never became ready again")
        .doesNotContain("normal-exit-codes");
  }

  /** The node's machine reboots, and its first recovery ends in a declared exit. */
  @ParameterizedTest
  @CsvSource({"20000, VALID", "40000, UNHEALTHY"})
  void recoveryTimeoutCoversAllStarts(int recoveryMillis, Kind expectedKind) {
    startRun(DatabaseDefect.NONE);
    run.restartExit = RestartExit.DECLARED_IN_RECOVERY;
    run.database.recoveryMillis = recoveryMillis;
    run.scheduleInPhase(
        RunPhase.RUNNING, 22_000, () -> failNodeMachine("n3", FailureKind.CRASH, 1_000));

    awaitOutcome(expectedKind);
    assertThat(run.database.unrequestedExits).hasSize(1);
    assertThat(getNodeExitCheck().status()).isEqualTo(HealthCheck.Status.PASSED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void wrapperIsRefusedBeforeTheWorkloadWithTheFix(int clusterCount) {
    fleet.getMachine("node-3").startsWrappers = true;
    startRun(Collections.nCopies(clusterCount, DatabaseDefect.NONE).toArray(DatabaseDefect[]::new));

    run.awaitEnd();

    RunOutcome outcome = run.findOutcome().orElseThrow();
    assertThat(outcome.kind()).as(simulator::formatTrace).isEqualTo(Kind.BAD_INPUT);
    assertThat(outcome.summary()).matches("(c.)?n.: " + SimulatedProcessControl.WRAPPER_VIOLATION);
    assertThat(run.hasWorkloadStarted()).isFalse();
    assertThat(simulator.formatTrace()).doesNotContain("unplanned interruption");
    assertThat(simulator.getNowMillis())
        .isLessThan(run.configuration.timeouts().startup().toMillis());
  }

  @Test
  void wrapperThatAppearsInARestartLeavesTheCheckUnfinished() {
    startCrash(false);
    run.scheduleInPhase(
        RunPhase.RUNNING, 0, () -> run.database.getNode(2).machine.startsWrappers = true);

    awaitOutcome(Kind.UNKNOWN);
    assertThat(getNodeExitCheck().status()).isEqualTo(HealthCheck.Status.NOT_CHECKED);
    assertThat(getNodeExitCheck().detail()).contains(SimulatedProcessControl.WRAPPER_VIOLATION);
  }

  @Test
  void killedMonitorLeavesTheCheckUnfinishedAndItsNodeIsRestarted() {
    startRun(DatabaseDefect.NONE);
    run.scheduleInPhase(
        RunPhase.RUNNING, 9_000, () -> injector.killMonitor(run.database.getNode(2)));

    assertStatuses(awaitOutcome(Kind.UNKNOWN), Status.PASSED, Status.PASSED, Status.PASSED);
    assertThat(getNodeExitCheck().status()).isEqualTo(HealthCheck.Status.NOT_CHECKED);
    assertThat(getNodeExitCheck().detail()).startsWith("n3 lost its monitor");
  }

  @ParameterizedTest
  @CsvSource({
    "NONE, VALID, n3 has no exit code",
    "PANICS_IN_SHUTDOWN, VALID, n3 has no exit code",
    "HANGS_IN_SHUTDOWN, UNHEALTHY, did not stop",
    "NODE_EXIT, UNHEALTHY, n3 exited."
  })
  void nodeWithoutAnExitCodeIsJudgedOnItsExitsAndStopTimes(
      DatabaseDefect defect, Kind expectedKind, String expectedDetail) {
    fleet.machines.forEach(machine -> machine.hidesExitCodes = true);
    startRun(defect);

    awaitOutcome(expectedKind);
    assertThat(getNodeExitCheck().detail()).contains(expectedDetail);
  }

  private HealthCheck getNodeExitCheck() {
    return run.checkStoredHistory().run().health().stream()
        .filter(check -> check.name().equals("node-exits"))
        .findFirst()
        .orElseThrow();
  }

  private void startCrash(boolean hasClientsPartition) {
    List<ScheduledFault> faults = new ArrayList<>();
    faults.add(
        new ScheduledFault(
            5_000,
            2_000,
            new FaultSpecification(FaultTypes.CRASH, TargetRole.DATABASE, TargetSelector.ONE)
                .withTargets(TargetSelector.NAMED, TARGETS)));
    if (hasClientsPartition) {
      faults.add(
          new ScheduledFault(
              6_000,
              10_000,
              new FaultSpecification(
                      FaultTypes.PARTITION, TargetRole.DATABASE, TargetSelector.NAMED)
                  .withTargets(TargetSelector.NAMED, TARGETS)
                  .withParameters(Map.of("shape", "clients"))));
    }
    startRun(
        new ScheduleOptions(List.of(), Duration.ZERO, Duration.ZERO, faults), DatabaseDefect.NONE);
    run.database.recoveryMillis = 5_000;
  }
}
