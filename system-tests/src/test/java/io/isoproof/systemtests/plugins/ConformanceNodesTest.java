package io.isoproof.systemtests.plugins;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How {@code conformance} supervises the nodes that it starts. */
@Requires(Prerequisite.REDIS)
class ConformanceNodesTest {
  private static final String SERVER =
      "redis-server --bind $ISOPROOF_HOST --port $ISOPROOF_PORT --protected-mode no --dir $PWD";

  @TempDir private Path directory;

  @Test
  void reportsTheExitOfANodeWithoutWaitingForItsReadiness() throws Exception {
    String output = runConformance(1, "start-command: echo unknown setting; exit 7");

    assertThat(output).containsPattern("FAIL +node-exits +n1 exited with code 7.*unknown setting");
  }

  @Test
  void restartsANodeAfterANormalExit() throws Exception {
    String output =
        runConformance(
            1,
            "start-command: mkdir started || exit 8; echo no quorum; exit 7",
            "normal-exit-pattern: no quorum");

    assertThat(output).containsPattern("FAIL +node-exits +n1 exited with code 8");
  }

  @Test
  void refusesAMainProcessThatDoesNotOwnThePort() throws Exception {
    String output = runConformance(254, "start-command: " + SERVER + " & wait");

    assertThat(output).contains("main process", "exec", "pid-command", "supervisor");
  }

  @Test
  void refusesADaemonWithoutAProcessIdCommand() throws Exception {
    String output = runConformance(254, "start-command: (sleep 30; " + SERVER + ") &");

    assertThat(output).contains("left processes running", "exec", "pid-command");
  }

  @Test
  @Requires(Prerequisite.ROOT)
  void nodeOfAnotherUserReachesItsDirectory() throws Exception {
    String output = runConformance(0, "start-command: " + SERVER, "run-as: nobody");

    assertThat(output).contains("20 of 20 checks passed");
  }

  private String runConformance(int expectedExitCode, String... options) throws Exception {
    Path testFile =
        RedisRuns.writeTestFile(
            directory,
            RedisRuns.TUTORIAL.resolve("python/redis_client.py"),
            "nodes: 1\noptions:\n" + String.join("\n", options).indent(2));
    ProcessBuilder command = RedisRuns.createConformanceCommand(testFile);
    command.command().add("--set=timeouts.startup=1h");
    return RedisRuns.runCommand(directory, command, expectedExitCode);
  }
}
