package io.isoproof.coordinator.launch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.run.config.FakePlugin;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.TestFile;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunPreparationTest {
  @TempDir Path parent;

  private RunFiles createRun(String name, String... overrides) throws IOException {
    return RunPreparation.createRun(
        new TestFile(
            FakePlugin.createConfiguration(overrides),
            new LocalSettings(List.of(), Map.of(), null, List.of(), Map.of(), false, null, 0)),
        parent.resolve(name),
        0);
  }

  private void createFinishedRun(String name, String... overrides)
      throws IOException, InterruptedException {
    RunFiles files = createRun(name, overrides);
    files.writeStatus(RunStatus.createIdle(files.readManifest(), RunOutcome.createUnknown("")));
    Thread.sleep(2); // Run IDs are ordered by their milliseconds.
  }

  @Test
  void retentionDeletesOnlyOldFinishedRunsOfTheSameTest() throws Exception {
    createRun("unfinished");
    createFinishedRun("other-test", "name=other");
    createFinishedRun("oldest");
    createFinishedRun("newer");
    Files.createDirectory(parent.resolve("unrelated"));
    assertThat(parent.resolve("oldest")).exists();
    createRun("current", "recording.keep-runs=2");
    assertThat(parent.toFile().list())
        .containsExactlyInAnyOrder("unfinished", "other-test", "newer", "unrelated", "current");
  }

  @Test
  void refusedRunDoesNotDisplaceAFinishedOne() throws Exception {
    createFinishedRun("finished");
    RunFiles refused = createRun("refused");
    refused.writeStatus(
        RunStatus.createIdle(
            refused.readManifest(), new RunOutcome(RunOutcome.Kind.BAD_INPUT, "")));

    createRun("current", "recording.keep-runs=2");

    assertThat(parent.resolve("finished")).exists();
  }

  @Test
  void usedDirectoryIsRefused() throws IOException {
    createRun("run");
    assertThatThrownBy(() -> createRun("run")).hasMessageContaining("is not empty");
  }
}
