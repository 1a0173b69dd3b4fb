package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.run.log.FaultSkipped;
import io.isoproof.run.schedule.ScheduleOptions;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A simulated run whose first random fault is due while a rebooted node recovers. */
class RebootedNodeSkipScenarioTest {
  private static final int REBOOT_END_MILLIS = 3_000;

  private final SimulatedFleet fleet =
      new SimulatedFleet(new Simulator(1), SimulatedFleet.Layout.DEDICATED, false);

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void randomFaultIsSkippedWhileANodeRecoversFromAReboot() {
    SimulatedRun run = runWithReboot(60, 25_000);

    assertThat(run.readLog().getSkippedFaults()).extracting(FaultSkipped::faultId).contains(1);
  }

  @Test
  void rebootedNodeCausesNoSkipAfterTheRecoveryTimeout() {
    SimulatedRun run = runWithReboot(150, 140_000);

    long timeoutMillis = run.configuration.timeouts().recovery().toMillis();
    long earlierFaultCount =
        run.configuration.generateSchedule().stream()
            .filter(fault -> fault.startMillis() < REBOOT_END_MILLIS + timeoutMillis)
            .count();
    assertThat(run.readLog().getFaults().getFirst().id()).isEqualTo(earlierFaultCount + 1);
  }

  private SimulatedRun runWithReboot(int durationSeconds, int recoveryMillis) {
    ScheduleOptions faults =
        new ScheduleOptions(
            ScheduleOptions.DEFAULT.randomFaults(),
            Duration.ofSeconds(15),
            Duration.ofSeconds(3),
            List.of());
    SimulatedRun run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(1, durationSeconds, 1, faults),
            DatabaseDefect.NONE);
    run.database.recoveryMillis = recoveryMillis;
    new FailureInjector(run)
        .scheduleMachineFailure(REBOOT_END_MILLIS - 1_000, "node-3", FailureKind.CRASH, 1_000);
    run.awaitEnd();
    return run;
  }
}
