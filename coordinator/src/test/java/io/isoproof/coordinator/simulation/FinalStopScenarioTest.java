package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.NodeState;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.outcome.RunOutcome.Kind;
import io.isoproof.run.schedule.ScheduleOptions;
import java.io.IOException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Failures of the agent of n3 in the final stop of a simulated fleet run. */
class FinalStopScenarioTest {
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

  private void awaitOutcome(DatabaseDefect defect, Kind expectedKind) {
    run =
        new SimulatedRun(
            fleet, SimulatedRun.createConfiguration(1, 30, 2, ScheduleOptions.NONE), defect);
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
