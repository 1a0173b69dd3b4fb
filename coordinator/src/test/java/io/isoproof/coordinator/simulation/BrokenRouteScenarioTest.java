package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.schedule.ScheduleOptions;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Routes that fail at the coordinator's machine, which also has an agent and a recorder. */
class BrokenRouteScenarioTest {
  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.SHARED, false);
  private final SimulatedRun run =
      new SimulatedRun(
          fleet,
          SimulatedRun.createConfiguration(1, 60, 2, ScheduleOptions.NONE, 1),
          DatabaseDefect.NONE);

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private void failMachine(String name, FailureKind kind, int durationMillis) {
    new FailureInjector(run).injectMachineFailure(fleet.getMachine(name), kind, durationMillis);
  }

  @Test
  void workloadStartsAlthoughTwoRecordersCannotReachEachOther() {
    simulator.scheduleAction(
        1_500, () -> failMachine("machine-3", FailureKind.BROKEN_ROUTE, FailureInjector.PERMANENT));

    run.awaitEnd();

    assertThat(run.hasWorkloadStarted()).as(simulator::formatTrace).isTrue();
    assertThat(run.readLog().getRecorderReplacements()).isNotEmpty();
  }

  /** The report that waits has the exit if {@code exitDelayMillis} is 0, and else precedes it. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2_000})
  void delayedReportDoesNotPostdateAnExit(int exitDelayMillis) {
    run.scheduleInPhase(
        RunPhase.RUNNING,
        5_000,
        () -> {
          SimulatedNode node = run.database.getNode(SimulatedDatabase.DEFECTIVE_NODE_INDEX);
          failMachine(node.machine.name, FailureKind.BROKEN_ROUTE, 7_000);
          simulator.scheduleAction(exitDelayMillis, () -> node.exitProcess(139));
        });

    run.awaitEnd();

    assertThat(run.readLog().getNodeTimeline().listFailures().getFirst().elapsedMillis())
        .as(simulator::formatTrace)
        .isCloseTo(5_000 + exitDelayMillis, within(1_000L));
    assertThat(simulator.formatTrace()).contains("kind=BROKEN_ROUTE");
  }

  @Test
  void oneProberDeclaresNoMachineLostWhileOtherMachinesAnswer() {
    run.scheduleInPhase(
        RunPhase.RUNNING,
        5_000,
        () -> {
          failMachine("machine-2", FailureKind.BROKEN_ROUTE, 30_000);
          for (String name : List.of("machine-3", "machine-4")) {
            SimulatedAgent agent = fleet.getMachine(name).getAgent();
            agent.hung = true;
            simulator.scheduleAction(25_000, () -> agent.hung = false);
          }
        });

    run.awaitEnd();

    assertThat(run.readLog().getMachines().listReturnedMachines())
        .as(simulator::formatTrace)
        .isEmpty();
    assertThat(run.findOutcome().map(RunOutcome::kind)).contains(RunOutcome.Kind.VALID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stalledWorkerIsRestartedOnlyIfTheRecordersDoNotReply(boolean recordersReply) {
    run.scheduleInPhase(
        RunPhase.RUNNING,
        5_000,
        () -> {
          SimulatedWorker worker = fleet.listProcesses(SimulatedWorker.class).getFirst();
          worker.throttled = recordersReply;
          worker.machine.workersCutOff = !recordersReply;
          simulator.scheduleAction(8_000, () -> worker.throttled = false);
        });

    run.awaitEnd();

    assertThat(simulator.formatTrace().contains("are cut off from the recorders"))
        .as(simulator::formatTrace)
        .isEqualTo(!recordersReply);
    assertThat(run.findOutcome().map(RunOutcome::kind)).contains(RunOutcome.Kind.VALID);
  }

  @Test
  void coordinatorThatIsCutOffDeclaresNoMachineLost() {
    run.scheduleInPhase(
        RunPhase.RUNNING, 5_000, () -> failMachine("machine-1", FailureKind.PARTITION, 25_000));

    run.awaitEnd();

    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(RunOutcome.Kind.VALID);
    assertThat(run.readLog().getMachines().listReturnedMachines()).isEmpty();
  }
}
