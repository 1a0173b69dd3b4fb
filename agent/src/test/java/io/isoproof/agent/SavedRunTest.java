package io.isoproof.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.config.AgentConfiguration;
import io.isoproof.api.Cluster;
import io.isoproof.core.config.RunAssignment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SavedRunTest {
  @TempDir Path parent;

  private SavedRun saveRun(String runId, boolean isLocal) throws IOException {
    Map<String, Object> settings =
        new HashMap<>(Map.of("name", "agent", "directory", parent.resolve("original").toString()));
    settings.put("owner-pid", isLocal ? 1 : null);
    SavedRun saved =
        new SavedRun(
            AgentConfiguration.load(null, settings),
            new RunAssignment("plugin", new Cluster(runId, List.of(), Map.of()), List.of(), false),
            false,
            false);
    saved.writeFile();
    return saved;
  }

  @ParameterizedTest
  @CsvSource({"true, renamed/agents/agent", "false, renamed/first/agents/agent"})
  void renamedRunIsHealedWhereItIsNow(boolean isLocal, String expectedDirectory)
      throws IOException {
    saveRun("first", isLocal);
    Path renamed = Files.move(parent.resolve("original"), parent.resolve("renamed"));
    saveRun("second", isLocal);

    assertThat(SavedRun.findAll(renamed))
        .map(SavedRun::resolveStateDirectory)
        .containsExactly(parent.resolve(expectedDirectory));
  }

  @Test
  void copyOfARunDefersToTheOriginalWhoseAgentMayBeRunning() throws IOException {
    Path original = saveRun("first", true).resolveStateDirectory();
    Path copy = Files.createDirectories(parent.resolve("copy/agents/agent"));
    Files.copy(original.resolve("run.json"), copy.resolve("run.json"));

    assertThat(SavedRun.findAll(parent.resolve("copy")))
        .map(SavedRun::resolveStateDirectory)
        .containsExactly(original);
  }
}
