package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Failures of the harness keep a node from answering the sweep. */
class SilentNodeScenarioTest extends SweepScenario {
  /** Stops the node as SIGTERM to its agent does, on a machine that still answers. */
  private void stopNodeWithAgent(int nodeIndex, int durationMillis) {
    SimulatedMachine machine = run.database.getNode(nodeIndex).machine;
    injector.injectMachineFailure(machine, FailureKind.BROKEN_ROUTE, durationMillis);
    injector.injectMachineFailure(machine, FailureKind.CRASH, 200);
  }

  /** Loses {@code n1} and stops {@code n2} before the first read of the sweep. */
  private void startRunThatLosesItsQuorum(int stopMillis) {
    startRun(DatabaseDefect.NONE);
    run.database.pinsReads = false;
    runWhen(
        () -> run.database.reads.firstCommitMillis >= 0,
        () -> {
          failNodeMachine("n1", FailureKind.CRASH, PERMANENT);
          stopNodeWithAgent(1, stopMillis);
        });
  }

  @Test
  void nodeWhosePeersAreLostOrStoppedDoesNotFailConvergence() {
    startRunThatLosesItsQuorum(PERMANENT);

    assertStatuses(
        awaitOutcome(Kind.UNKNOWN), Status.EXEMPT, Status.NOT_CHECKED, Status.NOT_CHECKED);
  }

  @Test
  void timeWithoutAQuorumDoesNotCountTowardTheTimeout() {
    startRunThatLosesItsQuorum(45_000);
    run.database.recoveryMillis = 30_000;

    awaitOutcome(Kind.VALID);
  }

  @Test
  void nodeThatStaysSilentAfterItsQuorumHasReturnedFailsConvergence() {
    startRunThatLosesItsQuorum(45_000);
    run.database.failsRead = (nodeIndex, _) -> nodeIndex == 2;

    assertThat(awaitOutcome(Kind.UNHEALTHY).nodes().getLast().status()).isEqualTo(Status.FAILED);
  }

  @Test
  void timeoutThatARestartHasResetStaysResetOnceTheNodeIsReady() {
    startRun(DatabaseDefect.NONE);
    run.database.recoveryMillis = 35_000;
    runWhen(
        () -> run.database.reads.firstCommitMillis >= 0,
        () -> {
          stopNodeWithAgent(2, 30_000);
          long answerMillis = simulator.getNowMillis() + 80_000;
          run.database.failsRead =
              (nodeIndex, _) -> nodeIndex == 2 && simulator.getNowMillis() < answerMillis;
        });

    assertStatuses(awaitOutcome(Kind.VALID), Status.PASSED, Status.PASSED, Status.PASSED);
  }

  @Test
  void timeWithoutAnAgentToRestartAnExitedNodeDoesNotCountTowardTheTimeout() {
    startRun(DatabaseDefect.NONE);
    run.database.recoveryMillis = 30_000;
    injector.scheduleMachineFailure(25_000, "node-3", FailureKind.BROKEN_ROUTE, 50_000);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        28_000,
        () -> run.database.getNode(2).exitProcess(SimulatedDatabase.NORMAL_EXIT_CODE));

    assertStatuses(awaitOutcome(Kind.VALID), Status.PASSED, Status.PASSED, Status.PASSED);
  }

  @ParameterizedTest
  @CsvSource({"80000, VALID", "120000, UNHEALTHY"})
  void laggingNodeHasTheTimeoutFromItsRestartOn(int lagMillis, Kind expectedKind) {
    startRun(DatabaseDefect.NONE);
    run.database.lagMillis = lagMillis;
    run.database.recoveryMillis = 10_000;
    runWhenLagIsLogged(() -> stopNodeWithAgent(2, 40_000));

    awaitOutcome(expectedKind);
  }

  @Test
  void onlyWorkerProcessReturnsToAMachineThatCouldNotStartIt() {
    startRun(DatabaseDefect.NONE);
    run.database.cutOffMachine = fleet.getMachine("worker-2");
    injector.scheduleMachineFailure(5_000, "worker-1", FailureKind.REFUSAL, 10_000);

    assertStatuses(awaitOutcome(Kind.VALID), Status.PASSED, Status.PASSED, Status.PASSED);
  }

  @Test
  void slowNodePassesAlthoughTheOtherWorkerMachineNeverStartsAProcess() {
    startRun(DatabaseDefect.NONE);
    injector.scheduleMachineFailure(5_000, "worker-1", FailureKind.REFUSAL, PERMANENT);
    run.scheduleInPhase(RunPhase.RUNNING, 29_000, () -> run.database.getNode(2).hung = true);
    run.scheduleInPhase(RunPhase.SWEEPING, 55_000, () -> run.database.getNode(2).hung = false);

    assertStatuses(awaitOutcome(Kind.VALID), Status.PASSED, Status.PASSED, Status.PASSED);
  }

  @Test
  void ownAgentChecksTheReadinessOfANodeThatTheOnlyOtherAgentCannotReach() {
    try (SimulatedFleet sharedFleet =
        new SimulatedFleet(new Simulator(1), SimulatedFleet.Layout.SHARED, false)) {
      run =
          new SimulatedRun(
              sharedFleet,
              SimulatedRun.createConfiguration(1, 30, 1, ScheduleOptions.NONE),
              DatabaseDefect.NONE);
      run.database.pinsReads = false;
      run.scheduleInPhase(
          RunPhase.RUNNING,
          10_000,
          () -> {
            run.database.cutOffMachine = sharedFleet.coordinatorMachines.getFirst();
            List<SimulatedMachine> remainingMachines =
                List.of(run.database.cutOffMachine, run.database.getNode(2).machine);
            sharedFleet.machines.stream()
                .filter(machine -> !remainingMachines.contains(machine))
                .forEach(machine -> machine.getAgent().hung = true);
          });

      run.awaitEnd();

      assertThat(run.readLog().listSweeps().getLast().nodes().getLast().detail())
          .as(run.simulator::formatTrace)
          .isEqualTo("cannot be read: the plugin routes its reads to another node");
    }
  }
}
