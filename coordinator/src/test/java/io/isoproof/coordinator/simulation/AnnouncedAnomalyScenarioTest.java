package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The coordinator, the checkers and all workers are lost after an anomaly has been proven. */
class AnnouncedAnomalyScenarioTest {
  @Test
  void successorDoesNotAwaitWorkersWhoseMachinesAreLost() {
    Simulator simulator = new Simulator(1);
    try (SimulatedFleet fleet =
        new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, true)) {
      SimulatedRun run =
          new SimulatedRun(
              fleet,
              SimulatedRun.createConfiguration(1, 60, 2, ScheduleOptions.NONE),
              DatabaseDefect.ANOMALY);
      run.scheduleInPhase(
          RunPhase.RUNNING,
          55_000,
          () ->
              List.of("coordinator-1", "worker-1", "worker-2")
                  .forEach(name -> fleet.getMachine(name).cutPower()));

      run.awaitEnd();

      assertThat(run.getStartMillis(RunPhase.HEALING) - run.getStartMillis(RunPhase.RUNNING))
          .isLessThan(120_000);
      assertThat(run.getStartMillis(RunPhase.SEALING) - run.getStartMillis(RunPhase.HEALING))
          .as(simulator::formatTrace)
          .isLessThan(15_000);
      assertThat(run.findOutcome().orElseThrow().kind()).isEqualTo(RunOutcome.Kind.INVALID);
    }
  }

  @Test
  void successorSealsAlthoughItCannotSweepAndItsCheckersAreBehind() {
    Simulator simulator = new Simulator(1);
    try (SimulatedFleet fleet =
        new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, true)) {
      SimulatedRun run =
          new SimulatedRun(
              fleet,
              SimulatedRun.createConfiguration(1, 60, 2, ScheduleOptions.NONE),
              DatabaseDefect.ANOMALY);
      run.scheduleInPhase(
          RunPhase.RUNNING,
          55_000,
          () -> {
            List.of("coordinator-1", "worker-1", "worker-2")
                .forEach(name -> fleet.getMachine(name).cutPower());
            fleet.listProcesses(SimulatedChecker.class).forEach(SimulatedProcess::killProcess);
            fleet.machines.forEach(machine -> machine.checkerCutOff = true);
          });
      // The coordinator would give up on checkers that have been cut off for a minute.
      run.scheduleInPhase(
          RunPhase.HEALING,
          40_000,
          () -> fleet.listProcesses(SimulatedChecker.class).forEach(SimulatedProcess::killProcess));
      run.scheduleInPhase(
          RunPhase.SEALING,
          0,
          () -> fleet.machines.forEach(machine -> machine.checkerCutOff = false));

      run.awaitEnd();

      assertThat(run.findOutcome().orElseThrow().kind())
          .as(simulator::formatTrace)
          .isEqualTo(RunOutcome.Kind.INVALID);
    }
  }
}
