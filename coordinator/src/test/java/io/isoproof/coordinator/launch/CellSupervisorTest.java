package io.isoproof.coordinator.launch;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorLaunch;
import io.isoproof.run.config.FakePlugin;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.transport.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CellSupervisorTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"options", "clusterOptions/0", "secrets"})
  void rootCannotSetALocalOptionOrAPath(String source) throws Exception {
    LocalSettings.FleetSection fleet =
        new LocalSettings.FleetSection(
            List.of("127.0.0.1:1"), "/root-credentials", 1, Duration.ZERO);
    ObjectNode manifest =
        Json.MAPPER.valueToTree(
            new RunManifest(
                "run_1",
                FakePlugin.createConfiguration(),
                new LocalSettings(
                    List.of("/root.jar"), Map.of(), null, List.of(), Map.of(), false, fleet, 0),
                "127.0.0.1:1",
                null,
                false));
    boolean isSecret = source.equals("secrets");
    if (!isSecret) {
      manifest.withObject("/configuration/database/" + source).put("program", "true");
    }
    AgentRequest.StartCoordinator request =
        new AgentRequest.StartCoordinator(
            "run_1", manifest, isSecret ? Map.of("program", "true") : Map.of(), false);
    RunFiles files = new RunFiles(directory);

    new CellSupervisor(files, new CoordinatorLaunch(request, null, List.of(), Map.of()))
        .superviseCell();

    RunOutcome outcome = files.readOutcome().orElseThrow();
    assertThat(outcome.kind()).isEqualTo(RunOutcome.Kind.BAD_INPUT);
    assertThat(outcome.summary()).contains("has no option 'program' of scope");
    assertThat(files.readManifest().localSettings().pluginJars()).isEmpty();
    assertThat(files.readManifest().findCredentialsDirectory(files.directory())).isEmpty();
  }
}
