package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.ClusterSwept.NodeResult;
import io.isoproof.run.log.ClusterSwept.Status;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.RunLog;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A simulated fleet run in which a pause of n3 is stuck when the sweep begins, and heals later. */
class ExemptionScenarioTest {
  private static final int PERMANENT = FailureInjector.PERMANENT;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
  private SimulatedRun run;
  private FailureInjector injector;

  @BeforeEach
  void startRun() {
    ScheduledFault pause =
        new ScheduledFault(
            25_000,
            3_000,
            new FaultSpecification(FaultTypes.PAUSE, TargetRole.DATABASE, TargetSelector.NAMED)
                .withTargets(TargetSelector.NAMED, List.of("n3")));
    ScheduleOptions schedule =
        new ScheduleOptions(List.of(), Duration.ZERO, Duration.ZERO, List.of(pause));
    run =
        new SimulatedRun(
            fleet, SimulatedRun.createConfiguration(1, 30, 2, schedule), DatabaseDefect.NONE);
    injector = new FailureInjector(run);
    injector.scheduleMachineFailure(26_000, "node-3", FailureKind.FAILING_UNDO, PERMANENT);
    run.database.publishDelayMillis = 2_500; // The sweep lasts until the fault has healed.
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private void eraseDisk() {
    injector.injectMachineFailure(fleet.getMachine("node-3"), FailureKind.EMPTY_DISK, 100);
  }

  private RunLog awaitPass(Status expectedStatus) {
    run.awaitEnd();
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(Kind.VALID);
    assertThat(run.recorders.getRecords())
        .filteredOn(FaultRecord.class::isInstance)
        .extracting(record -> ((FaultRecord) record).state())
        .endsWith(FaultState.STUCK, FaultState.HEALED);
    RunLog log = run.readLog();
    assertThat(log.listSweeps().getFirst().nodes())
        .extracting(NodeResult::status)
        .containsExactly(Status.PASSED, Status.PASSED, expectedStatus);
    return log;
  }

  @Test
  void readableNodeIsSweptAfterItsFaultHeals() {
    run.scheduleInPhase(RunPhase.SWEEPING, 0, injector::repairAll);

    awaitPass(Status.PASSED);
  }

  @Test
  void nodeIsSweptIfItsAgentReturnsAndHealsItsFaultAfterTheLastSweep() {
    injector.scheduleMachineFailure(26_000, "node-3", FailureKind.BROKEN_ROUTE, PERMANENT);
    repairAfterSweep();

    awaitPass(Status.PASSED);
  }

  private void repairAfterSweep() {
    if (run.observer.hasFinishedSweep(0)) {
      injector.repairAll();
    } else {
      simulator.scheduleAction(SimulatedFleet.TICK_MILLIS, this::repairAfterSweep);
    }
  }

  @Test
  void unreadableNodeStaysExemptAfterItsFaultHeals() {
    run.database.hasUnreadableNode = true;
    run.scheduleInPhase(RunPhase.SWEEPING, 0, injector::repairAll);

    awaitPass(Status.EXEMPT);
  }

  @Test
  void nodeWithoutItsDataStaysExemptAfterItsFaultHeals() {
    run.scheduleInPhase(RunPhase.SWEEPING, 0, this::eraseDisk);

    assertThat(awaitPass(Status.EXEMPT).getNodeTimeline().hasLostData("n3")).isTrue();
  }
}
