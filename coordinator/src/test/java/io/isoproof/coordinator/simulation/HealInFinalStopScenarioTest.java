package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.config.HealthSection;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.ControlRecord;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The last node is unreadable by design, and restarts after a crash. A successor cannot reach its
 * agent, and so cannot confirm the heal, until the final stop.
 */
class HealInFinalStopScenarioTest extends SweepScenario {
  @Test
  void hungUnreadableNodeIsNotChecked() {
    startCrash(DatabaseDefect.HANGS_AFTER_RESTART, /* durability= */ true);

    assertStatuses(awaitOutcome(Kind.UNKNOWN), Status.PASSED, Status.PASSED, Status.NOT_CHECKED);
    assertThat(run.readLog().getStuckFaults()).isEmpty();
  }

  @Test
  void unreadableNodeIsExemptIfItRecoversAfterTheSweepAndBeforeTheFinalStop() {
    startCrash(DatabaseDefect.NONE, /* durability= */ true);
    run.database.recoveryMillis = 40_000;
    runWhen(() -> run.observer.hasFinishedSweep(0), injector::repairAll);

    assertStatuses(awaitOutcome(Kind.VALID), Status.PASSED, Status.PASSED, Status.EXEMPT);
  }

  @ParameterizedTest
  @CsvSource({"true, true, false", "false, true, false", "false, false, true"})
  void hungNodeDoesNotPassWhicheverChecksAreOff(
      boolean nodeExits, boolean convergence, boolean durability) {
    startCrash(
        DatabaseDefect.HANGS_AFTER_RESTART,
        durability,
        new HealthSection(nodeExits, convergence, null, List.of("ERROR")));

    run.awaitEnd();

    assertThat(run.findOutcome().orElseThrow().kind())
        .as(simulator::formatTrace)
        .isEqualTo(Kind.UNKNOWN);
    assertThat(run.findOutcome().orElseThrow().summary()).contains("n3 was not found ready");
  }

  private void startCrash(DatabaseDefect defect, boolean durability) {
    startCrash(defect, durability, HealthSection.DEFAULT);
  }

  private void startCrash(DatabaseDefect defect, boolean durability, HealthSection health) {
    FaultSpecification crash =
        new FaultSpecification(FaultTypes.CRASH, TargetRole.DATABASE, TargetSelector.NAMED)
            .withTargets(TargetSelector.NAMED, List.of("n3"));
    ScheduleOptions faults =
        new ScheduleOptions(
            List.of(),
            Duration.ZERO,
            Duration.ZERO,
            List.of(new ScheduledFault(25_000, 2_000, crash)));
    var options = new SimulatedRun.TestOptions(durability, true, false, health, null);
    run =
        new SimulatedRun(
            fleet, SimulatedRun.createConfiguration(1, 30, 2, faults, 1, options), defect);
    injector = new FailureInjector(run);
    run.database.hasUnreadableNode = true;
    run.scheduleInPhase(
        RunPhase.RUNNING, 29_000, () -> failNodeMachine("n3", FailureKind.BROKEN_ROUTE, PERMANENT));
    run.scheduleInPhase(RunPhase.RUNNING, 29_500, this::crashCoordinator);
    runWhen(
        () ->
            run.recorders.getRecords().stream()
                .anyMatch(ControlRecord.FinalStopStarted.class::isInstance),
        injector::repairAll);
  }
}
