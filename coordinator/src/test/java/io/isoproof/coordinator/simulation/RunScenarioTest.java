package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.Role;
import io.isoproof.api.FaultType;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.FaultRecord;
import io.isoproof.run.log.FaultState;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.FaultSpecification;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.ScheduledFault;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.run.schedule.TargetSelector;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted failures of a fleet run of 30 s, in the simulator. */
class RunScenarioTest {
  private static final int PERMANENT = FailureInjector.PERMANENT;

  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
  private SimulatedRun run;
  private FailureInjector injector;

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private void startRun(DatabaseDefect defect, ScheduledFault... faults) {
    ScheduleOptions schedule =
        new ScheduleOptions(List.of(), Duration.ZERO, Duration.ZERO, List.of(faults));
    run = new SimulatedRun(fleet, SimulatedRun.createConfiguration(1, 30, 2, schedule), defect);
    injector = new FailureInjector(run);
  }

  private static ScheduledFault createFault(
      int startSecond, int endSecond, FaultType kind, TargetSelector selector, String... targets) {
    TargetRole role =
        switch (targets[0].charAt(0)) {
          case 'r' -> TargetRole.RECORDER;
          case 'w' -> TargetRole.WORKER;
          default -> TargetRole.DATABASE;
        };
    return new ScheduledFault(
        1_000L * startSecond,
        1_000L * (endSecond - startSecond),
        new FaultSpecification(kind, role, selector).withTargets(selector, List.of(targets)));
  }

  private static ScheduledFault createCrash(int startSecond, int endSecond, String... targets) {
    return createFault(startSecond, endSecond, FaultTypes.CRASH, TargetSelector.NAMED, targets);
  }

  private void failMachine(int second, String name, FailureKind kind, int durationMillis) {
    injector.scheduleMachineFailure(1_000L * second, name, kind, durationMillis);
  }

  private RunLog awaitOutcome(RunOutcome.Kind expectedKind) {
    run.awaitEnd();
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(expectedKind);
    return run.readLog();
  }

  @ParameterizedTest
  @EnumSource(names = {"HANGS_AFTER_RESTART", "EXITS_AFTER_RESTART"})
  void nodeThatIsNeverReadyAgainIsAStuckFault(DatabaseDefect defect) {
    startRun(defect, createCrash(5, 8, "n3"));

    assertThat(awaitOutcome(RunOutcome.Kind.STUCK_FAULT).getStuckFaults().getFirst().detail())
        .containsSubsequence("n3", "is not ready again");
  }

  @Test
  void nodeThatHangsWithoutAFaultIsUnhealthyWithoutPinnedReads() {
    startRun(DatabaseDefect.NONE);
    run.database.pinsReads = false;
    run.scheduleInPhase(RunPhase.RUNNING, 5_000, run.database::hangDefectiveNode);

    assertThat(
            awaitOutcome(RunOutcome.Kind.UNHEALTHY)
                .listSweeps()
                .getFirst()
                .nodes()
                .getLast()
                .detail())
        .contains("did not answer");
  }

  @Test
  void nodeThatOneWorkerMachineCannotReachIsReadFromAnother() {
    startRun(DatabaseDefect.NONE);
    run.database.cutOffMachine = fleet.getMachine("worker-1");

    awaitOutcome(RunOutcome.Kind.VALID);
  }

  @Test
  void readinessDeadlineDoesNotRunWhileAnotherFaultPreventsAQuorum() {
    startRun(DatabaseDefect.NONE, createCrash(1, 3, "n1"), createCrash(2, 26, "n2", "n3"));

    FaultRecord first = awaitOutcome(RunOutcome.Kind.VALID).getFaults().getFirst();

    assertThat(first.healedAtMillis() - first.appliedAtMillis())
        .isGreaterThan(2_000 + run.configuration.timeouts().heal().toMillis());
    assertThat(run.recorders.getRecords())
        .noneMatch(
            record -> record instanceof FaultRecord fault && fault.state() == FaultState.STUCK);
  }

