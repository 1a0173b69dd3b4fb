package io.isoproof.systemtests.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.core.fault.FaultTypes;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@ExtendWith(EnvironmentExtension.class)
class UpgradeFaultTest {
  private static Fault createUpgrade(String version) {
    return new Fault.ProcessFault("upgrade", Map.of("version", version), List.of("n1"));
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void nodeKeepsTheVersionOfItsLastUpgradeThatStoppedIt(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = new AgentFixture(environment, directory, Map.of())) {
      agent.startRun(AgentFixture.RUN_ID, 2, Map.of("version", "1"));
      agent.markReady("n1");
      agent.applyFault(1, createUpgrade("2"));
      agent.killAgent();
      agent.startAgent();
      agent.rejoinRun(2);
      agent.healFault(1);

      agent.killAgent();
      agent.startAgent();
      agent.rejoinRun(3);
      agent.awaitNode("n1");
      agent.applyFault(2, new Fault.ProcessFault(FaultTypes.CRASH, List.of("n1", "n2")));
      agent.healFault(2);
      agent.awaitNode("n1");

      agent.call(new AgentRequest.StopProcess("n1", Duration.ofSeconds(20)));
      agent.expectNoEffect(3, createUpgrade("3"));
      agent.call(new AgentRequest.StartNode("n1", true));
      agent.awaitNode("n1");
      agent.markReady("n1");

      assertThat(agent.resolveRunFile("nodes/n1/versions")).hasContent("1\n2\n2\n2");
      assertThat(agent.resolveRunFile("nodes/n2/versions")).hasContent("1\n1");
      assertThat(agent.getProcess("n1").events())
          .filteredOn(event -> event.kind() == ProcessEvent.Kind.READY)
          .map(ProcessEvent::version)
          .containsExactly(null, "2");
    }
  }
}
