package io.isoproof.databases.external;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Requires(Prerequisite.PYTHON)
class ProgramPoolTest {
  /** In a run, the first user appends the marker, and a worker is the second. */
  @Test
  @Timeout(120)
  void waitingUserGetsAReleasedProgramWhileAnotherIsStillStarting(@TempDir Path directory)
      throws Exception {
    String command =
        "mkdir %1$s/first && exec python3 src/test/resources/faulty_program.py; mkdir %1$s/second; exec cat 3>&1 >/dev/null"
            .formatted(directory);
    Map<String, String> options =
        Map.of("client-command", command, "workers-per-program", "1", "settings", "");
    try (ProgramPool pool =
        new ProgramPool(new Cluster("run1", List.of(new Node(0, "n1", "127.0.0.1", 1)), options))) {
      ClientProgram initializedProgram = pool.acquireProgram();
      FutureTask<ClientProgram> secondUser = new FutureTask<>(pool::acquireProgram);
      Thread.startVirtualThread(secondUser);
      while (!Files.exists(directory.resolve("second"))) {
        Thread.sleep(10);
      }

      pool.releaseProgram(initializedProgram);

      long timeoutSeconds = ClientProgram.ADMINISTRATION_TIMEOUT.toSeconds() / 3;
      assertThat(secondUser.get(timeoutSeconds, TimeUnit.SECONDS)).isSameAs(initializedProgram);
    }
  }
}
