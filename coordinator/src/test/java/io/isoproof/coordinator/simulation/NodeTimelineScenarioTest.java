package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.run.log.NodeInterval;
import io.isoproof.run.log.NodeState;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.schedule.FaultKind;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The times of the events that an agent reports late. */
class NodeTimelineScenarioTest extends SweepScenario {
  @Test
  void timeUntilAHealDoesNotShiftEarlierEvents() {
    FaultSpecification pause =
        new FaultSpecification(FaultKind.PAUSE, TargetRole.DATABASE, TargetSelector.NAMED)
            .withTargets(TargetSelector.NAMED, List.of("n3"));
    startRun(
        new ScheduleOptions(
            List.of(),
            Duration.ZERO,
            Duration.ZERO,
            List.of(new ScheduledFault(5_000, 4_000, pause))),
        DatabaseDefect.NONE);
    // Only the lease ends the pause, 10 s after its duration.
    injector.scheduleMachineFailure(7_000, "node-3", FailureKind.BROKEN_ROUTE, PERMANENT);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        25_000,
        () -> {
          injector.injectFailure(Victim.HARNESS, FailureKind.CRASH, 0);
          fleet.listProcesses(SimulatedWorker.class).forEach(SimulatedProcess::killProcess);
        });
    run.awaitEnd();
    injector.repairAll();
    simulator.sleepMillis(20_000);

    run.healRun();

    assertThat(run.readLog().getNodeTimeline().listIntervals("n3"))
        .as(simulator::formatTrace)
        .filteredOn(interval -> interval.state() == NodeState.HELD)
        .extracting(NodeInterval::endMillis)
        .singleElement()
        .satisfies(endMillis -> assertThat(endMillis).isBetween(18_000L, 20_000L));
  }
}
