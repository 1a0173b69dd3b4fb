package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.schedule.ScheduleOptions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A simulated run whose successor inherits the intent of a random fault that has already ended. */
class InheritedIntentScenarioTest {
  @Test
  void faultThatIsDueAtTheTakeoverAwaitsTheHealOfAnInheritedIntent() {
    Simulator simulator = new Simulator(1);
    try (SimulatedFleet fleet =
        new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, true)) {
      ScheduleOptions faults =
          new ScheduleOptions(
              ScheduleOptions.DEFAULT.randomFaults(),
              Duration.ofSeconds(5),
              Duration.ofSeconds(8),
              List.of());
      SimulatedRun run =
          new SimulatedRun(
              fleet, SimulatedRun.createConfiguration(1, 50, 1, faults), DatabaseDefect.NONE);
      new FailureInjector(run)
          .scheduleMachineFailure(
              (int) run.configuration.generateSchedule().getFirst().startMillis() - 300,
              "coordinator-1",
              FailureKind.CRASH,
              FailureInjector.PERMANENT);

      run.awaitEnd();

      assertThat(run.readLog().getFaults().subList(0, 2))
          .as(() -> run.configuration.generateSchedule() + simulator.formatTrace())
          .extracting(FaultRecord::id, FaultRecord::effective)
          .containsExactly(tuple(1, false), tuple(2, true));
    }
  }
}
