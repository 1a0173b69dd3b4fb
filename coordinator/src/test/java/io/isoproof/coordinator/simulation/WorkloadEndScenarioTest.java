package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.schedule.ScheduleOptions;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A worker process that commits nothing is moved shortly before the workload's end. */
class WorkloadEndScenarioTest {
  /** The move comes about 7 s after the defect, and the workload ends at 18 s. */
  @Test
  void probeWaitsForBothIncarnationsOfAMovedWorker() {
    assertThat(IntStream.iterate(9_400, millis -> millis < 10_400, millis -> millis + 10))
        .filteredOn(WorkloadEndScenarioTest::runsWorkloadAfterProbe)
        .isEmpty();
  }

  private static boolean runsWorkloadAfterProbe(int defectDelayMillis) {
    Simulator simulator = new Simulator(defectDelayMillis);
    try (SimulatedFleet fleet =
        new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false)) {
      SimulatedRun run =
          new SimulatedRun(
              fleet,
              SimulatedRun.createConfiguration(1, 18, 1, ScheduleOptions.NONE),
              DatabaseDefect.COMMITS_ONLY_AT_FIRST);
      run.database.defectDelayMillis = defectDelayMillis;

      run.awaitEnd();

      long probeMillis = run.database.reads.firstCommitMillis;
      assertThat(probeMillis).isPositive();
      return run.observer
          .getSamples(run.database)
          .load()
          .containsAny(probeMillis + SimulatedFleet.TICK_MILLIS, simulator.getNowMillis());
    }
  }
}
