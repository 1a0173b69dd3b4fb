package io.isoproof.agent.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.service.ProcessControl.StopResult;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class CleanStopTest {
  private static final int FAILED_STOP_EXIT_CODE = 101;

  @TempDir Path directory;

  /** Stops a server that exits with {@link #FAILED_STOP_EXIT_CODE} on SIGTERM. */
  private StopResult stopFailingServer(boolean killsWatcher) throws Exception {
    String script =
        "trap 'exit %d' TERM; echo $$; while :; do sleep 0.1; done"
            .formatted(FAILED_STOP_EXIT_CODE);
    return stopServer(List.of("bash", "-c", script), killsWatcher, Duration.ofMinutes(10));
  }

  /** The server that {@code command} starts must print its process ID. */
  private StopResult stopServer(List<String> command, boolean killsWatcher, Duration timeout)
      throws Exception {
    String marker = UUID.randomUUID().toString();
    Path codeFile = directory.resolve("exit-code");
    ProcessBuilder builder = new ProcessBuilder();
    ExitWatcher.wrapCommand(builder, Commands.concatenate(List.of("setsid"), command), codeFile);
    Process watcherProcess = builder.start();
    long serverPid = Long.parseLong(watcherProcess.inputReader().readLine());
    ProcessEntry server = ProcessEntry.find(serverPid).orElseThrow();
    ProcessTree tree = ProcessTree.identify(server.sessionId(), marker);
    try {
      var watcher =
          new ExitWatcher(ProcessTree.identify(watcherProcess.pid(), marker), codeFile.toString());
      if (killsWatcher) {
        watcherProcess.toHandle().destroyForcibly();
        watcherProcess.waitFor();
      }
      var incarnation =
          new Incarnation(tree, Signal.TERM, false, directory.toString(), watcher, null);
      return new CleanStop(
              "n1", incarnation, List.of(), null, () -> List.of(server), directory.resolve("log"))
          .stopProcess(Role.NODE, timeout, () -> {});
    } finally {
      tree.kill();
    }
  }

  @Test
  void failedStopHasItsExitCode() throws Exception {
    assertThat(stopFailingServer(false))
        .isEqualTo(new StopResult(false, OptionalInt.of(FAILED_STOP_EXIT_CODE)));
  }

  @Test
  @ExpectedToFail(
      value = "a node without its exit watcher stops like a service",
      withExceptions = AssertionError.class)
  void failedStopIsNotCleanAfterTheExitWatcherWasKilled() throws Exception {
    assertThat(stopFailingServer(true)).isNotEqualTo(new StopResult(false, OptionalInt.empty()));
  }

  @Test
  @ExpectedToFail(
      value = "the wrapper exits on the stop signal, and the orphan's exit code is lost",
      withExceptions = AssertionError.class)
  void serverThatExitsJustBeforeTheTimeoutStopsCleanly() throws Exception {
    String script = "trap 'sleep 29.5; exit 0' TERM; echo $$; while :; do sleep 0.1; done";
    List<String> command = List.of("bash", "-c", "trap : EXIT; bash -c \"$0\"", script);
    assertThat(stopServer(command, false, Duration.ofSeconds(30)))
        .isEqualTo(new StopResult(false, OptionalInt.empty()));
  }
}
