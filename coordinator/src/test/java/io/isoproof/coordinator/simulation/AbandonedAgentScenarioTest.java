package io.isoproof.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.log.RunPhase;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A machine is cut off from the end of the workload until the coordinator has exited. */
class AbandonedAgentScenarioTest extends SweepScenario {
  @ParameterizedTest
  @CsvSource({
    "node-1, false, false",
    "node-1, true, false",
    "node-1, true, true",
    "recorder-1, false, false",
    "recorder-1, true, false",
    "recorder-1, true, true",
    "worker-1, false, false",
    "worker-1, true, false"
  })
  void abandonTimeoutStopsTheProcessesOfAnAgentThatMissedTheEnd(
      String machineName, boolean restoresLink, boolean restartsAgent) {
    startRun(DatabaseDefect.NONE);
    SimulatedMachine machine = fleet.getMachine(machineName);
    run.scheduleInPhase(RunPhase.HEALING, 0, () -> machine.isolated = true);
    run.awaitEnd();
    machine.isolated = !restoresLink;
    if (restartsAgent) {
      machine.getAgent().killProcess();
    }
    long timeoutMillis = SimulatedAgent.ABANDON_TIMEOUT.toMillis();

    simulator.sleepMillis(timeoutMillis / 2);
    assertThat(run.getHost(machine).hasLiveProcess()).as(simulator::formatTrace).isTrue();

    simulator.sleepMillis(timeoutMillis / 2 + 30_000);
    assertThat(run.streamHosts())
        .as(simulator::formatTrace)
        .noneMatch(SimulatedRunHost::hasLiveProcess);
  }
}
