package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A partition isolates the standby's machine, which also has an agent, during the workload. */
class CutOffStandbyScenarioTest {
  /** The standby's request for an epoch times out about 62.5 s after the partition begins. */
  static IntStream listPartitionMillis() {
    return IntStream.iterate(60_000, millis -> millis <= 66_000, millis -> millis + 250);
  }

  @ParameterizedTest
  @MethodSource("listPartitionMillis")
  void runPassesWhenThePartitionEndsNearTheEpochTimeout(int partitionMillis) {
    Simulator simulator = new Simulator(1);
    try (SimulatedFleet fleet = new SimulatedFleet(simulator, SimulatedFleet.Layout.SHARED, true)) {
      SimulatedRun run =
          new SimulatedRun(
              fleet,
              SimulatedRun.createConfiguration(1, 90, 2, ScheduleOptions.NONE, 1),
              DatabaseDefect.NONE);
      FailureInjector injector = new FailureInjector(run);
      run.scheduleInPhase(
          RunPhase.RUNNING,
          2_000,
          () ->
              injector.injectMachineFailure(
                  fleet.getMachine("machine-2"), FailureKind.PARTITION, partitionMillis));

      run.awaitEnd();

      assertThat(run.findOutcome().orElseThrow().kind())
          .as(simulator::formatTrace)
          .isEqualTo(RunOutcome.Kind.VALID);
    }
  }
}
