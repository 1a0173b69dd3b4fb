package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.MachineRecord.LostMachine;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.ScheduleOptions;
import io.isoproof.run.schedule.TargetRole;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Machines that are lost, cut off or refuse their work, in a simulated fleet run of 30 s. */
class MachineScenarioTest {
  private static final int PERMANENT = FailureInjector.PERMANENT;

  /** Far less than {@code timeouts.startup} and {@code fleet.join-timeout}. */
  private static final long MAX_STARTUP_MILLIS = 30_000;

  private final Simulator simulator = new Simulator(1);
  private SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
  private SimulatedRun run;
  private FailureInjector injector;

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private void startRun(int clusterCount, int processCount, DatabaseDefect defect) {
    fleet.addMachines("extra-node-", 3 * (clusterCount - 1), Role.NODE);
    run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(
                1, 30, processCount, ScheduleOptions.NONE, clusterCount),
            defect);
    injector = new FailureInjector(run);
  }

  private void startRun() {
    startRun(1, 2, DatabaseDefect.NONE);
  }

  private void runWhen(BooleanSupplier condition, Runnable action) {
    if (condition.getAsBoolean()) {
      action.run();
    } else {
      simulator.scheduleAction(1, () -> runWhen(condition, action));
    }
  }

  /** Runs {@code action} when the run is placed, and before any recorder is active. */
  private void runAfterPlacement(Runnable action) {
    runWhen(() -> run.streamHosts().findAny().isPresent(), action);
  }

  private void destroyMachine(String name) {
    injector.injectMachineFailure(fleet.getMachine(name), FailureKind.CRASH, PERMANENT);
  }

  private String findAgent(String nodeName) {
    return fleet
        .listProcesses(SimulatedCoordinator.class)
        .getFirst()
        .getManifest()
        .placement()
        .nodes()
        .stream()
        .filter(node -> node.name().equals(nodeName))
        .findFirst()
        .orElseThrow()
        .agent();
  }

  private void crashCoordinator(long delayMillis) {
    run.scheduleInPhase(
        RunPhase.RUNNING,
        delayMillis,
        () -> injector.injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0));
  }

  private RunLog awaitOutcome(Kind expectedKind) {
    run.awaitEnd();
    assertThat(run.findOutcome().orElseThrow().kind())
        .as(simulator::formatTrace)
        .isEqualTo(expectedKind);
    return run.readLog();
  }

  private void assertStartupWasShort() {
    assertThat(run.getStartMillis(RunPhase.RUNNING))
        .as(simulator::formatTrace)
        .isLessThan(MAX_STARTUP_MILLIS);
  }

  private void eraseDisk(String nodeName) {
    SimulatedMachine machine = fleet.getMachine(findAgent(nodeName));
    injector.injectMachineFailure(machine, FailureKind.CRASH, 2_000);
    machine.runHostsById.clear();
  }

  @Test
  void machinesThatReturnWithoutTheirDataCountTowardMaxLost() {
    startRun(2, 2, DatabaseDefect.NONE);
    run.scheduleInPhase(
        RunPhase.RUNNING, 5_000, () -> List.of("c1n3", "c2n3").forEach(this::eraseDisk));

    assertThat(listLostAgents(awaitOutcome(Kind.UNKNOWN))).isEmpty();
    assertThat(run.checkStoredHistory().result().reason()).startsWith("2 node machines are lost");
  }

  private static List<String> listLostAgents(RunLog log) {
    return log.getMachines().getLostMachines().stream().map(LostMachine::agent).toList();
  }

  @Test
  void lostMachineIsLoggedWithItsNodesAndRoles() {
    startRun();
    run.scheduleInPhase(
        RunPhase.RUNNING, 2_000, () -> List.of("node-3", "worker-1").forEach(this::destroyMachine));

    assertThat(awaitOutcome(Kind.VALID).getMachines().getLostMachines())
        .containsExactly(
            new LostMachine("node-3", "node-3", List.of("n3"), List.of(TargetRole.DATABASE)),
            new LostMachine("worker-1", "worker-1", List.of(), List.of(TargetRole.WORKER)));
  }

  @Test
  void machinesThatAreLostAfterTheSealAreInTheResultsAndChangeNoOutcome() {
    startRun();
    fleet.machines.forEach(machine -> machine.finalCheckMillis = 15_000);
    run.scheduleInPhase(
        RunPhase.SEALING, 0, () -> List.of("node-2", "node-3").forEach(this::destroyMachine));

    assertThat(listLostAgents(awaitOutcome(Kind.VALID))).isEmpty();

    assertThat(fleet.machines)
        .filteredOn(machine -> machine.resultLog != null)
        .isNotEmpty()
        .allSatisfy(
            machine ->
                assertThat(listLostAgents(machine.resultLog)).containsExactly("node-2", "node-3"));
  }

  @Test
  void workerProcessThatHangsAtItsStartMovesToAnotherMachine() {
    startRun();
    fleet.getMachine("worker-1").workerStartupMillis = Integer.MAX_VALUE;

    assertThat(awaitOutcome(Kind.VALID).getWorkerAssignments())
        .extracting(ControlRecord.WorkerAssigned::agent)
        .containsExactlyInAnyOrder("worker-1", "worker-2", "worker-2");
    assertStartupWasShort();
  }

  @Test
  void workerProcessThatHangsBeforeItsClusterStartsIsReplaced() {
    startRun();
    fleet.getMachine("worker-2").workerStartupMillis = 15_000;
    List<SimulatedProcess> hungWorkers = new ArrayList<>();
    runWhen(
        () -> {
          fleet.listProcesses(SimulatedWorker.class).stream()
              .filter(worker -> worker.machine.name.equals("worker-1") && worker.isRunning())
              .forEach(hungWorkers::add);
          return !hungWorkers.isEmpty();
        },
        () -> simulator.scheduleAction(2_000, () -> hungWorkers.getFirst().hung = true));

    awaitOutcome(Kind.VALID);

    assertThat(run.getStartMillis(RunPhase.RUNNING)).isLessThan(45_000);
  }

  @Test
  void workerProcessesThatStartSlowlyEverywhereGetMoreTime() {
    startRun();
    fleet.machines.forEach(machine -> machine.workerStartupMillis = 30_000);

    awaitOutcome(Kind.VALID);
  }

  @Test
  void machineThatAnswersIsNotLostWhileItsAgentHangs() {
    startRun();
    run.scheduleInPhase(
        RunPhase.RUNNING, 2_000, () -> fleet.getMachine("worker-1").getAgent().hung = true);

    RunLog log = awaitOutcome(Kind.VALID);

    assertThat(listLostAgents(log)).isEmpty();
    assertThat(log.getMachines().listReturnedMachines()).isEmpty();
    assertThat(log.getWorkerAssignments().getLast().agent()).isEqualTo("worker-2");
  }

  @Test
  void machineThatOnlyTheCoordinatorCannotReachIsNotLost() {
    startRun();
    injector.scheduleMachineFailure(2_000, "node-3", FailureKind.BROKEN_ROUTE, 20_000);

    RunLog log = awaitOutcome(Kind.VALID);

    assertThat(listLostAgents(log)).isEmpty();
    assertThat(log.getMachines().listReturnedMachines()).isEmpty();
  }

  @Test
  void machineThatReturnsIsNoLongerLost() {
    startRun();
    injector.scheduleMachineFailure(2_000, "node-3", FailureKind.PARTITION, 15_000);

    RunLog log = awaitOutcome(Kind.VALID);

    assertThat(listLostAgents(log)).isEmpty();
    assertThat(log.getMachines().listReturnedMachines())
        .extracting(LostMachine::agent)
        .containsExactly("node-3");
  }

  @ParameterizedTest
  @ValueSource(ints = {2_000, 15_000})
  void successorFindsTheLossOfAMachineThatItNeverSaw(int takeoverMillis) {
    startRun();
    run.scheduleInPhase(RunPhase.RUNNING, 2_000, () -> destroyMachine("worker-1"));
    crashCoordinator(takeoverMillis);

    assertThat(listLostAgents(awaitOutcome(Kind.VALID))).containsExactly("worker-1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"recorder-1", "node-3", "worker-1", "checker-1"})
  void machineThatIsLostAtTheStartCostsOnlySeconds(String name) {
    fleet.addMachines("checker-", 1, Role.CHECKER);
    startRun();
    runAfterPlacement(() -> destroyMachine(name));

    assertThat(listLostAgents(awaitOutcome(Kind.VALID))).containsExactly(name);
    assertStartupWasShort();
  }

  @Test
  void recorderThatIsLostAtTheStartMovesToASpare() {
    fleet.addMachines("spare-", 1, Role.RECORDER, Role.CHECKER);
    startRun();
    runAfterPlacement(() -> destroyMachine("recorder-1"));

    assertThat(awaitOutcome(Kind.VALID).getRecorderReplacements())
        .extracting(replacement -> replacement.location().agent())
        .containsExactly("spare-1");
    assertStartupWasShort();
  }

  @Test
  void guestRecorderStopsAfterTheStartAndMovesWhenASpareJoins() {
    startRun();
    runAfterPlacement(() -> destroyMachine("recorder-1"));
    List<SimulatedMachine> recorderMachines = new ArrayList<>();
    run.scheduleInPhase(
        RunPhase.RUNNING,
        8_000,
        () -> {
          fleet
              .listProcesses(SimulatedRecorders.RecorderProcess.class)
              .forEach(process -> recorderMachines.add(process.machine));
          fleet.addMachines("spare-", 1, Role.RECORDER);
        });

    RunLog log = awaitOutcome(Kind.VALID);

    assertThat(recorderMachines).hasSize(2).doesNotHaveDuplicates();
    assertThat(log.getRecorderReplacements().getLast().location().agent()).isEqualTo("spare-1");
  }

  @Test
  void recorderStaysOnAnAgentThatIsSlowToOpenTheRun() {
    fleet.addMachines("spare-", 1, Role.RECORDER, Role.CHECKER);
    startRun();
    runAfterPlacement(
        () -> {
          SimulatedAgent agent = fleet.getMachine("recorder-1").getAgent();
          agent.hung = true;
          simulator.scheduleAction(11_000, () -> agent.hung = false);
        });

    assertThat(awaitOutcome(Kind.VALID).getRecorderReplacements()).isEmpty();
  }

  @Test
  void runStartsWithoutARecorderMachineThatNeverJoins() {
    startRun();
    destroyMachine("recorder-1");

    awaitOutcome(Kind.VALID);
  }

  @Test
  void recorderWithAFullDiskMovesToASpare() {
    fleet.addMachines("spare-", 1, Role.RECORDER, Role.CHECKER);
    startRun();
    run.scheduleInPhase(
        RunPhase.RUNNING, 2_000, () -> fleet.getMachine("recorder-1").diskFull = true);

    assertThat(awaitOutcome(Kind.VALID).getRecorderReplacements())
        .extracting(replacement -> replacement.location().agent())
        .containsExactly("spare-1");
  }

  @Test
  void workersMoveOffAMachineThatCannotStartThem() {
    fleet.getMachine("worker-1").setRefusal(true);
    startRun();

    RunLog log = awaitOutcome(Kind.VALID);

    assertThat(log.getWorkerAssignments().getLast().agent()).isEqualTo("worker-2");
    assertThat(listLostAgents(log)).isEmpty();
    assertStartupWasShort();
  }

  @Test
  void workersThatNoMachineCanStartAreAConfigurationError() {
    fleet.getMachine("worker-1").setRefusal(true);
    fleet.getMachine("worker-2").setRefusal(true);
    startRun();

    awaitOutcome(Kind.BAD_INPUT);

    assertThat(run.findOutcome().orElseThrow().summary()).contains("cannot start on worker-");
  }

  @Test
  void onlyWorkerProcessMovesOffAMachineWithoutARouteToTheCommittingNode() {
    fleet.machines.removeIf(
        machine -> machine.name.equals("node-2") || machine.name.equals("node-3"));
    startRun(1, 1, DatabaseDefect.NONE);
    fleet.getMachine("worker-1").unreachableMachine = fleet.getMachine("node-1");

    assertThat(awaitOutcome(Kind.VALID).getWorkerAssignments())
        .extracting(ControlRecord.WorkerAssigned::agent)
        .containsExactly("worker-1", "worker-2");
  }

  @Test
  void nodeThatOnlyTheCoordinatorCannotReachBecomesReady() {
    startRun();
    run.database.cutOffMachine = fleet.coordinatorMachines.getFirst();

    awaitOutcome(Kind.VALID);
    assertStartupWasShort();
  }

  @Test
  void clusterThatHasLostItsMajorityAtTheStartHidesNoAnomalyOfAnother() {
    startRun(2, 2, DatabaseDefect.LOST_WRITE);
    runAfterPlacement(
        () -> List.of("c1n1", "c1n2").forEach(node -> destroyMachine(findAgent(node))));

    RunLog log = awaitOutcome(Kind.INVALID);

    assertThat(log.findStartFailure(0)).contains("2 of its 3 nodes are on lost machines");
    assertThat(log.isClusterStarted(1)).isTrue();
    assertStartupWasShort();
  }

  @Test
  void clusterThatIsReadyLateJoinsTheRunningWorkload() {
    startRun(2, 2, DatabaseDefect.NONE);
    runWhen(
        () -> run.databases.getFirst().getNode(2) != null,
        () -> run.databases.getFirst().getNode(2).hung = true);
    run.scheduleInPhase(
        RunPhase.RUNNING, 3_000, () -> run.databases.getFirst().getNode(2).hung = false);

    assertThat(awaitOutcome(Kind.VALID).isClusterStarted(0)).isTrue();
    assertStartupWasShort();
  }

  @Test
  void clusterThatIsNeverReadyIsLoggedWithTheNodeThatItAwaits() {
    startRun(2, 2, DatabaseDefect.NONE);
    runWhen(
        () -> run.databases.getFirst().getNode(2) != null,
        () -> run.databases.getFirst().getNode(2).hung = true);

    RunLog log = awaitOutcome(Kind.UNKNOWN);

    assertThat(log.findStartFailure(0).orElseThrow())
        .contains("did not accept connections", "c1n3");
    assertThat(log.isClusterStarted(1)).isTrue();
    assertStartupWasShort();
  }

  @Test
  void resultWithoutFilesYieldsToAnotherCheckers() {
    fleet.addMachines("checker-", 2, Role.CHECKER);
    startRun();
    run.scheduleInPhase(
        RunPhase.HEALING, 0, () -> run.checkerMachines.forEach(machine -> machine.diskFull = true));

    awaitOutcome(Kind.VALID);

    assertThat(run.checkerMachines).hasSize(3);
    assertThat(run.checkerMachines.getLast().diskFull).isFalse();
  }

  @Test
  void workersBehindAHungAgentStopWithTheWorkload() {
    startRun();
    List<Boolean> runningStates = new ArrayList<>();
    run.scheduleInPhase(
        RunPhase.RUNNING,
        10_000,
        () -> {
          fleet.getMachine("worker-1").getAgent().hung = true;
          run.requestStop();
        });
    run.scheduleInPhase(
        RunPhase.SWEEPING,
        0,
        () ->
            fleet
                .listProcesses(SimulatedWorker.class)
                .forEach(worker -> runningStates.add(worker.isRunningWorkload())));

    awaitOutcome(Kind.VALID);
    assertThat(runningStates).containsExactly(false, false);
  }

  @ParameterizedTest
  @ValueSource(ints = {-3_600_000, 3_600_000})
  void standbyResumesTheWorkloadsClockWhateverItsWallClock(int offsetMillis) {
    fleet.machines.forEach(SimulatedMachine::cutPower);
    fleet = new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, true);
    fleet.getMachine("coordinator-2").wallClockOffsetMillis = offsetMillis;
    startRun();
    List<Long> phaseMillis = new ArrayList<>();
    List.of(RunPhase.RUNNING, RunPhase.HEALING)
        .forEach(
            phase ->
                run.scheduleInPhase(phase, 0, () -> phaseMillis.add(simulator.getNowMillis())));
    run.scheduleInPhase(RunPhase.RUNNING, 3_000, () -> destroyMachine("coordinator-1"));

    assertThat(awaitOutcome(Kind.VALID).getCoordinatorStarts()).hasSize(2);
    assertThat(phaseMillis.getLast() - phaseMillis.getFirst()).isCloseTo(30_000, within(1_500L));
  }

  @Test
  void standbyThatGotOnlyTheRunsDescriptionTakesOver() {
    fleet.machines.forEach(SimulatedMachine::cutPower);
    fleet = new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, true);
    startRun();
    SimulatedMachine machine = fleet.getMachine("coordinator-1");
    runWhen(
        () -> fleet.listenersByMachine.containsKey(machine),
        () -> fleet.listenersByMachine.get(machine).answersStatusRequests = false);
    run.scheduleInPhase(RunPhase.RUNNING, 0, () -> destroyMachine(machine.name));

    assertThat(awaitOutcome(Kind.VALID).getCoordinatorStarts()).hasSize(2);
  }
}
