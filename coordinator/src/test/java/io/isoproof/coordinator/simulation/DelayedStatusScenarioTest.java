package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.RunPhase;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A partition that is shorter than the interval between reports delays a worker's first status. */
class DelayedStatusScenarioTest {
  private static final int PARTITION_MILLIS = 1_000;

  /** The seed decides how long before the partition the agent has last reported. */
  @Test
  void shortPartitionDoesNotShiftTheOriginOfARestartedWorker() {
    assertThat(LongStream.range(0, 20).map(DelayedStatusScenarioTest::measureOriginErrorMillis))
        .allMatch(errorMillis -> errorMillis < 600);
  }

  private static long measureOriginErrorMillis(long seed) {
    try (SimulatedFleet fleet =
        new SimulatedFleet(new Simulator(seed), SimulatedFleet.Layout.DEDICATED, false)) {
      SimulatedRun run =
          new SimulatedRun(
              fleet,
              SimulatedRun.createConfiguration(1, 10, 1, ScheduleOptions.NONE),
              DatabaseDefect.NONE);
      run.scheduleInPhase(
          RunPhase.RUNNING,
          2_000,
          () -> {
            fleet.listProcesses(SimulatedWorker.class).forEach(SimulatedProcess::killProcess);
            isolateCoordinatorAtWorkerStart(fleet);
          });
      run.awaitEnd();
      return run.clockPauseMillis;
    }
  }

  private static void isolateCoordinatorAtWorkerStart(SimulatedFleet fleet) {
    if (fleet.listProcesses(SimulatedWorker.class).stream().anyMatch(SimulatedProcess::isRunning)) {
      SimulatedMachine machine = fleet.getMachine("coordinator-1");
      machine.isolated = true;
      fleet.simulator.scheduleAction(PARTITION_MILLIS, () -> machine.isolated = false);
    } else {
      fleet.simulator.scheduleAction(1, () -> isolateCoordinatorAtWorkerStart(fleet));
    }
  }
}
