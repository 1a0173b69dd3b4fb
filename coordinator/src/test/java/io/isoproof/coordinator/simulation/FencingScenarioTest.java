package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Simulated runs with a coordinator that lacks the current epoch, or has missed the run's end. */
class FencingScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, true);
  private final SimulatedMachine first = fleet.getMachine("coordinator-1");
  private final SimulatedMachine standby = fleet.getMachine("coordinator-2");

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private SimulatedRun startRun(int durationSeconds, DatabaseDefect defect) {
    return new SimulatedRun(
        fleet,
        SimulatedRun.createConfiguration(1, durationSeconds, 2, ScheduleOptions.NONE),
        defect);
  }

  private void waitUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      assertThat(simulator.getNowMillis()).as(simulator::formatTrace).isLessThan(600_000);
      simulator.sleepMillis(SimulatedFleet.TICK_MILLIS);
    }
  }

  private void expectOutcomes(SimulatedRun run, Kind expectedKind, int expectedEpochCount) {
    run.awaitEnd();
    assertThat(run.outcomes)
        .as(simulator::formatTrace)
        .extracting(RunOutcome::kind)
        .containsExactly(expectedKind, expectedKind);
    assertThat(run.readLog().getCoordinatorStarts())
        .as(simulator::formatTrace)
        .hasSize(expectedEpochCount);
    assertThat(run.streamHosts().flatMap(host -> host.findStoredRun().stream()))
        .as("the agents that still have the run")
        .isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"NONE, VALID, false", "ANOMALY, INVALID, false", "NONE, VALID, true"})
  void returningCoordinatorGetsTheOutcomeFromRestartedAgents(
      DatabaseDefect defect, Kind expectedKind, boolean restartsCoordinator) {
    SimulatedRun run = startRun(10, defect);
    run.scheduleInPhase(RunPhase.SWEEPING, 0, () -> first.isolated = true);
    waitUntil(() -> !run.outcomes.isEmpty());
    fleet.listProcesses(SimulatedAgent.class).forEach(SimulatedProcess::killProcess);
    if (restartsCoordinator) {
      fleet.listProcesses(SimulatedCoordinator.class).forEach(SimulatedProcess::killProcess);
    }

    first.isolated = false;

    expectOutcomes(run, expectedKind, 2);
  }

  @Test
  void coordinatorWithoutARecorderMajorityDoesNotEndTheWorkload() {
    SimulatedRun run = startRun(100, DatabaseDefect.NONE);
    List<SimulatedMachine> cutOffMachines =
        fleet.machines.stream()
            .filter(machine -> !machine.equals(first) && !machine.name.equals("recorder-1"))
            .toList();
    run.scheduleInPhase(
        RunPhase.RUNNING,
        2_000,
        () -> cutOffMachines.forEach(machine -> machine.unreachableMachine = first));
    run.scheduleInPhase(RunPhase.RUNNING, 3_000, run::requestStop);

    run.awaitEnd();

    long startMillis = run.getStartMillis(RunPhase.RUNNING);
    assertThat(
            run.observer
                .getSamples(run.database)
                .load()
                .containsAll(startMillis + 2_000, startMillis + 6_000))
        .as(simulator::formatTrace)
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopInTheStandbysDirectoryEndsTheWorkload(boolean isCoordinatorIsolated) {
    SimulatedRun run = startRun(300, DatabaseDefect.NONE);
    run.scheduleInPhase(
        RunPhase.RUNNING,
        60_000,
        () -> {
          first.isolated = isCoordinatorIsolated;
          fleet.listProcesses(SimulatedCoordinator.class).stream()
              .filter(coordinator -> coordinator.machine.equals(standby))
              .forEach(coordinator -> coordinator.directory.stopRequested = true);
        });
    waitUntil(() -> !run.outcomes.isEmpty());

    assertThat(run.outcomes.getFirst().kind()).as(simulator::formatTrace).isEqualTo(Kind.VALID);
    assertThat(run.getStartMillis(RunPhase.HEALING) - run.getStartMillis(RunPhase.RUNNING))
        .isLessThan(100_000);
  }

  @Test
  void fencedCoordinatorThatCannotReachItsSuccessorGetsTheOutcome() {
    SimulatedRun run = startRun(90, DatabaseDefect.NONE);

    run.scheduleInPhase(RunPhase.RUNNING, 2_000, () -> first.unreachableMachine = standby);

    expectOutcomes(run, Kind.VALID, 2);
  }

  @Test
  void standbyWithoutAnEpochLeavesTheAgentsOfTheActiveCoordinatorAlone() {
    SimulatedRun run = startRun(120, DatabaseDefect.NONE);

    run.scheduleInPhase(
        RunPhase.RUNNING,
        2_000,
        () ->
            List.of("coordinator-1", "recorder-1", "recorder-2", "recorder-3")
                .forEach(name -> fleet.getMachine(name).unreachableMachine = standby));

    expectOutcomes(run, Kind.VALID, 1);
    assertThat(run.readLog().getWorkerAssignments()).hasSize(2);
  }

  /** As in a cell, whose other agents stop dialing its coordinators when it has ended. */
  @Test
  void nextRunTakesAnAgentThatOnlyAStaleCoordinatorKeepsInUse() {
    SimulatedRun run = startRun(30, DatabaseDefect.NONE);
    SimulatedMachine worker = fleet.getMachine("worker-2");
    run.scheduleInPhase(
        RunPhase.RUNNING,
        2_000,
        () -> {
          fleet.machines.forEach(machine -> machine.unreachableMachine = standby);
          standby.unreachableMachine = null;
          worker.unreachableMachine = first;
        });
    waitUntil(() -> !run.outcomes.isEmpty());
    assertThat(run.outcomes).extracting(RunOutcome::kind).containsExactly(Kind.VALID);
    assertThat(run.getHost(worker).findStoredRun()).isPresent();
    worker.unreachableMachine = null;

    SimulatedRun next = startRun(10, DatabaseDefect.NONE);
    waitUntil(() -> !next.outcomes.isEmpty());

    assertThat(next.outcomes.getFirst().kind()).as(simulator::formatTrace).isEqualTo(Kind.VALID);
    assertThat(run.getHost(worker).hasLiveProcess()).isFalse();
  }
}
