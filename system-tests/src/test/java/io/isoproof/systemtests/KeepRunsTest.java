package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeepRunsTest {
  @TempDir private Path directory;

  @Test
  void runDeletesItsPredecessorOnlyAfterItHasFinished() throws Exception {
    Files.writeString(
        directory.resolve("test.yaml"),
        """
        duration: 1h
        database: {nodes: 1}
        workload: {rate: 200}
        recording: {keep-runs: 1}
        faults: none
        """);
    try (TestRun first = startRun("first")) {
      first.stopAfterCoverage();
      first.awaitExit(0);
    }

    try (TestRun second = startRun("second")) {
      second.awaitCoverage();
      assertThat(directory.resolve("first/results.json")).exists();
      second.requestStop();
      second.awaitExit(0);
    }

    assertThat(directory.resolve("first")).doesNotExist();
    assertThat(directory.resolve("second/results.json")).exists();
  }

  private TestRun startRun(String name) throws Exception {
    return new TestRun(
        directory.resolve(name),
        IsoproofProcess.createBuilder("run", "test.yaml", "--directory", name));
  }
}
