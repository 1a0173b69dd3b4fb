package io.isoproof.systemtests.agent;

import static io.isoproof.systemtests.agent.AgentFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@ExtendWith(EnvironmentExtension.class)
class AgentReportTest {
  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void workersPhaseChangesAreReportedWhateverTheInterval(
      Environment environment, @TempDir Path directory) throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of())) {
      agent.startRun(AgentFixture.RUN_ID, 1, Map.of());
      agent.setReportInterval(3_600);
      agent.startRecorderAndWorker();
      waitUntil("the first status is reported", () -> !agent.listWorkerStatuses().isEmpty());

      agent.call(new AgentRequest.SendToWorker("w1", new WorkerRequest.Start(0)));
      awaitPhase(agent, WorkerStatus.Phase.RUNNING);
      agent.call(new AgentRequest.SendToWorker("w1", new WorkerRequest.Stop()));
      awaitPhase(agent, WorkerStatus.Phase.IDLE);

      assertThat(agent.reports).filteredOn(report -> !report.workerStatuses().isEmpty()).hasSize(3);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void agentProbesAClosedPortAndCallsThePluginForTheCoordinator(
      Environment environment, @TempDir Path directory) throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of())) {
      agent.openRun(AgentFixture.RUN_ID, 1, Map.of());
      AgentDescription own = agent.call(new AgentRequest.Describe());

      assertThat(agent.call(new AgentRequest.ProbeMachine(own.host(), own.firstPort()))).isTrue();
      assertThat(agent.call(new AgentRequest.CheckReadiness("n1"))).isTrue();
      assertThat(agent.call(new AgentRequest.SetUpCluster(0, false))).isTrue();
      assertThatThrownBy(() -> agent.call(new AgentRequest.CheckReadiness("n2")))
          .hasMessageContaining("has no node named n2");
    }
  }

  private static void awaitPhase(AgentFixture agent, WorkerStatus.Phase phase) throws IOException {
    waitUntil(phase + " is reported", () -> agent.listWorkerStatuses().getLast().phase() == phase);
  }
}
