package io.isoproof.systemtests.recorder;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.core.storage.DurableFiles;
import io.isoproof.history.run.HistoryWriter;
import io.isoproof.history.storage.RunLayout;
import io.isoproof.systemtests.IsoproofProcess;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForeignDirectoryTest {
  @TempDir private Path directory;

  @Test
  void recorderRejectsTheDirectoryOfAnotherRunWithoutAStateFile() throws Exception {
    try (HistoryWriter writer = new HistoryWriter(directory.resolve("run"), 1)) {
      writer.appendControlRecord("{\"runId\":\"other\"}");
      writer.seal();
    }
    Path copyDirectory = directory.resolve("run/recorders/imported");
    assertThat(copyDirectory.resolve(RunLayout.STATE_FILE)).doesNotExist();
    List<Path> expectedFiles = DurableFiles.listDirectory(copyDirectory);

    // The port is in use, so a recorder that accepts the directory also exits.
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      IsoproofProcess.Result result =
          IsoproofProcess.runCommand(
              directory,
              "recorder",
              "--run-id=own",
              "--index=0",
              "--directory=" + copyDirectory,
              "--addresses=127.0.0.1:" + socket.getLocalPort());

      assertThat(result.exitCode()).as("%s", result).isEqualTo(254);
      assertThat(result.standardError()).contains("belongs to run 'other', not to run 'own'");
    }
    assertThat(DurableFiles.listDirectory(copyDirectory)).isEqualTo(expectedFiles);
  }
}
