package io.isoproof.agent.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ExitCodeReader;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.service.ProcessControl.StopResult;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Requires(Prerequisite.PYTHON)
class CleanStopTest {
  private static final int FAILED_STOP_EXIT_CODE = 101;

  /** Runs its arguments, and reaps their orphans at once, which a container's init may not do. */
  private static final String REAPER_SCRIPT =
      """
      import contextlib, ctypes, os, sys
      ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)  # PR_SET_CHILD_SUBREAPER
      os.posix_spawnp(sys.argv[1], sys.argv[1:], os.environ)
      with contextlib.suppress(ChildProcessError):
          while True:
              os.wait()
      """;

  @TempDir Path directory;

  /** False closes the stop's pidfds before any exit, which gives the results of an old kernel. */
  private boolean keepsPidfds = true;

  private static void assumeExitCodesInPidfds() {
    assumeTrue(ExitCodeReader.isSupportedByKernel(), "this test needs Linux 6.15");
  }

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
    Process reaper =
        builder
            .command(
                Commands.concatenate(List.of("python3", "-c", REAPER_SCRIPT), builder.command()))
            .start();
    long serverPid = Long.parseLong(reaper.inputReader().readLine());
    ProcessEntry server = ProcessEntry.find(serverPid).orElseThrow();
    ProcessTree tree = ProcessTree.identify(server.sessionId(), marker);
    try (ExitCodeReader reader = new ExitCodeReader()) {
      var watcher =
          new ExitWatcher(
              ProcessTree.identify(ProcessEntry.find(tree.pid()).orElseThrow().parentPid(), marker),
              codeFile.toString());
      if (killsWatcher) {
        ProcessTree.killProcesses(ProcessEntry.find(watcher.process().pid()).stream().toList());
      }
      var incarnation =
          new Incarnation(tree, Signal.TERM, false, directory.toString(), watcher, null);
      return new CleanStop(
              "n1", incarnation, List.of(), null, () -> List.of(server), directory.resolve("log"))
          .stopProcess(Role.NODE, timeout, keepsPidfds ? () -> {} : reader::close, reader);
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
  void failedStopIsNotCleanAfterTheExitWatcherWasKilled() throws Exception {
    assumeExitCodesInPidfds();
    assertThat(stopFailingServer(true))
        .isEqualTo(new StopResult(false, OptionalInt.of(FAILED_STOP_EXIT_CODE)));
  }

  @Test
  @ExpectedToFail(
      value = "before Linux 6.15, a node without its exit watcher stops like a service",
      withExceptions = AssertionError.class)
  void failedStopIsNotCleanWithoutAnExitWatcherOrPidfds() throws Exception {
    keepsPidfds = false;
    assertThat(stopFailingServer(true)).isNotEqualTo(new StopResult(false, OptionalInt.empty()));
  }

  @EnabledIfSystemProperty(named = "isoproof.extendedTests", matches = "true")
  @Test
  void serverThatExitsJustBeforeTheTimeoutStopsCleanly() throws Exception {
    assumeExitCodesInPidfds();
    verifyLateExitIsClean();
  }

  @EnabledIfSystemProperty(named = "isoproof.extendedTests", matches = "true")
  @Test
  @ExpectedToFail(
      value = "before Linux 6.15, the exit code of a reaped orphan is lost",
      withExceptions = AssertionError.class)
  void serverThatExitsJustBeforeTheTimeoutStopsCleanlyWithoutPidfds() throws Exception {
    keepsPidfds = false;
    verifyLateExitIsClean();
  }

  /** The server exits in the last tenth of the timeout, and after its wrapper. */
  private void verifyLateExitIsClean() throws Exception {
    String script =
        "trap 'sleep 27.1; while kill -0 $PPID; do sleep 0.05; done 2>&-; exit 0' TERM; echo $$; while :; do sleep 0.1; done";
    List<String> command = List.of("bash", "-c", "trap : EXIT; bash -c \"$0\"", script);
    assertThat(stopServer(command, false, Duration.ofSeconds(30)))
        .isEqualTo(new StopResult(false, OptionalInt.empty()));
  }

  /**
   * Stops bash script {@code wrapper}, in which SERVER is a server that exits with 0 on SIGTERM.
   */
  private StopResult stopWrapper(String wrapper) throws Exception {
    // The server reports its start once its wrapper waits.
    String script =
        "trap 'exit 0' TERM; until grep -q wait /proc/$PPID/wchan; do sleep 0.01; done; echo $$; while :; do sleep 0.1; done";
    return stopServer(
        List.of("bash", "-c", wrapper.replace("SERVER", "bash -c \"$0\""), script),
        false,
        Duration.ofSeconds(20));
  }

  @Test
  void wrapperThatPollsItsServerStopsCleanly() throws Exception {
    assertThat(
            stopWrapper(
                "SERVER & pid=$!; trap 'kill $pid; wait $pid; exit $?' TERM; while kill -0 $pid; do sleep 1; done; exit 3"))
        .isEqualTo(new StopResult(false, OptionalInt.empty()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, FAILED_STOP_EXIT_CODE})
  void wrapperReportsTheFailureOfAnotherProcess(int exitCode) throws Exception {
    if (exitCode == 1) {
      assumeExitCodesInPidfds();
    }
    String wrapper =
        """
        (trap 'exit %d' TERM; touch %2$s; while :; do sleep 0.1; done) & engine=$!
        until test -e %2$s; do sleep 0.01; done
        trap 'kill $engine; wait $engine; exit $?' TERM
        SERVER & wait
        """
            .formatted(exitCode, directory.resolve("started"));
    assertThat(stopWrapper(wrapper)).isEqualTo(new StopResult(false, OptionalInt.of(exitCode)));
  }

  @Test
  @ExpectedToFail(
      value = "the code of the failed kill cannot be told from that of a failed shutdown step",
      withExceptions = AssertionError.class)
  void exitTrapThatKillsTheExitedServerStopsCleanly() throws Exception {
    assertThat(stopWrapper("set -e; SERVER & pid=$!; trap 'kill $pid' EXIT; wait $pid"))
        .isEqualTo(new StopResult(false, OptionalInt.empty()));
  }

  @EnabledIfSystemProperty(named = "isoproof.extendedTests", matches = "true")
  @Test
  void processThatHangsUnderAWaitingWrapperExceedsTheTimeout() throws Exception {
    assertThat(stopWrapper("trap '' TERM; sleep 600 & trap wait TERM; SERVER & wait"))
        .isEqualTo(new StopResult(true, OptionalInt.empty()));
  }

  @EnabledIfSystemProperty(named = "isoproof.extendedTests", matches = "true")
  @Test
  void foregroundCommandThatDefersATrapIsNoHang() throws Exception {
    assertThat(stopWrapper("trap 'kill $!' TERM; SERVER & sleep 600"))
        .isEqualTo(new StopResult(false, OptionalInt.empty()));
  }

  @EnabledIfSystemProperty(named = "isoproof.extendedTests", matches = "true")
  @Test
  void serverThatOnlyItsWrapperCanStopGetsHalfOfTheTimeout() throws Exception {
    assumeExitCodesInPidfds();
    verifyTranslatedStopIsClean(3);
  }

  @EnabledIfSystemProperty(named = "isoproof.extendedTests", matches = "true")
  @Test
  @ExpectedToFail(
      value = "the wrapper gets the signal only after half of the timeout",
      withExceptions = AssertionError.class)
  void serverThatOnlyItsWrapperCanStopGetsTheWholeTimeout() throws Exception {
    verifyTranslatedStopIsClean(15);
  }

  private void verifyTranslatedStopIsClean(int shutdownSeconds) throws Exception {
    String script =
        "trap : TERM; trap 'sleep %d; exit 0' USR1; echo $$; while :; do sleep 0.1; done"
            .formatted(shutdownSeconds);
    String wrapper = "trap 'kill -USR1 $!; wait $!; exit $?' TERM; bash -c \"$0\" & wait";
    assertThat(stopServer(List.of("bash", "-c", wrapper, script), false, Duration.ofSeconds(20)))
        .isEqualTo(new StopResult(false, OptionalInt.empty()));
  }

  @Test
  void wrapperOfAPipelineExitsOnItsOwn() throws Exception {
    assertThat(stopWrapper("trap 'exit 0' TERM; SERVER | cat; exit 3"))
        .isEqualTo(new StopResult(false, OptionalInt.of(3)));
  }

  @EnabledIfSystemProperty(named = "isoproof.extendedTests", matches = "true")
  @Test
  void serverThatResetsItsHandlerGetsNoSecondSignal() throws Exception {
    assertThat(stopSlowServer("signal.SIG_DFL", FAILED_STOP_EXIT_CODE))
        .isEqualTo(new StopResult(false, OptionalInt.of(FAILED_STOP_EXIT_CODE)));
  }

  @EnabledIfSystemProperty(named = "isoproof.extendedTests", matches = "true")
  @Test
  @ExpectedToFail(
      value = "the wrapper forwards the signal that it gets after half of the timeout",
      withExceptions = AssertionError.class)
  void serverThatAbortsOnASecondSignalStopsCleanly() throws Exception {
    assumeExitCodesInPidfds();
    assertThat(stopSlowServer("lambda *_: os._exit(1)", 0))
        .isEqualTo(new StopResult(false, OptionalInt.empty()));
  }

  /** The shutdown takes just over half of the timeout, under a wrapper that forwards SIGTERM. */
  private StopResult stopSlowServer(String secondHandler, int exitCode) throws Exception {
    String script =
        """
        import os, signal, time
        def stop_server(*_):
            signal.signal(signal.SIGTERM, %s)
            time.sleep(11)
            os._exit(%d)
        signal.signal(signal.SIGTERM, stop_server)
        print(os.getpid(), flush=True)
        while True:
            time.sleep(0.1)
        """
            .formatted(secondHandler, exitCode);
    String wrapper = "trap 'kill $!' TERM; python3 -c \"$0\" & wait $!; wait $!";
    return stopServer(List.of("bash", "-c", wrapper, script), false, Duration.ofSeconds(20));
  }

  @Test
  @ExpectedToFail(
      value = "code 1 of a late trap cannot be told from that of its failed kill",
      withExceptions = AssertionError.class)
  void failedStepOfAPollingWrapperHasItsExitCode() throws Exception {
    assertThat(stopWrapper("trap 'exit 1' TERM; SERVER & while :; do sleep 1; done"))
        .isEqualTo(new StopResult(false, OptionalInt.of(1)));
  }

  @Test
  @ExpectedToFail(
      value = "a wrapper may stop its server with SIGKILL",
      withExceptions = AssertionError.class)
  void hungServerThatItsWrapperKillsDoesNotStopCleanly() throws Exception {
    String script = "trap '' TERM; echo $$; exec sleep 600";
    String wrapper = "trap 'kill -KILL $!; exit 0' TERM; bash -c \"$0\" & wait";
    assertThat(stopServer(List.of("bash", "-c", wrapper, script), false, Duration.ofSeconds(20)))
        .isNotEqualTo(new StopResult(false, OptionalInt.empty()));
  }

  @Test
  void trapThatFailsToStopAnExitedDaemonStopsCleanly() throws Exception {
    assertThat(stopDaemon(0)).isEqualTo(new StopResult(false, OptionalInt.empty()));
  }

  @Test
  void trapReportsTheFailureOfItsDaemon() throws Exception {
    assumeExitCodesInPidfds();
    assertThat(stopDaemon(FAILED_STOP_EXIT_CODE))
        .isEqualTo(new StopResult(false, OptionalInt.of(1)));
  }

  @Test
  @ExpectedToFail(
      value = "before Linux 6.15, the exit code of a daemon is lost",
      withExceptions = AssertionError.class)
  void trapReportsTheFailureOfItsDaemonWithoutPidfds() throws Exception {
    keepsPidfds = false;
    assertThat(stopDaemon(FAILED_STOP_EXIT_CODE))
        .isNotEqualTo(new StopResult(false, OptionalInt.empty()));
  }

  /** The daemon exits with {@code exitCode} on SIGTERM, and its wrapper with 1. */
  private StopResult stopDaemon(int exitCode) throws Exception {
    // The server reports its start once its wrapper has reaped the subshell.
    String script =
        "trap 'exit %d' TERM; until test -e $0; do sleep 0.01; done; echo $$; while :; do sleep 0.1; done"
            .formatted(exitCode);
    // The trap returns only after the daemon has been reaped.
    String wrapper =
        "trap 'while test -e /proc/$pid; do sleep 0.01; done; exit 1' TERM; exec 3>&1; pid=$(bash -c \"$0\" $1 >&3 & echo $!); : > $1; sleep 600 & wait";
    List<String> command =
        List.of("bash", "-c", wrapper, script, directory.resolve("started").toString());
    return stopServer(command, false, Duration.ofSeconds(20));
  }
}
