package io.isoproof.coordinator.launch;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.run.config.FakePlugin;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.TestFile;
import io.isoproof.run.state.RunFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RunPreparationTest {
  @TempDir Path parent;

  private RunFiles createRun(String name) throws IOException {
    return RunPreparation.createRun(
        new TestFile(
            FakePlugin.createConfiguration(),
            new LocalSettings(List.of(), Map.of(), null, List.of(), Map.of(), false, null, 0)),
        null,
        parent.resolve(name),
        0);
  }

  @Test
  void usedDirectoryIsRefused() throws IOException {
    createRun("run");
    assertThatThrownBy(() -> createRun("run")).hasMessageContaining("is not empty");
  }
}
