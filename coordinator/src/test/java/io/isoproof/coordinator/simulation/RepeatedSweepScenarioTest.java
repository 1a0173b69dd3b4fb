package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A lost machine returns after the sweeps of all clusters have ended. */
class RepeatedSweepScenarioTest extends SweepScenario {
  @Test
  void repeatedSweepDoesNotAwaitTheHealOfAnotherCluster() {
    FaultSpecification crash =
        new FaultSpecification(FaultTypes.CRASH, TargetRole.DATABASE, TargetSelector.NAMED)
            .withTargets(TargetSelector.NAMED, List.of("n3"));
    startRun(
        new ScheduleOptions(
            List.of(),
            Duration.ZERO,
            Duration.ZERO,
            List.of(new ScheduledFault(20_000, 4_000, crash))),
        DatabaseDefect.HANGS_AFTER_RESTART,
        DatabaseDefect.NONE);
    run.database.lagMillis = 16_000;
    // The sweep of c1 fails for good. The heal of c1n3 then resumes, and waits for
    // timeouts.recovery.
    run.scheduleInPhase(
        RunPhase.RUNNING, 22_000, () -> failNodeMachine("c1n2", FailureKind.HANG, PERMANENT));
    run.scheduleInPhase(
        RunPhase.RUNNING, 22_000, () -> failNodeMachine("c1n3", FailureKind.HANG, 20_000));
    run.scheduleInPhase(
        RunPhase.RUNNING, 28_000, () -> failNodeMachine("c2n1", FailureKind.HANG, 26_000));

    ClusterSwept result = awaitOutcome(Kind.UNKNOWN);

    assertStatuses(result, Status.PASSED, Status.PASSED, Status.PASSED);
    assertThat(measureMillisToEnd(result)).as(simulator::formatTrace).isBetween(20_000L, 40_000L);
  }
}
