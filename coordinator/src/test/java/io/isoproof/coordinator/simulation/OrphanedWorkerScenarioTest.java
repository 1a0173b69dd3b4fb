package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The coordinator cannot reach a worker machine, whose process can still record. */
class OrphanedWorkerScenarioTest {
  @Test
  void replacedProcessDoesNotRunBesideItsReplacement() {
    Simulator simulator = new Simulator(1);
    try (SimulatedFleet fleet =
        new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false)) {
      SimulatedRun run =
          new SimulatedRun(
              fleet,
              SimulatedRun.createConfiguration(1, 90, 2, ScheduleOptions.NONE),
              DatabaseDefect.NONE);
      List<String> machineNames = new ArrayList<>();
      run.scheduleInPhase(
          RunPhase.RUNNING,
          2_000,
          () ->
              fleet.getMachine("worker-2").unreachableMachine = fleet.getMachine("coordinator-1"));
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
}
