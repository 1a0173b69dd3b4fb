package io.isoproof.systemtests.plugins;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.systemtests.TestRun;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The plugin's health rules get the options of each node's own cluster. */
@Requires(Prerequisite.REDIS)
class ClusterOptionsTest {
  @TempDir private Path directory;

  /** Each node logs a crash, and ends its final stop with the code 7. */
  @Test
  void crashPatternAndNormalExitCodesApplyOnlyToTheirCluster() throws Exception {
    Files.writeString(
        directory.resolve("node.sh"),
        """
        trap 'kill $!; wait; exit 7' TERM
        echo thread crashed
        redis-server --bind "$ISOPROOF_HOST" --port "$ISOPROOF_PORT" --protected-mode no --save '' &
        wait
        exit 7
        """);
    Path testFile =
        RedisRuns.writeTestFile(
            directory,
            RedisRuns.TUTORIAL.resolve("python/redis_client.py"),
            """
            nodes: 1
            clusters: 3
            cluster-options:
              c1: {normal-exit-codes: 7}
              c2: {normal-exit-codes: 7, crash-log-pattern: thread crashed}
            options:
              start-command: exec sh "${TEST_DIRECTORY}/node.sh"
              supervisor: true
            """);

    try (TestRun run =
        new TestRun(directory.resolve("run"), RedisRuns.createRunCommand(testFile, List.of()))) {
      run.stopAfterCoverage();
      run.awaitExit(4);

      assertThat(run.readResults().get("clusters").findValuesAsText("outcome"))
          .containsExactly("valid", "unhealthy", "unhealthy");
    }
  }
}
