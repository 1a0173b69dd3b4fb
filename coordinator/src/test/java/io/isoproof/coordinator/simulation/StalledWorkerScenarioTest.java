package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.RunPhase;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The only worker process moves, because the database commits nothing from 5 s to 45 s. */
class StalledWorkerScenarioTest {
  @Test
  void moveDoesNotShortenTheMeasuredOutage() {
    Simulator simulator = new Simulator(1);
    try (SimulatedFleet fleet =
        new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false)) {
      SimulatedRun run =
          new SimulatedRun(
              fleet,
              SimulatedRun.createConfiguration(1, 120, 1, ScheduleOptions.NONE),
              DatabaseDefect.NONE);
      List<SimulatedWorker> laterWorkers = new ArrayList<>();
      run.scheduleInPhase(
          RunPhase.RUNNING,
          5_000,
          () -> {
            fleet.machines.forEach(machine -> machine.workerStartupMillis = 8_000);
            run.database.refusesAppends = true;
          });
      run.scheduleInPhase(RunPhase.RUNNING, 45_000, () -> run.database.refusesAppends = false);
      run.scheduleInPhase(
          RunPhase.RUNNING,
          30_000,
          () -> laterWorkers.addAll(fleet.listProcesses(SimulatedWorker.class)));

      run.awaitEnd();

      assertThat(laterWorkers).extracting(worker -> worker.streamId).containsExactly(1);
      assertThat(run.checkStoredHistory().run().coverage().longestOutageMillis())
          .as(simulator::formatTrace)
          .isGreaterThan(37_000);
    }
  }
}
