package io.isoproof.systemtests.plugins;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.systemtests.TestRun;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs Redis under a shell that reports a failed shutdown a moment after the server's exit. */
@Requires(Prerequisite.REDIS)
class WrappedStopTest {
  @Test
  void failedStopUnderAWrapperExitsWithFour(@TempDir Path directory) throws Exception {
    Path testFile =
        RedisRuns.writeTestFile(
            directory,
            RedisRuns.TUTORIAL.resolve("python/redis_client.py"),
            """
        nodes: 1
        options:
          start-command: >
            redis-server --protected-mode no --bind "$ISOPROOF_HOST" --port "$ISOPROOF_PORT"
            --appendonly yes --appendfsync always; sleep 0.1; exit 101
        """);

    try (TestRun run =
        new TestRun(
            directory.resolve("run"),
            RedisRuns.createRunCommand(testFile, List.of("kind: restart")))) {
      RedisRuns.awaitHealedFaults(run, 1);
      run.stopAfterCoverage();
      assertThat(run.awaitExit(4).standardOutput()).contains("node-exits", "exited with code 101");
    }
  }
}
