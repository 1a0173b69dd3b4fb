package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The machine of a fault's target fails in its {@code timeouts.recovery}, from 7 s to 67 s. */
class RebootInRecoveryScenarioTest extends SweepScenario {
  @ParameterizedTest
  @CsvSource({
    "NONE, 50000, 47000, 1000, VALID",
    "NONE, 150000, 47000, 1000, STUCK_FAULT",
    "HANGS_AFTER_RESTART, 0, 47000, 1000, STUCK_FAULT",
    // The timeout expires while the machine is down, and before it is declared lost.
    "NONE, 55000, 60000, 9000, VALID",
    "NONE, 58000, 65000, 3000, VALID",
    "NONE, 55000, 60000, " + PERMANENT + ", VALID",
    "HANGS_AFTER_RESTART, 0, 65000, 3000, STUCK_FAULT"
  })
  void rebootRestartsTheRecoveryTimeout(
      DatabaseDefect defect,
      int recoveryMillis,
      int failureMillis,
      int downtimeMillis,
      Kind expectedKind) {
    FaultSpecification crash =
        new FaultSpecification(FaultTypes.CRASH, TargetRole.DATABASE, TargetSelector.NAMED)
            .withTargets(TargetSelector.NAMED, List.of("n3"));
    startRun(
        new ScheduleOptions(
            List.of(),
            Duration.ZERO,
            Duration.ZERO,
            List.of(new ScheduledFault(5_000, 2_000, crash))),
        defect);
    run.database.recoveryMillis = recoveryMillis;
    run.scheduleInPhase(
        RunPhase.RUNNING,
        failureMillis,
        () -> failNodeMachine("n3", FailureKind.CRASH, downtimeMillis));

    awaitOutcome(expectedKind);

    assertThat(injector.failures).hasSize(1);
  }
}
