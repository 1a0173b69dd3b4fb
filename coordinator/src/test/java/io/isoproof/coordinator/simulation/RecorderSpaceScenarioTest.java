package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ScheduleOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Recorders with unequal disk space in a simulated fleet run of 120 s. */
class RecorderSpaceScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
  private final SimulatedRun run =
      new SimulatedRun(
          fleet,
          SimulatedRun.createConfiguration(1, 120, 2, ScheduleOptions.NONE, 1),
          DatabaseDefect.NONE);

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void workloadEndsForTheSweepWhenOneDiskIsFullAndAnotherRunsLow() {
    run.scheduleInPhase(
        RunPhase.RUNNING, 2_000, () -> fleet.getMachine("recorder-1").diskFull = true);
    run.scheduleInPhase(
        RunPhase.RUNNING, 3_000, () -> fleet.getMachine("recorder-2").lowSpace = true);

    run.awaitEnd();

    RunLog log = run.readLog();
    assertThat(log.getPhases())
        .as(simulator::formatTrace)
        .anyMatch(phase -> "the recorders are out of disk space".equals(phase.reason()));
    assertThat(log.listSweeps()).singleElement().matches(sweep -> sweep.failure() == null);
  }

  @Test
  void restartBesideOneFullDiskOnlyDelaysTheWorkers() {
    run.scheduleInPhase(
        RunPhase.RUNNING, 2_000, () -> fleet.getMachine("recorder-1").diskFull = true);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        40_000,
        () ->
            new FailureInjector(run)
                .injectMachineFailure(
                    fleet.getMachine("recorder-2"), FailureInjector.FailureKind.CRASH, 3_000));

    run.awaitEnd();

    assertThat(run.readLog().getPhases())
        .as(simulator::formatTrace)
        .allMatch(phase -> phase.reason() == null);
    assertThat(run.outcomes.getLast().kind()).isEqualTo(RunOutcome.Kind.VALID);
  }
}
