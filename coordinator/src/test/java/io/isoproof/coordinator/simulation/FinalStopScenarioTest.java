package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.coordinator.simulation.FailureInjector.FailureKind;
import io.isoproof.run.config.HealthSection;
import io.isoproof.run.log.NodeState;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.ScheduleOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Failures of the coordinator, or of the agent of n3, in the final stop of a simulated fleet run.
 */
class FinalStopScenarioTest {
  private static final HealthSection HEALTH_WITH_LOG_PATTERN =
      new HealthSection(true, true, null, List.of("ERROR"));

  private final Simulator simulator = new Simulator(1);
  private final SimulatedFleet fleet =
      new SimulatedFleet(simulator, SimulatedFleet.Layout.DEDICATED, false);
  private final SimulatedMachine machine = fleet.getMachine("node-3");
  private SimulatedRun run;
  private int agentCrashCount;

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  private void startRun(DatabaseDefect defect, SimulatedRun.TestOptions options) {
    run =
        new SimulatedRun(
            fleet,
            SimulatedRun.createConfiguration(1, 30, 2, ScheduleOptions.NONE, 1, options),
            defect);
  }

  private void awaitOutcome(DatabaseDefect defect, Kind expectedKind) {
    startRun(defect, SimulatedRun.TestOptions.DEFAULT);
    awaitOutcome(expectedKind);
  }

  private void awaitOutcome(Kind expectedKind) {
    run.awaitEnd();
    assertThat(run.findOutcome().map(RunOutcome::kind))
        .as(simulator::formatTrace)
        .contains(expectedKind);
  }

  private void crashAgentOnce() {
    if (agentCrashCount == 0) {
      agentCrashCount++;
      machine.getAgent().killProcess();
      throw new Simulator.ProcessKilled();
    }
  }

  @ParameterizedTest
  @CsvSource({"NONE, VALID", "PANICS_IN_SHUTDOWN, UNHEALTHY", "HANGS_IN_SHUTDOWN, UNHEALTHY"})
  void stopIsRepeatedIfTheAgentCrashesBeforeIt(DatabaseDefect defect, Kind expectedKind) {
    machine.beforeStopRequest = this::crashAgentOnce;

    awaitOutcome(defect, expectedKind);

    assertThat(agentCrashCount).isOne();
  }

  @ParameterizedTest
  @CsvSource({"NONE, VALID", "PANICS_IN_SHUTDOWN, UNHEALTHY"})
  void stopHasItsResultIfTheAgentCrashesDuringIt(DatabaseDefect defect, Kind expectedKind) {
    machine.beforeStopResult = this::crashAgentOnce;

    awaitOutcome(defect, expectedKind);

    assertThat(agentCrashCount).isOne();
  }

  @ParameterizedTest
  @CsvSource({"false, VALID", "true, UNKNOWN"})
  void successorNeitherRestartsNorSweepsStoppedNodes(boolean sweepFails, Kind expectedKind) {
    startRun(DatabaseDefect.NONE, SimulatedRun.TestOptions.DEFAULT);
    run.database.failsRead = (_, _) -> sweepFails;
    List<SimulatedNode> stoppedNodes = new ArrayList<>();
    machine.beforeStopResult =
        () -> {
          if (stoppedNodes.isEmpty()) {
            stoppedNodes.addAll(listNodes());
            run.database.failsRead = (_, _) -> false;
            fleet.listProcesses(SimulatedCoordinator.class).forEach(SimulatedProcess::killProcess);
          }
        };

    awaitOutcome(expectedKind);

    assertThat(run.readLog().getCoordinatorStarts()).hasSize(2);
    assertThat(listNodes()).as(simulator::formatTrace).isEqualTo(stoppedNodes);
    assertThat(run.readLog().getNodeTimeline().listInterruptions()).isEmpty();
  }

  private List<SimulatedNode> listNodes() {
    return IntStream.range(0, SimulatedDatabase.NODE_COUNT)
        .mapToObj(run.database::getNode)
        .toList();
  }

  @Test
  void stopDoesNotInterruptTheStartAfterAReboot() {
    startRun(
        DatabaseDefect.NONE,
        new SimulatedRun.TestOptions(false, true, false, HealthSection.DEFAULT, null));
    run.database.recoveryMillis = 15_000;
    new FailureInjector(run).scheduleMachineFailure(24_000, machine.name, FailureKind.CRASH, 1_000);
    List<Boolean> servingStates = new ArrayList<>();
    machine.beforeStopRequest =
        () ->
            servingStates.add(
                run.database.getNode(SimulatedDatabase.DEFECTIVE_NODE_INDEX).isServing());

    awaitOutcome(Kind.VALID);

    assertThat(servingStates).containsExactly(true);
  }

  /**
   * The wait for the stops ends 21 s after the agent's last report, and that for the logs later.
   */
  @ParameterizedTest
  @CsvSource({"NONE, VALID", "PANICS_IN_SHUTDOWN, UNHEALTHY", "LOGS_ERROR_IN_SHUTDOWN, UNHEALTHY"})
  void agentThatReturnsWhileItsLogsAreAwaitedCompletesTheStop(
      DatabaseDefect defect, Kind expectedKind) {
    startRun(
        defect, new SimulatedRun.TestOptions(true, true, false, HEALTH_WITH_LOG_PATTERN, null));
    run.scheduleInPhase(
        RunPhase.SWEEPING,
        0,
        () -> {
          machine.getAgent().hung = true;
          simulator.scheduleAction(45_000, () -> machine.getAgent().hung = false);
        });

    awaitOutcome(expectedKind);

    assertThat(run.readLog().getNodeTimeline().listUnobserved()).isEmpty();
  }

  @Test
  void nodeIsNotCheckedIfItsAgentFailsEveryStop() {
    machine.beforeStopRequest =
        () -> {
          throw new IOException("the node cannot be signalled");
        };

    awaitOutcome(DatabaseDefect.NONE, Kind.UNKNOWN);

    assertThat(run.readLog().getNodeTimeline().getState("n3")).isEqualTo(NodeState.UNOBSERVED);
  }
}