  @Test
  void recorderFaultHasNoEffectIfADeadRecorderWouldMakeItAMajority() {
    startRun(DatabaseDefect.NONE, createCrash(2, 4, "r2"), createCrash(15, 18, "r2"));
    failMachine(10, "recorder-3", FailureKind.CRASH, PERMANENT);

    assertThat(awaitOutcome(RunOutcome.Kind.VALID).getFaults())
        .extracting(FaultRecord::effective)
        .containsExactly(true, false);
  }

  private static List<String> listReplacements(RunLog log) {
    return log.getRecorderReplacements().stream()
        .map(ControlRecord.RecorderReplaced::location)
        .map(location -> location.name() + "@" + location.placementEpoch() + "/" + location.agent())
        .toList();
  }

  @Test
  void eachRecorderInTurnMovesToASpareAndASuccessorFollows() {
    fleet.addMachines("checker-", 1, Role.CHECKER);
    startRun(DatabaseDefect.NONE);
    run.scheduleInPhase(RunPhase.RUNNING, 0, () -> fleet.addMachines("spare-", 3, Role.RECORDER));
    for (int number = 1; number <= 3; number++) {
      failMachine(11 * (number - 1), "recorder-" + number, FailureKind.CRASH, PERMANENT);
    }
    run.scheduleInPhase(
        RunPhase.RUNNING,
        29_900,
        () -> injector.injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0));

