package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.NodeInterval;
import io.isoproof.run.log.NodeState;
import io.isoproof.run.log.RunPhase;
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
  void successorOfACoordinatorWithoutASampleDatesAnExitOnTheWorkersClock() {
    startRun(DatabaseDefect.NONE);
    runWhen(
        () -> run.observer.countCommits(run.database) > 0,
        () -> injector.injectFailure(Victim.HARNESS, FailureKind.CRASH, 0));
    run.scheduleInPhase(RunPhase.RUNNING, 8_000, () -> run.database.getNode(2).exitProcess(139));
    run.awaitEnd();
    assertThat(run.readLog().getSamples()).isEmpty();
    simulator.sleepMillis(15_000);
    // The node's agent reports before the one that has the workload's time.
    SimulatedAgent agent = fleet.listProcesses(SimulatedWorker.class).getFirst().machine.getAgent();
    agent.hung = true;
    simulator.scheduleAction(2_500, () -> agent.hung = false);

    run.healRun();

    assertThat(run.readLog().getNodeTimeline().listFailures().getFirst().elapsedMillis())
        .as(simulator::formatTrace)
        .isBetween(7_000L, 9_000L);
  }

  @Test
  void timeUntilAHealDoesNotShiftEarlierEvents() {
    FaultSpecification pause =
        new FaultSpecification(FaultTypes.PAUSE, TargetRole.DATABASE, TargetSelector.NAMED)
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
