package io.isoproof.coordinator.simulation;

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
import org.junit.jupiter.api.Test;

/** A simulated sweep that starts while a stuck fault exempts every node but one that lags. */
class StuckNodeConfirmationScenarioTest extends SweepScenario {
  @Test
  void correctDatabaseIsValidIfItsStuckFaultHealsBeforeTheConfirmation() {
    FaultSpecification partition =
        new FaultSpecification(FaultTypes.PARTITION, TargetRole.DATABASE, TargetSelector.NAMED)
            .withTargets(TargetSelector.NAMED, List.of("n1", "n2"));
    startRun(
        new ScheduleOptions(
            List.of(),
            Duration.ZERO,
            Duration.ZERO,
            List.of(new ScheduledFault(26_000, 3_000, partition))),
        DatabaseDefect.NONE);
    run.database.lagMillis = 50_000;
    List<SimulatedMachine> machines =
        List.of(fleet.getMachine("node-1"), fleet.getMachine("node-2"));
    machines.forEach(machine -> machine.undoFails = true);
    run.scheduleInPhase(
        RunPhase.SWEEPING, 0, () -> machines.forEach(machine -> machine.undoFails = false));

    awaitOutcome(Kind.VALID);
  }
}
