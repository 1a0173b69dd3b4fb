package io.isoproof.systemtests.agent;

import static io.isoproof.systemtests.agent.AgentFixture.RUN_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.RunCompletion;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@ExtendWith(EnvironmentExtension.class)
class RunningNodeLogTest {
  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  @ExpectedToFail("An agent also serves what a node has logged since the redaction")
  void secretThatIsLoggedAfterTheRunIsNotServed(Environment environment, @TempDir Path directory)
      throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of())) {
      agent.startRun(RUN_ID, 1, Map.of("password", "secret-4711"));
      agent.call(new AgentRequest.EndRun(true, false, "{}", RunCompletion.FINISHED));
      Files.writeString(
          agent.resolveRunFile("logs/n1.log"), "login secret-4711\n", StandardOpenOption.APPEND);

      byte[] servedLog = agent.call(new AgentRequest.ReadFile(RUN_ID, "logs/n1.log", 0));
      agent.openRun("run2", 1, Map.of()); // Stops n1.

      assertThat(servedLog).asString().doesNotContain("secret-4711");
    }
  }
}
