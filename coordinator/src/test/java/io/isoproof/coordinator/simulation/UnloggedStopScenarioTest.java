package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A coordinator without a recorder majority stops the workers, and its successor does not know. */
class UnloggedStopScenarioTest {
  @Test
  void workerWhoseAgentHangsAtTheStartIsNotRestarted() {
    Simulator simulator = new Simulator(1);
    try (SimulatedFleet fleet =
        new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false)) {
      SimulatedRun run =
          new SimulatedRun(
              fleet,
              SimulatedRun.createConfiguration(1, 60, 2, ScheduleOptions.NONE),
              DatabaseDefect.NONE);
      for (String name : List.of("worker-1", "worker-2")) {
        SimulatedMachine machine = fleet.getMachine(name);
        run.scheduleInPhase(RunPhase.RUNNING, 0, () -> machine.getAgent().hung = true);
        run.scheduleInPhase(RunPhase.RUNNING, 13_000, () -> machine.getAgent().hung = false);
      }

      run.awaitEnd();

      assertThat(run.readLog().getWorkerAssignments()).as(simulator::formatTrace).hasSize(2);
    }
  }

  @Test
  void successorResumesTheWorkloadOfStoppedWorkers() {
    Simulator simulator = new Simulator(1);
    try (SimulatedFleet fleet =
        new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, true)) {
      SimulatedMachine coordinator = fleet.getMachine("coordinator-1");
      SimulatedRun run =
          new SimulatedRun(
              fleet,
              SimulatedRun.createConfiguration(1, 200, 2, ScheduleOptions.NONE),
              DatabaseDefect.NONE);
      run.scheduleInPhase(
          RunPhase.RUNNING,
          2_000,
          () ->
              List.of("recorder-1", "recorder-2", "recorder-3")
                  .forEach(name -> fleet.getMachine(name).unreachableMachine = coordinator));
      run.scheduleInPhase(RunPhase.RUNNING, 3_000, run::requestStop);
      run.scheduleInPhase(RunPhase.RUNNING, 6_000, coordinator::cutPower);

      run.awaitEnd();

      long startMillis = run.getStartMillis(RunPhase.RUNNING);
      assertThat(
              run.observer
                  .getSamples(run.database)
                  .load()
                  .containsAll(startMillis + 40_000, startMillis + 195_000))
          .as(simulator::formatTrace)
          .isTrue();
      assertThat(run.findOutcome().orElseThrow().kind())
          .as(simulator::formatTrace)
          .isEqualTo(RunOutcome.Kind.VALID);
      assertThat(run.readLog().getWorkerAssignments()).as("one restart each").hasSize(4);
    }
  }
}
