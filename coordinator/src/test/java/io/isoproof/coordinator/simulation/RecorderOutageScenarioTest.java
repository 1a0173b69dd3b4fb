package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.run.schedule.ScheduleOptions;
import java.time.Duration;
import java.util.List;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.params.IntRangeSource;

/** Two of three recorders are down together, so that the intents of random faults must wait. */
class RecorderOutageScenarioTest extends SweepScenario {
  @CartesianTest
  void clusterThatRecoversAtOnceSkipsNoFault(
      @CartesianTest.Enum(names = {"CRASH", "HANG"}) FailureKind kind,
      @IntRangeSource(from = 0, to = 12_000, step = 1_700) int startMillis,
      @CartesianTest.Values(ints = {1_500, 5_000}) int durationMillis) {
    startRun(
        new ScheduleOptions(
            ScheduleOptions.DEFAULT.randomFaults(),
            Duration.ofSeconds(3),
            Duration.ofMillis(1_500),
            List.of()),
        DatabaseDefect.NONE);
    injector.scheduleMachineFailure(startMillis, "recorder-1", kind, durationMillis);
    injector.scheduleMachineFailure(startMillis + 500, "recorder-2", kind, durationMillis);

    run.awaitEnd();

    assertThat(injector.failures).hasSize(2);
    assertThat(run.readLog().getSkippedFaults()).as(simulator::formatTrace).isEmpty();
  }
}
