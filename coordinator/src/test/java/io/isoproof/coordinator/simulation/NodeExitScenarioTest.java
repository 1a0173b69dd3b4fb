package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.HealthCheck;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.FaultKind;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.PartitionShape;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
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
            new FaultSpecification(FaultKind.CRASH, TargetRole.DATABASE, TargetSelector.ONE)
                .withTargets(TargetSelector.NAMED, TARGETS)));
    if (hasClientsPartition) {
      faults.add(
          new ScheduledFault(
              6_000,
              10_000,
              new FaultSpecification(
                  FaultKind.PARTITION,
                  TargetRole.DATABASE,
                  TargetSelector.NAMED,
                  TARGETS,
                  PartitionShape.CLIENTS,
                  0,
                  0,
                  0)));
    }
    startRun(
        new ScheduleOptions(List.of(), Duration.ZERO, Duration.ZERO, faults), DatabaseDefect.NONE);
    run.database.recoveryMillis = 5_000;
  }
}
