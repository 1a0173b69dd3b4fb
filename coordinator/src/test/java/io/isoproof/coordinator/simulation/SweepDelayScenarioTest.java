package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Simulated runs whose sweep must not wait for a process or a node that cannot return. */
class SweepDelayScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void onlyWorkerProcessIsReplacedIfItsPauseIsStuck() {
    assertLossIsProvenDespiteStuckPause(fleet, TargetRole.WORKER);
  }

  @Test
  void checkerOfALocalRunIsReplacedIfItsPauseIsStuck() {
    try (SimulatedFleet localFleet =
        new SimulatedFleet(new Simulator(1), SimulatedFleet.Layout.LOCAL, false)) {
      assertLossIsProvenDespiteStuckPause(localFleet, TargetRole.CHECKER);
    }
  }

  private static void assertLossIsProvenDespiteStuckPause(SimulatedFleet fleet, TargetRole role) {
    FaultSpecification pause = new FaultSpecification(FaultTypes.PAUSE, role, TargetSelector.ONE);
    ScheduleOptions faults =
        new ScheduleOptions(
            List.of(),
            Duration.ZERO,
            Duration.ZERO,
            List.of(new ScheduledFault(18_000, 1_000, pause)));
    SimulatedRun run =
        new SimulatedRun(
            fleet, SimulatedRun.createConfiguration(1, 20, 1, faults), DatabaseDefect.LOST_WRITE);
    fleet.machines.forEach(machine -> machine.undoFails = true);

    run.awaitEnd();

    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(fleet.simulator::formatTrace)
        .contains(RunOutcome.Kind.INVALID);
  }

  @Test
  void probeDoesNotAwaitAClusterThatHasLostOneMachineAndTheDiskOfAnother() {
    SimulatedRun run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(1, 20, 1, ScheduleOptions.NONE),
            DatabaseDefect.NONE);
    FailureInjector injector = new FailureInjector(run);
    injector.scheduleMachineFailure(2_000, "node-1", FailureKind.EMPTY_DISK, 1_000);
    injector.scheduleMachineFailure(2_000, "node-2", FailureKind.CRASH, FailureInjector.PERMANENT);

    run.awaitEnd();

    assertThat(run.observer.sweptMillisByCluster.get(0) - run.observer.workloadEndMillis)
        .as(simulator::formatTrace)
        .isLessThan(10_000);
    assertThat(run.findOutcome().map(RunOutcome::kind)).contains(RunOutcome.Kind.UNKNOWN);
  }
}