    RunLog log = awaitOutcome(RunOutcome.Kind.VALID);
    assertThat(log.getCoordinatorStarts()).hasSize(2);
    assertThat(listReplacements(log))
        .containsExactly("r1@1/spare-1", "r2@1/spare-2", "r3@1/spare-3");
  }

  @Test
  void coordinatorWithoutAnEpochReplacesTheRecorderThatTheOthersWaitFor() {
    fleet.addMachines("spare-", 1, Role.RECORDER, Role.CHECKER);
    startRun(DatabaseDefect.NONE);
    failMachine(25, "recorder-1", FailureKind.CRASH, PERMANENT);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        25_000,
        () -> {
          fleet.listProcesses(SimulatedRecorders.RecorderProcess.class).stream()
              .filter(recorder -> recorder.name.equals("r2"))
              .forEach(SimulatedProcess::killProcess);
          injector.injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0);
        });

    assertThat(listReplacements(awaitOutcome(RunOutcome.Kind.VALID)))
        .containsExactly("r1@1/spare-1");
  }

  @Test
  void coordinatorWithoutAnEpochKeepsTheDiskThatARebootedPeerWaitsFor() {
    fleet.addMachines("spare-", 1, Role.RECORDER, Role.CHECKER);
    startRun(DatabaseDefect.NONE);
    failMachine(25, "recorder-1", FailureKind.CRASH, PERMANENT);
    failMachine(25, "recorder-2", FailureKind.CRASH, 1_000);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        25_000,
        () -> injector.injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0));
    awaitOutcome(RunOutcome.Kind.UNKNOWN);

    injector.repairAll();
    assertThat(run.healRun()).isTrue();

    assertThat(listReplacements(awaitOutcome(RunOutcome.Kind.VALID))).isEmpty();
  }

  @Test
  void replacedMachineThatReturnsBecomesASpare() {
    fleet.addMachines("spare-", 1, Role.RECORDER, Role.CHECKER);
    startRun(DatabaseDefect.NONE);
    failMachine(1, "recorder-1", FailureKind.PARTITION, 14_000);
    failMachine(16, "spare-1", FailureKind.CRASH, PERMANENT);

    assertThat(listReplacements(awaitOutcome(RunOutcome.Kind.VALID)))
        .containsExactly("r1@1/spare-1", "r1@2/recorder-1");
  }

  @Test
  void lostMajorityIsAwaitedInsteadOfReplaced() {
    fleet.addMachines("spare-", 2, Role.RECORDER, Role.CHECKER);
    startRun(DatabaseDefect.NONE);
    failMachine(25, "recorder-1", FailureKind.CRASH, 25_000);
    failMachine(25, "recorder-2", FailureKind.CRASH, 25_000);

    assertThat(listReplacements(awaitOutcome(RunOutcome.Kind.VALID))).isEmpty();
  }

  @Test
  void minorityCountsTheNodesThatAreDown() {
    startRun(
        DatabaseDefect.NONE,
        createFault(2, 4, FaultTypes.PAUSE, TargetSelector.MINORITY, "n1"),
        createCrash(8, 20, "n2"),
        createFault(12, 14, FaultTypes.PAUSE, TargetSelector.MINORITY, "n1"));

    assertThat(awaitOutcome(RunOutcome.Kind.VALID).getFaults())
        .flatExtracting(fault -> fault.specification().targets())
        .containsExactly("n1", "n2", "n2");
  }

  @Test
  void workersThatAreCutOffFromTheRecordersMoveAndTheirMachineGetsNoMore() {
    startRun(DatabaseDefect.NONE, createCrash(20, 21, "w1", "w2"));
    run.scheduleInPhase(
        RunPhase.RUNNING, 3_000, () -> fleet.getMachine("worker-1").workersCutOff = true);

    assertThat(awaitOutcome(RunOutcome.Kind.VALID).getWorkerAssignments())
        .extracting(ControlRecord.WorkerAssigned::agent)
        .containsExactly("worker-1", "worker-2", "worker-2", "worker-2", "worker-2");
  }

  @Test
  void workersStayDuringAScheduledPartitionAndARecorderOutage() {
    startRun(
        DatabaseDefect.NONE,
        createFault(2, 12, FaultTypes.PARTITION, TargetSelector.NAMED, "w1"),
        createCrash(15, 25, "r1", "r2"));

    assertThat(awaitOutcome(RunOutcome.Kind.VALID).getWorkerAssignments()).hasSize(2);
  }

  @ParameterizedTest
  @EnumSource(names = {"LOW_SPACE", "FULL_DISK"})
  void temporaryLackOfSpaceDoesNotEndTheWorkload(FailureKind kind) {
    startRun(DatabaseDefect.NONE);
    failMachine(3, "recorder-1", kind, 2_000);

    assertThat(awaitOutcome(RunOutcome.Kind.VALID).getPhases())
        .allMatch(phase -> phase.reason() == null);
  }

  @ParameterizedTest
  @CsvSource({"recorder, CRASH", "recorder, FULL_DISK", "worker, CRASH"})
  void healRepeatsASweepThatTheHarnessPrevented(String role, FailureKind kind) {
    startRun(DatabaseDefect.NONE);
    failMachine(29, role + "-1", kind, PERMANENT);
    failMachine(29, role + "-2", kind, PERMANENT);
    awaitOutcome(RunOutcome.Kind.UNKNOWN);

    injector.repairAll();

    assertThat(run.healRun()).isTrue();
    awaitOutcome(RunOutcome.Kind.VALID);
  }

  @Test
  void endOfTheWorkloadIsLoggedWithItsMonotonicTime() {
    startRun(DatabaseDefect.NONE);

    assertThat(awaitOutcome(RunOutcome.Kind.VALID).getPhases())
        .filteredOn(start -> start.phase() == RunPhase.HEALING)
        .singleElement()
        .satisfies(start -> assertThat(start.elapsedMillis()).isBetween(30_000L, 31_000L));
  }

  /** The stop, the start and the recovery are each within their timeouts of 20, 80 and 60 s. */
  @Test
  void sweepWaitsForARestartWhoseStepsAreAllSlow() {
    startRun(
        DatabaseDefect.NONE,
        createFault(5, 6, FaultTypes.RESTART, TargetSelector.NAMED, "n1"),
        createFault(15, 16, FaultTypes.RESTART, TargetSelector.NAMED, "n2"),
        createFault(29, 30, FaultTypes.RESTART, TargetSelector.NAMED, "n3"));
    run.scheduleInPhase(
        RunPhase.RUNNING,
        28_500,
        () -> {
          fleet.getMachine("node-3").replyDelayMillis =
              request ->
                  switch (request) {
                    case AgentRequest.ApplyFault _ -> 19_000;
                    case AgentRequest.HealFault _ -> 93_000;
                    default -> 0;
                  };
          simulator.scheduleAction(30_000, () -> run.database.getNode(2).broken = true);
          simulator.scheduleAction(150_000, () -> run.database.getNode(2).broken = false);
        });

    RunLog log = awaitOutcome(RunOutcome.Kind.VALID);

    assertThat(log.getPhases())
        .filteredOn(start -> start.phase() == RunPhase.SWEEPING)
        .singleElement()
        .satisfies(
            start ->
                assertThat(start.timeMillis())
                    .isGreaterThanOrEqualTo(log.getFaults().getLast().healedAtMillis()));
  }

  @Test
  void healRepeatsASweepThatForeignListenersPrevented() {
    startRun(DatabaseDefect.NONE);
    List<String> names = List.of("node-1", "node-2", "node-3");
    names.forEach(name -> failMachine(29, name, FailureKind.CRASH, 2_000));
    run.scheduleInPhase(
        RunPhase.RUNNING,
        28_000,
        () -> names.forEach(name -> fleet.getMachine(name).nodePortInUse = true));
    awaitOutcome(RunOutcome.Kind.UNKNOWN);

    names.forEach(name -> fleet.getMachine(name).nodePortInUse = false);

    assertThat(run.healRun()).isTrue();
    awaitOutcome(RunOutcome.Kind.VALID);
  }

  @Test
  void sweepWaitsNeitherForAHealNorForAWorkerOnADeadMachine() {
    startRun(DatabaseDefect.NONE, createCrash(20, 30, "n3"));
    failMachine(29, "node-3", FailureKind.CRASH, PERMANENT);
    failMachine(29, "worker-1", FailureKind.CRASH, PERMANENT);

    assertThat(awaitOutcome(RunOutcome.Kind.VALID).getStuckFaults()).hasSize(1);
    assertThat(run.getStartMillis(RunPhase.SWEEPING) - run.getStartMillis(RunPhase.HEALING))
        .isLessThan(6_000);
  }

  @Test
  void replicaThatAnswersIsJudgedAlthoughItsAgentHangs() {
    startRun(DatabaseDefect.STALLED_REPLICA);
    run.scheduleInPhase(
        RunPhase.RUNNING, 5_000, () -> fleet.getMachine("node-3").getAgent().hung = true);

    // The verdict is unknown, because the agent cannot vouch for the node's exits.
    assertThat(
            awaitOutcome(RunOutcome.Kind.UNKNOWN)
                .listSweeps()
                .getFirst()
                .nodes()
                .getLast()
                .detail())
        .containsSubsequence("lacks committed appends", "after");
  }

  @Test
  void successorNamesTheDirectoryOfAnAgentThatItNeverSaw() {
    startRun(DatabaseDefect.NONE, createCrash(5, 30, "n3"));
    failMachine(10, "node-3", FailureKind.CRASH, PERMANENT);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        12_000,
        () -> injector.injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0));

    assertThat(awaitOutcome(RunOutcome.Kind.VALID).getStuckFaults().getFirst().undoCommand())
        .isEqualTo("isoproof heal /var/lib/node-3  # on node-3");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void rereadsUseTheCheckerWithoutGaps(int checkerIndex) {
    startRun(DatabaseDefect.NONE);
    run.delaysGaplessListings = true;
    run.scheduleInPhase(
        RunPhase.HEALING, 0, () -> run.checkerMachines.get(checkerIndex).checkerHasGaps = true);

    assertThat(awaitOutcome(RunOutcome.Kind.VALID).listSweeps().getFirst().failure()).isNull();
  }

  @Test
  void checkersThatAreCutOffFromTheRecordersAreReplaced() {
    startRun(DatabaseDefect.NONE);
    run.scheduleInPhase(
        RunPhase.HEALING,
        0,
        () -> run.checkerMachines.forEach(machine -> machine.checkerCutOff = true));

    awaitOutcome(RunOutcome.Kind.VALID);
    assertThat(measureMillisToVerdict()).isLessThan(10_000);
  }

  @ParameterizedTest
  @EnumSource(names = {"HEALING", "SWEEPING"})
  void noPhaseWaitsForAWorkerThatIsCutOffFromTheRecorders(RunPhase phase) {
    startRun(DatabaseDefect.NONE);
    run.delaysReads = false;
    run.scheduleInPhase(phase, 0, () -> fleet.getMachine("worker-1").workersCutOff = true);

    awaitOutcome(RunOutcome.Kind.VALID);
    assertThat(measureMillisToVerdict()).as(simulator::formatTrace).isLessThan(6_000);
  }

  @Test
  void timeToVerdictIncludesATakeover() {
    startRun(DatabaseDefect.NONE);
    run.scheduleInPhase(
        RunPhase.SWEEPING,
        0,
        () -> injector.injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0));

    awaitOutcome(RunOutcome.Kind.VALID);
    assertThat(run.millisByVerdictPhase.keySet())
        .containsExactly("takeover", "heal", "settle", "sweep", "rereads", "stop", "seal", "check");
    assertThat(run.millisByVerdictPhase.values().stream().mapToLong(Long::longValue).sum())
        .isCloseTo(run.observer.resultsMillis - run.getStartMillis(RunPhase.HEALING), within(200L));
  }

  @Test
  void sealThatCompletesAfterItsTimeoutLeavesTheVerdictToHeal() {
    startRun(DatabaseDefect.NONE);
    run.scheduleInPhase(
        RunPhase.SEALING,
        0,
        () -> injector.injectFailure(Victim.COORDINATOR, FailureKind.PARTITION, 58_000));

    awaitOutcome(RunOutcome.Kind.UNKNOWN);
    assertThat(run.recorders.isSealed()).isTrue();
    assertThat(run.healRun()).as("the outcome asks for a heal").isTrue();
    awaitOutcome(RunOutcome.Kind.VALID);
  }

  private long measureMillisToVerdict() {
    return run.getStartMillis(RunPhase.FINISHED) - run.getStartMillis(RunPhase.HEALING);
  }

  @Test
  void successorReportsAnAnomalyProvenBeforeTheTakeover() {
    startRun(DatabaseDefect.ANOMALY);
    List<String> successorTypes = new ArrayList<>();
    crashCoordinatorWhen(() -> !listPublishedAnomalyTypes(1).isEmpty());
    run.scheduleInPhase(
        RunPhase.CHECKING, 0, () -> successorTypes.addAll(listPublishedAnomalyTypes(2)));

    awaitOutcome(RunOutcome.Kind.INVALID);
    assertThat(successorTypes).as(simulator::formatTrace).hasSize(1);
  }

  private List<String> listPublishedAnomalyTypes(int epoch) {
    return fleet.listProcesses(SimulatedCoordinator.class).stream()
        .map(coordinator -> coordinator.publishedStatus)
        .filter(status -> status != null && status.epoch() == epoch)
        .flatMap(status -> status.anomalyTypes().stream())
        .toList();
  }

  private void crashCoordinatorWhen(BooleanSupplier condition) {
    if (condition.getAsBoolean()) {
      new FailureInjector(run).injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0);
    } else {
      simulator.scheduleAction(10, () -> crashCoordinatorWhen(condition));
    }
  }
}
