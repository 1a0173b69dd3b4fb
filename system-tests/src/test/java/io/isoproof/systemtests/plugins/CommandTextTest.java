package io.isoproof.systemtests.plugins;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.TestRun;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a service whose commands contain a password that no pattern would recognize. */
@Requires(Prerequisite.REDIS)
class CommandTextTest {
  private final String password = UUID.randomUUID().toString();

  @TempDir private Path directory;

  @Test
  void runStoresNoCommandAndHealStillUsesTheStopCommand() throws Exception {
    ProcessBuilder builder =
        RedisRuns.createRunCommand(writeTestFile(), List.of("kind: crash", "kind: crash"));
    builder.command().add("--leave-db-running");
    try (TestRun run = new TestRun(directory.resolve("run"), builder)) {
      RedisRuns.awaitHealedFaults(run, 2);
      run.stopAfterCoverage();
      IsoproofProcess.waitUntil("the run has ended", () -> !run.getLauncher().isAlive());
      try {
        assertThat(directory.resolve("stopped")).doesNotExist();
        try (Stream<Path> files = Files.walk(directory.resolve("run"))) {
          assertThat(files.filter(Files::isRegularFile))
              .allSatisfy(file -> assertThat(file).content(ISO_8859_1).doesNotContain(password));
        }
      } finally {
        RedisRuns.runCommand(directory, IsoproofProcess.createBuilder("heal", "run"), 0);
      }
      run.awaitExit(0);
    }

    assertServerStopped();
  }

  @Test
  void conformanceStopsItsNodes() throws Exception {
    RedisRuns.runCommand(directory, RedisRuns.createConformanceCommand(writeTestFile()), 0);

    assertServerStopped();
  }

  private void assertServerStopped() throws IOException {
    assertThat(directory.resolve("stopped")).exists();
    long pid = Long.parseLong(Files.readString(directory.resolve("stopped")).strip());
    assertThat(ProcessHandle.of(pid).flatMap(process -> process.info().command())).isEmpty();
  }

  private Path writeTestFile() throws IOException {
    return RedisRuns.writeTestFile(
        directory,
        RedisRuns.TUTORIAL.resolve("python/redis_client.py"),
        """
        nodes: 1
        options:
          start-command: >
            DB_PASS=%1$s redis-server --daemonize yes --pidfile redis.pid --protected-mode no
            --bind "$ISOPROOF_HOST" --port "$ISOPROOF_PORT" --appendonly yes --appendfsync always
          stop-command: >
            cp redis.pid "${TEST_DIRECTORY}/stopped"; DB_PASS=%1$s kill "$(cat redis.pid)"
          pid-command: cat redis.pid
        """
            .formatted(password));
  }
}
