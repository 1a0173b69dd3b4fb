package io.isoproof.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.api.NodeCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DaemonMembershipTest {
  /** The daemon is older than whatever follows the script. */
  private static final String DAEMON_SCRIPT =
      "setsid --fork %s sh -c 'echo $$ > daemon.pid; exec sleep 600'; until test -s daemon.pid; do sleep 0.01; done; sleep 0.05; touch started; ";

  @TempDir Path directory;

  @Test
  void killReachesADaemonWithoutTheEnvironmentOfItsNode() throws IOException {
    var command =
        new NodeCommand.Foreground(
            List.of("sh", "-c", DAEMON_SCRIPT.formatted("env -i") + "exec sleep 600"));
    var node =
        new ChildProcess(
            command,
            new LaunchPlan(command, directory, null),
            directory.resolve("log"),
            directory.resolve("exit-codes"),
            _ -> {});
    node.releaseBarrier();

    verifyKillReachesDaemon(node.getTree());
    assertThat(node.awaitExitCode()).isPresent();
  }

  @ParameterizedTest
  @ValueSource(strings = {"env", "env -i"})
  void killReachesADaemonThatIsOlderThanItsService(String prefix) throws IOException {
    var command =
        new NodeCommand.Service(
            List.of(
                "sh", "-c", DAEMON_SCRIPT.formatted(prefix) + "setsid sleep 600 & echo $! > pid"),
            List.of("true"),
            List.of("cat", "pid"),
            List.of());

    verifyKillReachesDaemon(
        new ServiceStart("n1", command, directory).startService(directory.resolve("log"), _ -> {}));
  }

  private void verifyKillReachesDaemon(ProcessTree tree) throws IOException {
    Polling.waitUntil(Duration.ofSeconds(60), () -> Files.exists(directory.resolve("started")));
    long pid = Long.parseLong(Files.readString(directory.resolve("daemon.pid")).strip());
    ProcessEntry daemon = ProcessEntry.find(pid).orElseThrow();
    try {
      tree.kill();

      assertThat(daemon.isAlive()).isFalse();
    } finally {
      ProcessTree.killProcesses(List.of(daemon));
    }
  }
}
