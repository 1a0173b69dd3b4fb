package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.SimulatedRecorders.RecorderProcess;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Recorders that stop answering, in a simulated fleet run of 120 s with a standby. */
class RecorderReplacementScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, true);

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void blockedRecorderThatUsesCpuMovesToASpare() {
    SimulatedRun run = startRun(1);
    run.scheduleInPhase(RunPhase.RUNNING, 2_000, () -> getRecorder("r1").blocked = true);

    awaitValidOutcome(run);

    assertThat(run.readLog().getRecorderReplacements())
        .extracting(replacement -> replacement.location().name())
        .containsExactly("r1");
  }

  @Test
  void recorderThatKeepsStartingNewIncarnationsMovesToASpare() {
    SimulatedRun run = startRun(1);
    run.scheduleInPhase(RunPhase.RUNNING, 2_000, () -> getRecorder("r1").writesFail = true);

    awaitValidOutcome(run);

    assertThat(run.readLog().getRecorderReplacements())
        .extracting(replacement -> replacement.location().name())
        .containsExactly("r1");
  }

  /** Each start is shortly before the poll that would move r1, or restart it without a spare. */
  @ParameterizedTest
  @CsvSource({"1, 20000", "0, 47000"})
  void recorderThatStartsToReplyIsNeitherMovedNorRestarted(int spareCount, int startMillis) {
    SimulatedRun run = startRun(spareCount);
    run.scheduleInPhase(RunPhase.RUNNING, 2_000, () -> getRecorder("r1").blocked = true);
    run.scheduleInPhase(
        RunPhase.RUNNING, 2_000 + startMillis, () -> completeSlowStart(getRecorder("r1")));

    verifyThatNoRecorderMoves(run);

    assertThat(simulator.formatTrace()).doesNotContain("r1 is stopped");
  }

  @Test
  void blockedRecorderWithoutASpareIsRestartedBeforeAnotherFails() {
    SimulatedRun run = startRun(0);
    run.scheduleInPhase(RunPhase.RUNNING, 2_000, () -> getRecorder("r1").blocked = true);
    run.scheduleInPhase(RunPhase.RUNNING, 100_000, () -> getRecorder("r2").killProcess());

    awaitValidOutcome(run);
  }

  @ParameterizedTest
  @ValueSource(strings = {"r2", "r2 r3"})
  void intactDiskIsAwaitedWhileARestartedPeerMayHaveAnOldOne(String restartedNames) {
    SimulatedRun run = startRun(1);
    scheduleOutage(run, 25_000, restartedNames.split(" ", -1));

    verifyThatNoRecorderMoves(run);
  }

  @Test
  void intactDiskIsKeptAfterALongOutageWhileARestartedPeerMayHaveAnOldOne() {
    SimulatedRun run = startRun(1);
    scheduleOutage(run, 40_000, "r2", "r3");
    run.scheduleInPhase(RunPhase.RUNNING, 110_500, this::killFirstWorker);

    verifyThatNoRecorderMoves(run);
  }

  @Test
  void recorderThatIsLostAfterTheMajorityMovesBeforeTheMajorityTimeout() {
    SimulatedRun run = startRun(1);
    FailureInjector injector = new FailureInjector(run);
    injector.scheduleMachineFailure(100_000, "recorder-2", FailureKind.CRASH, 20_000);
    injector.scheduleMachineFailure(100_000, "recorder-3", FailureKind.CRASH, 20_000);
    injector.scheduleMachineFailure(119_000, "recorder-1", FailureKind.CRASH, 3_600_000);

    awaitValidOutcome(run);

    assertThat(run.readLog().getRecorderReplacements())
        .extracting(replacement -> replacement.location().name())
        .containsExactly("r1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostRecorderMovesOnceTheCopiesOfItsRestartedPeersAreVerified(boolean workerExitedEarlier) {
    SimulatedRun run = startRun(1);
    if (workerExitedEarlier) {
      run.scheduleInPhase(RunPhase.RUNNING, 50_000, this::killFirstWorker);
    }
    scheduleOutage(run, FailureInjector.PERMANENT, "r2");

    awaitValidOutcome(run);

    assertThat(run.readLog().getRecorderReplacements())
        .extracting(replacement -> replacement.location().name())
        .containsExactly("r1");
  }

  @Test
  void lostRecorderMovesWithoutDelayIfItsRestartedPeersVerifyTheirDisks() {
    SimulatedRun run = startRun(1);
    scheduleOutage(run, 25_000, "r2", "r3");
    run.recorders.losesWatermarks = false;
    run.scheduleInPhase(RunPhase.RUNNING, 110_500, this::killFirstWorker);

    awaitValidOutcome(run);

    assertThat(run.readLog().getRecorderReplacements())
        .extracting(replacement -> replacement.location().name())
        .containsExactly("r1");
  }

  @Test
  void diskIsKeptIfThePeersLackBatchesThatRunningWorkersReport() {
    SimulatedRun run = startRun(1);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        109_000,
        () -> run.recorders.oldDiskLengths = run.recorders.getWorkerStreamLengths());
    scheduleOutage(run, 40_000, "r2", "r3");

    verifyThatNoRecorderMoves(run);
  }

  @Test
  void diskIsKeptIfThePeersLackBatchesOfAWorkerThatExitedEarlier() {
    SimulatedRun run = startRun(1);
    run.scheduleInPhase(RunPhase.RUNNING, 50_000, this::killFirstWorker);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        111_000,
        () -> {
          Map<Integer, Long> lengths = new HashMap<>(run.recorders.getWorkerStreamLengths());
          lengths.merge(0, -1L, Long::sum);
          run.recorders.oldDiskLengths = lengths;
        });
    scheduleOutage(run, 40_000, "r2", "r3");

    verifyThatNoRecorderMoves(run);
  }

  @Test
  void successorKeepsTheDiskThatMayHaveTheOnlyCopyOfItsPredecessorsRecords() {
    SimulatedRun run = startRun(1);
    scheduleOutage(run, 40_000, "r2", "r3");
    run.scheduleInPhase(
        RunPhase.RUNNING,
        110_500,
        () -> fleet.listenersByMachine.get(fleet.getMachine("coordinator-1")).killProcess());

    verifyThatNoRecorderMoves(run);
  }

  @Test
  void healUsesTheDiskThatReturnsAfterTheMajorityTimeout() {
    SimulatedRun run = startRun(1);
    run.scheduleInPhase(RunPhase.RUNNING, 110_500, this::killFirstWorker);
    scheduleOutage(run, 600_000, "r2", "r3");
    run.awaitEnd();
    assertThat(run.findOutcome().map(RunOutcome::kind)).contains(RunOutcome.Kind.UNKNOWN);
    assertThat(simulator.formatTrace())
        .contains("recorder r1 is not replaced", "with the same host (recorder-1)");

    simulator.sleepMillis(600_000);
    assertThat(run.healRun()).isTrue();

    verifyThatNoRecorderMoves(run);
  }

  @Test
  void replacedRecorderIsStartedAgainWhileItsReplacementReportsALostMajority() {
    SimulatedRun run = startRun(1);
    new FailureInjector(run)
        .scheduleMachineFailure(100_000, "recorder-1", FailureKind.CRASH, 30_000);
    run.scheduleInPhase(RunPhase.RUNNING, 101_000, () -> run.recorders.needsReplacedDisk = true);
    run.scheduleInPhase(RunPhase.RUNNING, 112_000, () -> getRecorder("r2").killProcess());

    awaitValidOutcome(run);

    assertThat(run.readLog().getRecorderReplacements())
        .extracting(replacement -> replacement.location().agent())
        .containsExactly("spare-1");
    assertThat(run.recorders.needsReplacedDisk).isFalse();
  }

  @Test
  void workersThatProveTheCopiesRunUntilTheSealHasAMajority() {
    SimulatedRun run = startRun(1);
    FailureInjector injector = new FailureInjector(run);
    fleet.getMachine("node-3").beforeStopRequest =
        () -> {
          injector.injectMachineFailure(
              fleet.getMachine("recorder-1"), FailureKind.CRASH, FailureInjector.PERMANENT);
          injector.injectMachineFailure(fleet.getMachine("recorder-2"), FailureKind.CRASH, 1_000);
          injector.injectMachineFailure(fleet.getMachine("node-3"), FailureKind.PARTITION, 4_000);
        };

    awaitValidOutcome(run);

    assertThat(run.readLog().getRecorderReplacements()).hasSize(1);
  }

  @Test
  void lostRecorderMovesIfAPeerRebootsAsTheSealBegins() {
    SimulatedRun run = startRun(1);
    FailureInjector injector = new FailureInjector(run);
    fleet.getMachine("node-3").beforeStopRequest =
        () -> {
          injector.injectMachineFailure(
              fleet.getMachine("recorder-1"), FailureKind.CRASH, FailureInjector.PERMANENT);
          injector.injectMachineFailure(fleet.getMachine("recorder-2"), FailureKind.CRASH, 1_000);
        };

    awaitValidOutcome(run);
  }

  @Test
  void lostRecorderMovesIfAPeerRebootsAfterTheLastRecordIsDurable() {
    SimulatedRun run = startRun(1);
    scheduleFailuresBeforeTheSeal(run);

    awaitValidOutcome(run);
  }

  @Test
  void diskIsKeptIfThePeersLackTheLastBatchOfAWorkerThatWasStoppedForTheSeal() {
    SimulatedRun run = startRun(1);
    scheduleFailuresBeforeTheSeal(run);
    run.scheduleInPhase(
        RunPhase.SEALING,
        0,
        () -> {
          run.recorders.oldDiskLengths = new HashMap<>(run.recorders.getWorkerStreamLengths());
          run.recorders.oldDiskLengths.merge(0, -1L, Long::sum);
        });

    run.awaitEnd();

    assertThat(run.findOutcome().map(RunOutcome::kind)).contains(RunOutcome.Kind.UNKNOWN);
    assertThat(simulator.formatTrace()).contains("recorder r1 is not replaced");
  }

  /** The machine of r1 is lost, and that of r2 reboots. */
  private void scheduleFailuresBeforeTheSeal(SimulatedRun run) {
    FailureInjector injector = new FailureInjector(run);
    run.scheduleInPhase(
        RunPhase.SEALING,
        0,
        () -> {
          injector.injectMachineFailure(
              fleet.getMachine("recorder-1"), FailureKind.CRASH, FailureInjector.PERMANENT);
          injector.injectMachineFailure(fleet.getMachine("recorder-2"), FailureKind.CRASH, 1_000);
        });
  }

  /** Makes {@code recorder} reply with a new incarnation, which one failed write starts. */
  private static void completeSlowStart(RecorderProcess recorder) {
    recorder.writesFail = true;
    recorder.processTick();
    recorder.writesFail = false;
    recorder.blocked = false;
  }

  private void killFirstWorker() {
    fleet.listProcesses(SimulatedWorker.class).stream()
        .filter(worker -> worker.streamId == 0)
        .forEach(SimulatedProcess::killProcess);
  }

  /**
   * The machine of r1 is off for {@code outageMillis}, and others restart with unverified disks.
   */
  private void scheduleOutage(SimulatedRun run, int outageMillis, String... restartedNames) {
    run.recorders.losesWatermarks = true;
    new FailureInjector(run)
        .scheduleMachineFailure(110_000, "recorder-1", FailureKind.CRASH, outageMillis);
    for (String name : restartedNames) {
      run.scheduleInPhase(RunPhase.RUNNING, 110_500, () -> getRecorder(name).killProcess());
    }
  }

  private void verifyThatNoRecorderMoves(SimulatedRun run) {
    awaitValidOutcome(run);

    assertThat(run.readLog().getRecorderReplacements()).isEmpty();
  }

  static IntStream listIsolationOffsetMillis() {
    return IntStream.rangeClosed(-4, 4).map(step -> 125 * step);
  }

  /** The first coordinator loses its route to r1, and all routes near the time of the move. */
  @ParameterizedTest
  @MethodSource("listIsolationOffsetMillis")
  void isolatedCoordinatorKeepsNoMoveThatItsSuccessorLacks(int isolationOffsetMillis) {
    SimulatedRun run = startRun(1);
    FailureInjector injector = new FailureInjector(run);
    int agentTimeoutMillis = (int) run.configuration.timeouts().agent().toMillis();
    run.scheduleInPhase(
        RunPhase.RUNNING,
        2_000,
        () ->
            injector.injectMachineFailure(
                getRecorder("r1").machine, FailureKind.BROKEN_ROUTE, FailureInjector.PERMANENT));
    int isolationMillis = 2_500 + agentTimeoutMillis + isolationOffsetMillis;
    injector.scheduleMachineFailure(
        isolationMillis, "coordinator-1", FailureKind.PARTITION, 40_000);
    List<Placement> placements = new ArrayList<>();
    run.scheduleInPhase(
        RunPhase.RUNNING,
        isolationMillis + 39_000,
        () ->
            fleet.listProcesses(SimulatedCoordinator.class).stream()
                .map(coordinator -> coordinator.getManifest().placement())
                .forEach(placements::add));

    awaitValidOutcome(run);

    assertThat(placements).hasSize(2);
    Placement successorPlacement = placements.getLast();
    assertThat(successorPlacement.mergeRecorders(placements.getFirst().toRecorderPlacement()))
        .as(simulator::formatTrace)
        .isEqualTo(successorPlacement);
  }

  private SimulatedRun startRun(int spareCount) {
    fleet.addMachines("spare-", spareCount, Role.RECORDER, Role.CHECKER);
    return new SimulatedRun(
        fleet,
        SimulatedRun.createConfiguration(1, 120, 2, ScheduleOptions.NONE, 1),
        DatabaseDefect.NONE);
  }

  private void awaitValidOutcome(SimulatedRun run) {
    run.awaitEnd();
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(RunOutcome.Kind.VALID);
  }

  private RecorderProcess getRecorder(String name) {
    return fleet.listProcesses(RecorderProcess.class).stream()
        .filter(recorder -> recorder.name.equals(name) && recorder.isAlive())
        .findFirst()
        .orElseThrow();
  }
}
