package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The coordinator cannot reach a worker machine, whose process can still record. */
class OrphanedWorkerScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
  private final SimulatedRun run =
      new SimulatedRun(
          fleet,
          SimulatedRun.createConfiguration(1, 90, 2, ScheduleOptions.NONE),
          DatabaseDefect.NONE);

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void replacedProcessDoesNotRunBesideItsReplacement() {
    cutRouteToSecondWorker();

    assertOnlyFirstMachineRunsWorkers();
  }

  @Test
  void successorEndsAProcessThatItsPredecessorHasReplaced() {
    cutRouteToSecondWorker();
    run.scheduleInPhase(RunPhase.RUNNING, 2_000, this::crashCoordinatorAfterMove);

    assertOnlyFirstMachineRunsWorkers();
  }

  @Test
  void replacementDoesNotMakeUpForItsOwnStartUp() {
    cutRouteToSecondWorker();
    run.scheduleInPhase(
        RunPhase.RUNNING, 2_000, () -> fleet.getMachine("worker-1").workerStartupMillis = 5_000);

    assertOnlyFirstMachineRunsWorkers();

    assertThat(run.lastStartLagMillis).isLessThan(1_000);
  }

  /** The reply that reopens the run shows the exit before the old process's statuses arrive. */
  @Test
  void delayedStatusesOfAnExitedProcessDoNotCountForItsReplacement() {
    SimulatedMachine machine = fleet.getMachine("worker-2");
    run.scheduleInPhase(
        RunPhase.RUNNING,
        40_000,
        () -> {
          new FailureInjector(run).injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0);
          machine.reportDelayMillis = 1_200;
        });
    run.scheduleInPhase(
        RunPhase.RUNNING,
        41_200,
        () ->
            fleet.listProcesses(SimulatedWorker.class).stream()
                .filter(worker -> worker.machine.equals(machine))
                .forEach(SimulatedProcess::killProcess));

    run.awaitEnd();

    assertThat(run.readLog().getWorkerAssignments()).as(simulator::formatTrace).hasSize(3);
    assertThat(run.lastStartLagMillis).as(simulator::formatTrace).isLessThan(10_000);
  }

  private void cutRouteToSecondWorker() {
    run.scheduleInPhase(
        RunPhase.RUNNING,
        2_000,
        () -> fleet.getMachine("worker-2").unreachableMachine = fleet.getMachine("coordinator-1"));
  }

  private void crashCoordinatorAfterMove() {
    if (fleet.listProcesses(SimulatedWorker.class).size() > 2) {
      new FailureInjector(run).injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0);
    } else {
      simulator.scheduleAction(10, this::crashCoordinatorAfterMove);
    }
  }

  private void assertOnlyFirstMachineRunsWorkers() {
    List<String> machineNames = new ArrayList<>();
    run.scheduleInPhase(
        RunPhase.RUNNING,
        60_000,
        () ->
            fleet.listProcesses(SimulatedWorker.class).stream()
                .filter(worker -> worker.isAlive() && worker.isRunningWorkload())
                .forEach(worker -> machineNames.add(worker.machine.name)));

    run.awaitEnd();

    assertThat(machineNames).as(simulator::formatTrace).containsExactly("worker-1", "worker-1");
    assertThat(run.findOutcome().orElseThrow().kind()).isEqualTo(RunOutcome.Kind.VALID);
  }
}
