package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.core.storage.DurableFiles;
import io.isoproof.history.run.RunHistory;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@ExtendedTest
class LostHistoryTest {
  @TempDir Path directory;

  @Test
  void healStartsNoSecondHistoryOnEmptyRecorders() throws Exception {
    String testFile = "duration: 1h\nfaults: none\ndatabase: {nodes: 1}\nworkload: {rate: 200}\n";
    try (TestRun run = new TestRun(directory.resolve("run"), testFile)) {
      run.awaitCommits();
      run.killHarness();
      DurableFiles.deleteRecursively(run.getDirectory().resolve("recorders"));

      for (int attempt = 0; attempt < 2; attempt++) {
        IsoproofProcess.Result heal = run.runCommand("heal");

        assertThat(heal.standardOutput())
            .as("%s", heal)
            .contains("no longer have this run's history");
        assertThat(RunHistory.findSeal(run.getDirectory())).isEmpty();
        assertThat(run.findProcesses("")).isEmpty();
      }
    }
  }
}
