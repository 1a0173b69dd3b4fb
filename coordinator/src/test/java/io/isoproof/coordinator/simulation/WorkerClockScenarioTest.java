package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A partition of the coordinator delays the first status of a restarted worker process. */
class WorkerClockScenarioTest {
  private static final int CRASH_MILLIS = 10_000;
  private static final int PARTITION_MILLIS = 4_000;

  @Test
  void restartedWorkerGetsTheStartTimeOfTheWorkload() {
    assertThat(
            IntStream.iterate(0, millis -> millis <= 2_000, millis -> millis + 100)
                .mapToObj(WorkerClockScenarioTest::measureOriginErrorMillis))
        .allMatch(errorMillis -> errorMillis < PARTITION_MILLIS / 2);
  }

  /** Runs a test whose partition begins {@code delayMillis} after the worker process's crash. */
  private static long measureOriginErrorMillis(int delayMillis) {
    Simulator simulator = new Simulator(1);
    try (SimulatedFleet fleet =
        new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false)) {
      SimulatedRun run =
          new SimulatedRun(
              fleet,
              SimulatedRun.createConfiguration(1, 20, 1, ScheduleOptions.NONE),
              DatabaseDefect.NONE);
      FailureInjector injector = new FailureInjector(run);
      run.scheduleInPhase(
          RunPhase.RUNNING,
          CRASH_MILLIS,
          () -> injector.injectFailure(Victim.WORKER, FailureKind.CRASH, 0));
      run.scheduleInPhase(
          RunPhase.RUNNING,
          CRASH_MILLIS + delayMillis,
          () ->
              injector.injectFailure(Victim.COORDINATOR, FailureKind.PARTITION, PARTITION_MILLIS));
      run.awaitEnd();
      return run.clockPauseMillis;
    }
  }
}
