package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.run.log.FaultSkipped;
import io.isoproof.run.schedule.ScheduleOptions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A simulated run whose first random fault is due while a rebooted node recovers. */
class RebootedNodeSkipScenarioTest {
  private final SimulatedFleet fleet =
      new SimulatedFleet(new Simulator(1), SimulatedFleet.Layout.DEDICATED, false);

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  @ExpectedToFail(
      value = "only a node whose state is up can cause a skip by not being ready",
      withExceptions = AssertionError.class)
  void randomFaultIsSkippedWhileANodeRecoversFromAReboot() {
    ScheduleOptions faults =
        new ScheduleOptions(
            ScheduleOptions.DEFAULT.randomFaults(),
            Duration.ofSeconds(15),
            Duration.ofSeconds(3),
            List.of());
    SimulatedRun run =
        new SimulatedRun(
            fleet, SimulatedRun.createConfiguration(1, 60, 1, faults), DatabaseDefect.NONE);
    run.database.recoveryMillis = 25_000;
    new FailureInjector(run).scheduleMachineFailure(2_000, "node-3", FailureKind.CRASH, 1_000);

    run.awaitEnd();

    assertThat(run.readLog().getSkippedFaults())
        .as(
            "%s %s",
            run.readLog().getNodeTimeline().listIntervals("n3"),
            run.configuration.generateSchedule())
        .extracting(FaultSkipped::faultId)
        .contains(1);
  }
}
