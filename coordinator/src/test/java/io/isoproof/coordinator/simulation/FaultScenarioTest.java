package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.FaultType;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultRecord.StuckPart;
import io.isoproof.run.log.FaultSkipped;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.LogMatched;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Skipped, late and stuck faults in a simulated fleet run of 60 s. */
class FaultScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
  private SimulatedRun run;

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private void startRun(int clusterCount, ScheduledFault... faults) {
    startRun(clusterCount, 60, faults);
  }

  private void startRun(int clusterCount, int durationSeconds, ScheduledFault... faults) {
    ScheduleOptions schedule =
        new ScheduleOptions(List.of(), Duration.ZERO, Duration.ZERO, List.of(faults));
    run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(1, durationSeconds, 2, schedule, clusterCount),
            DatabaseDefect.NONE);
  }

  private static ScheduledFault createFault(
      int startSecond, int endSecond, FaultType kind, boolean skippable, String... targets) {
    return new ScheduledFault(
        1_000L * startSecond,
        1_000L * (endSecond - startSecond),
        new FaultSpecification(kind, TargetRole.DATABASE, TargetSelector.NAMED)
            .withTargets(TargetSelector.NAMED, List.of(targets)),
        skippable);
  }

  private void scheduleAt(int millis, Runnable action) {
    run.scheduleInPhase(RunPhase.RUNNING, millis, action);
  }

  private void failMachine(int millis, String name, FailureKind kind, int durationMillis) {
    new FailureInjector(run).scheduleMachineFailure(millis, name, kind, durationMillis);
  }

  private void crashCoordinator(int millis) {
    scheduleAt(
        millis,
        () -> new FailureInjector(run).injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0));
  }

  private RunLog awaitOutcome(RunOutcome.Kind expectedKind) {
    run.awaitEnd();
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(expectedKind);
    return run.readLog();
  }

  @Test
  void faultIsSkippedWhileAnyNodeHasStoppedBeingReady() {
    startRun(
        1,
        createFault(2, 4, FaultTypes.PAUSE, true, "n1"),
        createFault(10, 12, FaultTypes.PAUSE, true, "n1"),
        createFault(20, 22, FaultTypes.PAUSE, true, "n1"));
    scheduleAt(8_000, () -> run.database.getNode(1).broken = true);
    scheduleAt(13_000, () -> run.database.getNode(1).broken = false);

    RunLog log = awaitOutcome(RunOutcome.Kind.VALID);

    assertThat(log.getSkippedFaults())
        .extracting(FaultSkipped::reason)
        .containsExactly("n2 is no longer ready");
    assertThat(log.getFaults()).extracting(FaultRecord::id).containsExactly(1, 3);
  }

  @Test
  void onlySkippableFaultsAreSkippedDuringARecoveryAndASuccessorKeepsThat() {
    startRun(
        1,
        createFault(2, 4, FaultTypes.CRASH, true, "n1"),
        createFault(8, 25, FaultTypes.CRASH, true, "n2"),
        createFault(10, 11, FaultTypes.PAUSE, false, "n3"),
        createFault(50, 52, FaultTypes.PAUSE, true, "n2"));
    run.database.recoveryMillis = 30_000;
    crashCoordinator(14_000);

    RunLog log = awaitOutcome(RunOutcome.Kind.VALID);

    assertThat(log.getCoordinatorStarts()).hasSize(2);
    assertThat(log.getSkippedFaults()).extracting(FaultSkipped::faultId).containsExactly(2);
    assertThat(log.getFaults()).allMatch(FaultRecord::effective);
    assertThat(log.getFaults()).extracting(FaultRecord::id).containsExactly(1, 3, 4);
  }

  @Test
  void skippedKindReplacesTheNextFaultThatWouldRepeatAKind() {
    startRun(
        1,
        createFault(2, 4, FaultTypes.CRASH, true, "n1"),
        createFault(6, 8, FaultTypes.PAUSE, true, "n2"),
        createFault(20, 22, FaultTypes.CRASH, true, "n3"),
        createFault(40, 42, FaultTypes.CRASH, true, "n3"));
    run.database.recoveryMillis = 8_000;

    RunLog log = awaitOutcome(RunOutcome.Kind.VALID);

    assertThat(log.getSkippedFaults()).extracting(FaultSkipped::faultId).containsExactly(2);
    assertThat(log.getFaults())
        .extracting(fault -> fault.specification().kind())
        .containsExactly("crash", "pause", "crash");
  }

  @Test
  void nodeThatRecoversOnlyAfterTheLastFaultDoesNotEmptyThePlan() {
    ScheduledFault[] faults =
        IntStream.range(0, 20)
            .mapToObj(
                index -> createFault(2 + 10 * index, 4 + 10 * index, FaultTypes.CRASH, true, "n1"))
            .toArray(ScheduledFault[]::new);
    startRun(1, 220, faults);
    run.database.recoveryMillis = 200_000;

    RunLog log = awaitOutcome(RunOutcome.Kind.UNKNOWN);

    assertThat(log.getSkippedFaults()).hasSize(19);
    assertThat(log.getStuckFaults()).isEmpty();
    assertThat(run.checkStoredHistory().result().reason())
        .startsWith("Only 1 of 6 planned database faults");
  }

  @Test
  void recoveryOfOneClusterSkipsNoFaultOfAnother() {
    startRun(
        2,
        createFault(2, 4, FaultTypes.CRASH, true, "n1"),
        createFault(15, 17, FaultTypes.PAUSE, true, "n2"));
    run.getDatabase("c1n1").recoveryMillis = 30_000;

    assertThat(awaitOutcome(RunOutcome.Kind.VALID).getSkippedFaults())
        .flatMap(skip -> skip.specification().targets())
        .containsExactly("c1n2");
  }

  @Test
  void faultThatAFullDiskPreventsIsNotStuck() {
    startRun(
        1,
        createFault(2, 4, FaultTypes.PAUSE, false, "n1"),
        createFault(6, 8, FaultTypes.PAUSE, false, "n1"),
        createFault(20, 22, FaultTypes.PAUSE, false, "n1"));
    scheduleAt(12_000, () -> run.database.getNode(0).machine.diskFull = true);

    RunLog log = awaitOutcome(RunOutcome.Kind.VALID);

    assertThat(log.getFaults())
        .extracting(FaultRecord::effective)
        .containsExactly(true, true, false);
  }

  @Test
  void faultIsNotStuckOnATargetThatHasNeverBeenUp() {
    startRun(1, createFault(2, 4, FaultTypes.CRASH, false, "n2", "n3"));
    simulator.scheduleAction(2_300, () -> fleet.getMachine("node-3").getAgent().hung = true);

    RunLog log = awaitOutcome(RunOutcome.Kind.UNKNOWN);

    assertThat(log.getNodeTimeline().hasBeenUp("n3")).isFalse();
    assertThat(log.getFaults()).extracting(FaultRecord::state).containsExactly(FaultState.HEALED);
  }

  @Test
  void nodeMayRecoverForLongerThanTheHealTimeout() {
    startRun(1, createFault(56, 58, FaultTypes.CRASH, false, "n1"));
    run.database.recoveryMillis = 2 * (int) run.configuration.timeouts().heal().toMillis();

    awaitOutcome(RunOutcome.Kind.VALID);

    assertThat(run.recorders.getRecords())
        .noneMatch(
            record -> record instanceof FaultRecord fault && fault.state() == FaultState.STUCK);
  }

  @Test
  void faultIsStuckOnlyOnTheLostMachineAndSkipsNoLaterFault() {
    startRun(
        1,
        createFault(2, 6, FaultTypes.CRASH, true, "n1", "n2"),
        createFault(40, 42, FaultTypes.PAUSE, true, "n1"));
    failMachine(4_000, "node-2", FailureKind.CRASH, FailureInjector.PERMANENT);

    RunLog log = awaitOutcome(RunOutcome.Kind.VALID);

    assertThat(log.getStuckFaults())
        .flatMap(FaultRecord::stuckParts)
        .containsExactly(new StuckPart("node-2", List.of("n2"), true, false));
    assertThat(log.getSkippedFaults()).isEmpty();
  }

  @Test
  void agentOfAMachineThatReturnsGetsTheHealTimeoutAgain() {
    startRun(1, createFault(2, 6, FaultTypes.CRASH, true, "n2"));
    failMachine(4_000, "node-2", FailureKind.PARTITION, 54_000);
    failMachine(4_000, "node-2", FailureKind.BROKEN_ROUTE, 68_000);

    RunLog log = awaitOutcome(RunOutcome.Kind.VALID);

    assertThat(log.getMachines().listReturnedMachines()).hasSize(1);
    assertThat(log.getStuckFaults()).isEmpty();
  }

  @Test
  void laterLossDoesNotExcuseANodeThatMissedItsDeadline() {
    startRun(1, createFault(1, 2, FaultTypes.CRASH, false, "n2"));
    run.database.recoveryMillis = 1_000_000;
    run.scheduleInPhase(
        RunPhase.SWEEPING,
        0,
        () ->
            new FailureInjector(run)
                .injectMachineFailure(
                    fleet.getMachine("node-2"), FailureKind.CRASH, FailureInjector.PERMANENT));

    assertThat(awaitOutcome(RunOutcome.Kind.STUCK_FAULT).getStuckFaults())
        .flatMap(FaultRecord::stuckParts)
        .containsExactly(new StuckPart("node-2", List.of("n2"), false, true));
  }

  @Test
  void successorKeepsAnUnreadyNodeStuckBesideALostMachine() {
    startRun(1, createFault(2, 6, FaultTypes.CRASH, false, "n1", "n2"));
    run.database.recoveryMillis = 1_000_000;
    failMachine(4_000, "node-2", FailureKind.CRASH, FailureInjector.PERMANENT);
    run.scheduleInPhase(
        RunPhase.CHECKING,
        0,
        () -> new FailureInjector(run).injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0));

    RunLog log = awaitOutcome(RunOutcome.Kind.UNKNOWN);

    assertThat(log.getCoordinatorStarts()).hasSize(2);
    assertThat(log.getStuckFaults())
        .flatMap(FaultRecord::stuckParts)
        .contains(new StuckPart("node-1", List.of("n1"), false, true));
  }

  @Test
  void successorStartsAFaultWhoseIntentItInherits() {
    startRun(1, createFault(10, 25, FaultTypes.PAUSE, true, "n1"));
    crashCoordinator(9_300);

    RunLog log = awaitOutcome(RunOutcome.Kind.VALID);

    assertThat(log.getCoordinatorStarts().getLast().faults())
        .extracting(FaultRecord::state)
        .containsExactly(FaultState.INTENDED);
    assertThat(log.getFaults()).extracting(FaultRecord::effective).containsExactly(true);
  }

  @Test
  void faultWaitsForAnAgentThatIsBrieflyUnreachable() {
    startRun(1, createFault(10, 25, FaultTypes.PAUSE, true, "n1"));
    failMachine(6_500, "node-1", FailureKind.PARTITION, 4_500);

    assertThat(awaitOutcome(RunOutcome.Kind.VALID).getFaults())
        .extracting(FaultRecord::effective)
        .containsExactly(true);
  }

  @Test
  void crashInALogStandsAfterItsMachineIsLost() {
    run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(1, 60, 2, ScheduleOptions.NONE),
            DatabaseDefect.LOGS_CRASH);
    run.hasCrashPatterns = true;
    failMachine(10_000, "node-3", FailureKind.CRASH, FailureInjector.PERMANENT);

    RunLog log = awaitOutcome(RunOutcome.Kind.UNHEALTHY);

    assertThat(log.getLogMatches()).extracting(LogMatched::node).containsExactly("n3");
    assertThat(log.findLogsRead().orElseThrow().exemptNodes()).containsExactly("n3");
  }
}
