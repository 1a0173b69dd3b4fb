package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.Role;
import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.SimulatedRecorders.RecorderProcess;
import io.isoproof.history.ControlRecord;
import io.isoproof.history.PossibleLoss;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    verifyThatIntactDiskIsKept(25_000, restartedNames.split(" ", -1));
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void intactDiskIsKeptAfterALongOutageWhileARestartedPeerMayHaveAnOldOne() {
    verifyThatIntactDiskIsKept(40_000, "r2", "r3");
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
  void historyShowsAPossibleLossOnlyIfAPeerRestartedBeforeTheMove(boolean peerRestarts) {
    SimulatedRun run = startRun(1);
    new FailureInjector(run)
        .scheduleMachineFailure(100_000, "recorder-1", FailureKind.CRASH, 3_600_000);
    if (peerRestarts) {
      run.scheduleInPhase(RunPhase.RUNNING, 100_500, () -> getRecorder("r2").killProcess());
    }

    run.awaitEnd();

    assertThat(run.readLog().getRecorderReplacements())
        .singleElement()
        .extracting(replacement -> new ControlRecord(-1, 0, replacement.encodeJson()))
        .extracting(PossibleLoss::hasUnverifiedDisks)
        .isEqualTo(peerRestarts);
  }

  /** The machine of r1 is off for {@code outageMillis}, and other recorders restart meanwhile. */
  private void verifyThatIntactDiskIsKept(int outageMillis, String... restartedNames) {
    SimulatedRun run = startRun(1);
    new FailureInjector(run)
        .scheduleMachineFailure(110_000, "recorder-1", FailureKind.CRASH, outageMillis);
    for (String name : restartedNames) {
      run.scheduleInPhase(RunPhase.RUNNING, 110_500, () -> getRecorder(name).killProcess());
    }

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
