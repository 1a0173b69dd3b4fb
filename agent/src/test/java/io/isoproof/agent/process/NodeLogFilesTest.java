package io.isoproof.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.core.storage.RunDirectory;
import io.isoproof.workload.SecretRedactor;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeLogFilesTest {
  @TempDir Path root;

  private Path writeLog(String path) throws IOException {
    Path file = root.resolve(path);
    Files.createDirectories(file.getParent());
    return Files.writeString(file, path + " 0nly-me\n");
  }

  private void storeLogs(Path... logFiles) throws IOException {
    NodeLogFiles.storeLogs(
        new RunDirectory(root),
        new RedactedOutputs(root.resolve("agents/a1")),
        "n1",
        List.of(logFiles),
        new SecretRedactor(List.of("0nly-me")));
  }

  @Test
  void rotatedLogsOfTheNodesDirectoryAreCopied() throws IOException {
    writeLog("logs/n1.log");
    writeLog("nodes/n1/server.log.1");
    writeLog("system/service.log.1");

    storeLogs(writeLog("nodes/n1/server.log"), writeLog("system/service.log"));

    assertThat(root.resolve("logs").toFile().list())
        .containsExactlyInAnyOrder("n1.log", "n1.server.log", "n1.server.log.1", "n1.service.log");
    assertThat(root.resolve("logs/n1.server.log.1")).hasContent("nodes/n1/server.log.1 [redacted]");
  }

  @Test
  void logsOfTheSameNameAreAllKept() throws IOException {
    writeLog("logs/n1.log");

    storeLogs(
        writeLog("nodes/n1/a/server.log"),
        writeLog("nodes/n1/b/server.log"),
        writeLog("nodes/n1/log"));

    assertThat(root.resolve("logs/n1.log")).hasContent("logs/n1.log [redacted]");
    assertThat(root.resolve("logs/n1.2.log")).hasContent("nodes/n1/log [redacted]");
    assertThat(root.resolve("logs/n1.server.log")).hasContent("nodes/n1/a/server.log [redacted]");
    assertThat(root.resolve("logs/n1.2.server.log")).hasContent("nodes/n1/b/server.log [redacted]");
  }
}
