package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.coordinator.simulation.FailureInjector.Victim;
import io.isoproof.run.log.NodeChanged;
import io.isoproof.run.log.NodeInterval;
import io.isoproof.run.log.NodeState;
import io.isoproof.run.log.NodeTimeline;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The timeline of node n3 under scripted failures of a simulated fleet run of 30 s. */
class NodeScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
  private final SimulatedRun run =
      new SimulatedRun(
          fleet,
          SimulatedRun.createConfiguration(1, 30, 2, ScheduleOptions.NONE),
          DatabaseDefect.NONE);
  private final FailureInjector injector = new FailureInjector(run);
  private final SimulatedMachine machine = fleet.getMachine("node-3");

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private void scheduleAction(int second, Runnable action) {
    run.scheduleInPhase(RunPhase.RUNNING, 1_000L * second, action);
  }

  /** Runs {@code action} when the final stop has ended a node, so that none is started again. */
  private void runInFinalStop(Runnable action) {
    if (run.hasWorkloadStarted()
        && IntStream.range(0, SimulatedDatabase.NODE_COUNT)
            .anyMatch(index -> !run.database.getNode(index).isAlive())) {
      action.run();
    } else {
      simulator.scheduleAction(1, () -> runInFinalStop(action));
    }
  }

  private void crashNode() {
    run.database.markDefect();
    run.database.getNode(2).exitProcess(139);
  }

  private NodeTimeline awaitOutcome(RunOutcome.Kind expectedKind) {
    run.awaitEnd();
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(expectedKind);
    return run.readLog().getNodeTimeline();
  }

  @Test
  void exitUnderAHungAgentIsFoundByItsSuccessor() {
    scheduleAction(5, () -> machine.getAgent().hung = true);
    scheduleAction(10, this::crashNode);
    scheduleAction(15, () -> machine.getAgent().killProcess());

    NodeTimeline timeline = awaitOutcome(RunOutcome.Kind.UNHEALTHY);
    assertThat(timeline.listIntervals("n3"))
        .extracting(NodeInterval::state)
        .containsExactly(NodeState.UP, NodeState.EXITED, NodeState.UP);
    assertThat(timeline.listFailures().getFirst().elapsedMillis()).isBetween(3_000L, 10_000L);
  }

  @Test
  void exitBehindAPartitionHasItsTrueTimeAndCountsOnceAfterATakeover() {
    scheduleAction(5, () -> injector.injectMachineFailure(machine, FailureKind.PARTITION, 10_000));
    scheduleAction(10, this::crashNode);
    scheduleAction(22, () -> injector.injectFailure(Victim.COORDINATOR, FailureKind.CRASH, 0));

    assertThat(awaitOutcome(RunOutcome.Kind.UNHEALTHY).listFailures())
        .singleElement()
        .extracting(NodeChanged::elapsedMillis)
        .satisfies(millis -> assertThat(millis).isBetween(9_500L, 10_500L));
  }

  @Test
  void exitDuringATakeoverHasItsTrueTime() {
    scheduleAction(10, () -> injector.injectFailure(Victim.COORDINATOR, FailureKind.HANG, 60_000));
    scheduleAction(15, this::crashNode);

    assertThat(awaitOutcome(RunOutcome.Kind.UNHEALTHY).listFailures().getFirst().elapsedMillis())
        .isBetween(14_000L, 16_000L);
  }

  @Test
  void agentThatHangsUntilTheEndLeavesItsNodeUnchecked() {
    scheduleAction(29, () -> machine.getAgent().hung = true);

    assertThat(awaitOutcome(RunOutcome.Kind.UNKNOWN).getState("n3"))
        .isEqualTo(NodeState.UNOBSERVED);
  }

  @Test
  void rebootIsAnInterruptionAndNoExit() {
    scheduleAction(10, () -> injector.injectMachineFailure(machine, FailureKind.CRASH, 5_000));

    NodeInterval stop = awaitOutcome(RunOutcome.Kind.VALID).listInterruptions().getFirst();
    assertThat(stop.state()).isEqualTo(NodeState.STOPPED);
    assertThat(stop.startMillis()).isBetween(8_500L, 10_500L);
    assertThat(stop.endMillis()).isBetween(15_000L, 22_000L);
  }

  @Test
  void nodeWithAnEmptyDiskStaysDown() {
    scheduleAction(10, () -> injector.injectMachineFailure(machine, FailureKind.EMPTY_DISK, 5_000));

    NodeTimeline timeline = awaitOutcome(RunOutcome.Kind.VALID);
    assertThat(timeline.hasLostData("n3")).isTrue();
    assertThat(timeline.getState("n3")).isEqualTo(NodeState.STOPPED);
  }

  @Test
  void diskThatIsErasedInTheFinalStopCountsAsLostData() {
    runInFinalStop(() -> injector.injectMachineFailure(machine, FailureKind.EMPTY_DISK, 3_000));

    assertThat(awaitOutcome(RunOutcome.Kind.VALID).hasLostData("n3")).isTrue();
  }

  @Test
  void takeoverAfterTheSealKeepsAnUnobservedNodeUnchecked() {
    try (SimulatedFleet standbyFleet =
        new SimulatedFleet(new Simulator(1), SimulatedFleet.Layout.DEDICATED, true)) {
      SimulatedRun sealedRun =
          new SimulatedRun(standbyFleet, run.configuration, DatabaseDefect.NONE);
      FailureInjector failures = new FailureInjector(sealedRun);
      SimulatedMachine hiddenMachine = standbyFleet.getMachine("node-3");
      sealedRun.scheduleInPhase(
          RunPhase.RUNNING,
          5_000,
          () ->
              failures.injectMachineFailure(
                  hiddenMachine, FailureKind.BROKEN_ROUTE, FailureInjector.PERMANENT));
      sealedRun.scheduleInPhase(
          RunPhase.CHECKING,
          0,
          () -> {
            failures.repairAll();
            new FailureInjector(sealedRun)
                .injectFailure(
                    Victim.COORDINATOR, FailureKind.PARTITION, FailureInjector.PERMANENT);
          });

      sealedRun.awaitEnd();

      assertThat(sealedRun.readLog().getCoordinatorStarts())
          .as(standbyFleet.simulator::formatTrace)
          .hasSize(2);
      assertThat(sealedRun.readLog().getNodeTimeline().getState("n3"))
          .isEqualTo(NodeState.UNOBSERVED);
      assertThat(sealedRun.findOutcome().map(RunOutcome::kind)).contains(RunOutcome.Kind.UNKNOWN);
      assertThat(
              new ExpectedFindings(new ReferenceModel(sealedRun, failures, false)).lacksEvidence())
          .isNotEqualTo(Certainty.NO);
    }
  }

  @Test
  void crashInTheFinalStopFailsTheRunDespiteAnOlderReportInFlight() {
    try (SimulatedFleet slowFleet =
        new SimulatedFleet(new Simulator(1), SimulatedFleet.Layout.DEDICATED, false)) {
      slowFleet.getMachine("node-3").reportDelayMillis = 1_200;
      SimulatedRun slowRun =
          new SimulatedRun(slowFleet, run.configuration, DatabaseDefect.PANICS_IN_SHUTDOWN);

      slowRun.awaitEnd();

      assertThat(slowRun.findOutcome().map(RunOutcome::kind))
          .as(slowFleet.simulator::formatTrace)
          .contains(RunOutcome.Kind.UNHEALTHY);
    }
  }
}
