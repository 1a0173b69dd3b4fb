package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.ClusterSwept.NodeResult;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A simulated run in which a partition of n3 is stuck on all nodes, so that all are read. */
class StuckPartitionScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private SimulatedFleet fleet;
  private SimulatedRun run;
  private FailureInjector injector;

  private void startRun(DatabaseDefect defect) {
    startRun(defect, SimulatedFleet.Layout.LOCAL);
  }

  private void startRun(DatabaseDefect defect, SimulatedFleet.Layout layout) {
    fleet = new SimulatedFleet(simulator, layout, false);
    ScheduleOptions schedule = createPartition("n3");
    run = new SimulatedRun(fleet, SimulatedRun.createConfiguration(1, 30, 2, schedule), defect);
    injector = new FailureInjector(run);
    for (SimulatedMachine machine : fleet.machines) {
      injector.scheduleMachineFailure(
          26_000, machine.name, FailureKind.FAILING_UNDO, FailureInjector.PERMANENT);
    }
  }

  private static ScheduleOptions createPartition(String isolatedNode) {
    ScheduledFault partition =
        new ScheduledFault(
            25_000,
            3_000,
            new FaultSpecification(FaultTypes.PARTITION, TargetRole.DATABASE, TargetSelector.NAMED)
                .withTargets(TargetSelector.NAMED, List.of(isolatedNode)));
    return new ScheduleOptions(List.of(), Duration.ZERO, Duration.ZERO, List.of(partition));
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private void awaitOutcome(Kind expectedKind, Status expectedStatus) {
    run.awaitEnd();
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(expectedKind);
    assertThat(run.readLog().listSweeps().getFirst().nodes())
        .extracting(NodeResult::status)
        .containsExactly(Status.PASSED, Status.PASSED, expectedStatus);
  }

  @Test
  void isolatedNodeDoesNotFailConvergence() {
    startRun(DatabaseDefect.NONE);

    awaitOutcome(Kind.STUCK_FAULT, Status.EXEMPT);
  }

  @Test
  void isolatedNodeIsNotCheckedIfItsFaultHealsAfterTheSeal() {
    startRun(DatabaseDefect.NONE);
    run.scheduleInPhase(
        RunPhase.CHECKING,
        0,
        () -> injector.injectFailure(Victim.HARNESS, FailureKind.CRASH, FailureInjector.PERMANENT));
    run.awaitEnd();
    injector.repairAll();

    assertThat(run.healRun()).isTrue();

    awaitOutcome(Kind.UNKNOWN, Status.NOT_CHECKED);
  }

  @Test
  void laggingNodeThatLosesItsDataIsDescribedOnce() {
    startRun(DatabaseDefect.NONE, SimulatedFleet.Layout.DEDICATED);
    run.scheduleInPhase(
        RunPhase.SWEEPING,
        10_000,
        () ->
            injector.injectMachineFailure(fleet.getMachine("node-3"), FailureKind.EMPTY_DISK, 100));

    awaitOutcome(Kind.STUCK_FAULT, Status.EXEMPT);

    assertThat(run.readLog().listSweeps().getFirst().nodes().getLast().detail())
        .containsOnlyOnce("and then is lost");
  }

  @Test
  void stuckNodesAreReadIfTheOnlyOtherNodeTimesOut() {
    fleet = new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
    run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(1, 30, 2, createPartition("n1")),
            DatabaseDefect.LOST_WRITE);
    run.database.failsRead = (nodeIndex, _) -> nodeIndex == 2;
    new FailureInjector(run)
        .scheduleMachineFailure(
            26_000, "node-2", FailureKind.FAILING_UNDO, FailureInjector.PERMANENT);
    run.database.defectDelayMillis = 20_000;

    awaitOutcome(Kind.INVALID, Status.FAILED);
  }

  @Test
  void onlyWorkerProcessLeavesTheMachineOnWhichItsPartitionIsStuck() {
    fleet = new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
    ScheduledFault partition =
        new ScheduledFault(
            25_000,
            3_000,
            new FaultSpecification(FaultTypes.PARTITION, TargetRole.WORKER, TargetSelector.ONE));
    ScheduleOptions schedule =
        new ScheduleOptions(List.of(), Duration.ZERO, Duration.ZERO, List.of(partition));
    run =
        new SimulatedRun(
            fleet, SimulatedRun.createConfiguration(1, 30, 1, schedule), DatabaseDefect.NONE);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        26_000,
        () -> fleet.listProcesses(SimulatedWorker.class).getFirst().machine.undoFails = true);

    awaitOutcome(Kind.STUCK_FAULT, Status.PASSED);
  }

  @Test
  void stalledNodeFailsIfItsFaultHealsDuringTheSweep() {
    startRun(DatabaseDefect.STALLED_REPLICA);
    run.scheduleInPhase(RunPhase.SWEEPING, 10_000, injector::repairAll);

    awaitOutcome(Kind.UNHEALTHY, Status.FAILED);
  }
}
