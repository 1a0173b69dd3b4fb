package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.FaultType;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.config.HealthSection;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.RunPhase;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The last fault of a simulated run is stuck on an absent agent, which returns before the seal. */
class ReturningAgentScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private SimulatedRun startRun(FaultType kind, DatabaseDefect defect) {
    ScheduledFault fault =
        new ScheduledFault(
            25_000,
            3_000,
            new FaultSpecification(kind, TargetRole.DATABASE, TargetSelector.NAMED)
                .withTargets(TargetSelector.NAMED, List.of("n3")));
    return new SimulatedRun(
        fleet,
        SimulatedRun.createConfiguration(
            1,
            30,
            2,
            new ScheduleOptions(List.of(), Duration.ZERO, Duration.ZERO, List.of(fault)),
            1,
            new SimulatedRun.TestOptions(false, true, false, HealthSection.DEFAULT, null)),
        defect);
  }

  private void expectFaultState(SimulatedRun run, FaultState expectedState) {
    run.awaitEnd();
    assertThat(run.readLog().getFaults())
        .as(simulator::formatTrace)
        .extracting(FaultRecord::state)
        .containsExactly(expectedState);
  }

  @ParameterizedTest
  @CsvSource({
    "partition, 23000, NONE, HEALED, VALID",
    "pause, 37000, NONE, HEALED, VALID",
    "partition, 59000, NONE, HEALED, VALID",
    "crash, 37000, HANGS_AFTER_RESTART, STUCK, STUCK_FAULT"
  })
  void healIsRepeatedAfterTheCoordinatorsOwnPartition(
      String kind,
      int partitionMillis,
      DatabaseDefect defect,
      FaultState expectedState,
      RunOutcome.Kind expectedKind) {
    SimulatedRun run = startRun(FaultTypes.findBuiltInType(kind).orElseThrow(), defect);

    new FailureInjector(run)
        .scheduleMachineFailure(27_000, "coordinator-1", FailureKind.PARTITION, partitionMillis);

    expectFaultState(run, expectedState);
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(expectedKind);
  }

  /** The hung agent of n1 prolongs the final stop. */
  @Test
  void faultIsHealedIfItsLostMachineReturnsInTheFinalStop() {
    SimulatedRun run = startRun(FaultTypes.PAUSE, DatabaseDefect.NONE);
    SimulatedMachine machine = fleet.getMachine("node-3");
    run.scheduleInPhase(RunPhase.RUNNING, 27_000, machine::cutPower);
    SimulatedMachine other = fleet.getMachine("node-1");
    other.beforeStopResult =
        () -> {
          other.beforeStopResult = () -> {};
          other.getAgent().hung = true;
          simulator.scheduleAction(1_000, machine::restorePower);
          simulator.scheduleAction(12_000, () -> other.getAgent().hung = false);
        };

    expectFaultState(run, FaultState.HEALED);
  }
}
