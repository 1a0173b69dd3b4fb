package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.NodeChanged;
import io.isoproof.run.log.NodeState;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Random faults of ten healthy clusters while the harness itself is slow, in the simulator. */
class FaultLatenessScenarioTest {
  private static final int CLUSTER_COUNT = 10;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
  private SimulatedRun run;

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private void startRun(ScheduleOptions faults) {
    fleet.addMachines("shared-", 3 * (CLUSTER_COUNT - 1), Role.NODE, Role.WORKER);
    run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(1, 40, CLUSTER_COUNT, faults, CLUSTER_COUNT),
            DatabaseDefect.NONE);
  }

  private void delayLog(int startMillis, int endMillis, int delayMillis) {
    run.scheduleInPhase(
        RunPhase.RUNNING, startMillis, () -> run.recorders.controlDelayMillis = delayMillis);
    run.scheduleInPhase(RunPhase.RUNNING, endMillis, () -> run.recorders.controlDelayMillis = 0);
  }

  private void stallCoordinator(int startMillis, int durationMillis) {
    run.scheduleInPhase(
        RunPhase.RUNNING,
        startMillis,
        () ->
            new FailureInjector(run)
                .injectFailure(Victim.COORDINATOR, FailureKind.HANG, durationMillis));
  }

  /** Requires that every scheduled fault takes effect. */
  private List<FaultRecord> awaitFaults() {
    run.awaitEnd();
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(RunOutcome.Kind.VALID);
    assertThat(run.readLog().getSkippedFaults()).isEmpty();
    List<FaultRecord> faults = run.readLog().getFaults();
    assertThat(faults)
        .hasSameSizeAs(run.configuration.generateSchedule())
        .allMatch(FaultRecord::effective);
    return faults;
  }

  private static boolean isOnTime(FaultRecord fault) {
    return fault.timing().applicationLatenessMillis() < 1_000;
  }

  @Test
  void firstFaultsAreOnTimeDespiteSlowFirstPacketsAndASlowLog() {
    startRun(ScheduleOptions.DEFAULT);
    fleet.coordinatorMachines.getFirst().firstPacketDelayMillis = 3_000;
    delayLog(1_000, 6_000, 3_000);

    List<FaultRecord> faults = awaitFaults();
    assertThat(faults).allMatch(FaultLatenessScenarioTest::isOnTime);
    assertThat(faults.subList(0, CLUSTER_COUNT))
        .allMatch(fault -> fault.specification().selector() == TargetSelector.PRIMARIES);
  }

  @Test
  void faultsOnAMinorityAreOnTimeWhileEachRecordTakesLongerThanAFault() {
    startRun(
        new ScheduleOptions(
            List.of(
                new FaultSpecification(
                    FaultTypes.CRASH, TargetRole.DATABASE, TargetSelector.MINORITY)),
            ScheduleOptions.DEFAULT.interval(),
            ScheduleOptions.DEFAULT.duration(),
            List.of()));
    delayLog(500, 40_000, 4_000);

    assertThat(awaitFaults()).allMatch(FaultLatenessScenarioTest::isOnTime);
  }

  @Test
  void faultWhoseIntentIsLateEndsOnTimeAndSkipsNoOther() {
    startRun(ScheduleOptions.DEFAULT);
    delayLog(6_000, 9_000, 4_000);

    assertThat(awaitFaults()).anyMatch(fault -> !isOnTime(fault));
  }

  @Test
  void stallOfTheCoordinatorSkipsNoFaultAndBlamesNoAgent() {
    startRun(ScheduleOptions.DEFAULT);
    stallCoordinator(5_000, 2_800);
    stallCoordinator(20_000, 2_800);

    assertThat(awaitFaults())
        .filteredOn(fault -> fault.specification().hasType(FaultTypes.PARTITION))
        .allSatisfy(fault -> assertThat(fault.agents()).hasSize(SimulatedDatabase.NODE_COUNT));
    assertThat(run.recorders.getRecords())
        .noneMatch(
            record ->
                record instanceof NodeChanged change
                    && change.state() == NodeState.UNOBSERVED
                    && change.elapsedMillis() > 0);
  }
}
