package io.isoproof.agent.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ExitCodeReader;
import io.isoproof.agent.os.Polling;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.protocol.Role;
import io.isoproof.agent.service.ProcessControl.StopResult;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@Requires(Prerequisite.PYTHON)
class CleanStopTest {
  private static final int FAILED_STOP_EXIT_CODE = 101;
  private static final StopResult CLEAN_STOP = new StopResult(false, OptionalInt.empty());
  private static final StopResult TIMED_OUT_STOP = new StopResult(true, OptionalInt.empty());

  private static final String TRANSLATING_WRAPPER =
      "trap 'kill -USR1 $!; wait $!; exit $?' TERM; SERVER & wait";

  /** For a server that never exits. */
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(500);

  /** Runs its arguments, and reaps their orphans at once, which a container's init may not do. */
  private static final String REAPER_SCRIPT =
      """
      import contextlib, ctypes, os, signal, sys
      ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)  # PR_SET_CHILD_SUBREAPER
      os.posix_spawnp(sys.argv[1], sys.argv[1:], os.environ)
      signal.signal(signal.SIGCHLD, signal.SIG_IGN)  # Leaves no zombies.
      with contextlib.suppress(ChildProcessError):
          os.wait()
      """;

  @TempDir Path directory;

  /** False closes the stop's pidfds before any exit, which gives the results of an old kernel. */
  private boolean keepsPidfds = true;

  private boolean isServerListening = true;

  /** When the agent crashes in the stop. The file "finish" appears before another continues it. */
  private Polling.@Nullable Condition crashCondition;

  private boolean crashesBeforeTheSignal;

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
    List<String> prefix =
        Commands.concatenate(List.of("setsid"), ProcessTree.createMarkerPrefix(marker));
    ExitWatcher.wrapCommand(builder, Commands.concatenate(prefix, command), codeFile);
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
      var incarnation = new Incarnation(tree, Signal.TERM, false, directory.toString(), watcher);
      var stop =
          new CleanStop(
              "n1",
              incarnation,
              List.of(),
              null,
              () -> findServers(server),
              directory.resolve("log"));
      if (crashesBeforeTheSignal) {
        return stop.continueStop(timeout).orElseThrow();
      }
      if (crashCondition == null) {
        return stop.stopProcess(Role.NODE, timeout, keepsPidfds ? () -> {} : reader::close, reader);
      }
      try (ExecutorService agent = Executors.newSingleThreadExecutor()) {
        Future<StopResult> result =
            agent.submit(() -> stop.stopProcess(Role.NODE, timeout, () -> {}));
        assertThat(Polling.waitUntil(timeout, crashCondition)).isTrue();
        result.cancel(true);
      }
      Files.createFile(directory.resolve("finish"));
      return stop.continueStop(timeout).orElseThrow();
    } finally {
      tree.kill();
    }
  }

  /** A later server counts as listening once the symbolic link "restarted" names its ID. */
  private List<ProcessEntry> findServers(ProcessEntry firstServer) {
    try {
      String pid = Files.readSymbolicLink(directory.resolve("restarted")).toString();
      return ProcessEntry.find(Long.parseLong(pid)).stream().toList();
    } catch (IOException _) {
      return isServerListening ? List.of(firstServer) : List.of();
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
  void failedStopIsNotCleanWithoutAnExitWatcherOrPidfds() throws Exception {
    keepsPidfds = false;
    assertThat(stopFailingServer(true)).isEqualTo(new StopResult(false, OptionalInt.empty(), true));
  }

  @EnabledIfSystemProperty(named = "isoproof.extendedTests", matches = "true")
  @Test
  void serverThatExitsJustBeforeTheTimeoutStopsCleanlyWithoutPidfds() throws Exception {
    keepsPidfds = false;
    String script = "trap 'sleep 27.5; exit 0' TERM; echo $$; while :; do sleep 0.1; done";
    List<String> command = List.of("bash", "-c", "trap : EXIT; bash -c \"$0\"", script);
    assertThat(stopServer(command, false, Duration.ofSeconds(30))).isEqualTo(CLEAN_STOP);
  }

  /**
   * Stops bash script {@code wrapper}, in which SERVER is a server that exits with 0 on SIGTERM.
   */
  private StopResult stopWrapper(String wrapper) throws Exception {
    return stopWrapper(wrapper, "trap 'exit 0' TERM", Duration.ofSeconds(20));
  }

  private StopResult stopWrapper(String wrapper, String serverTraps, Duration timeout)
      throws Exception {
    // The server reports its start once its wrapper waits.
    String script =
        serverTraps
            + "; until grep -q wait /proc/$PPID/wchan; do sleep 0.01; done; echo $$; while :; do sleep 0.1; done";
    return stopServer(
        List.of("bash", "-c", wrapper.replace("SERVER", "bash -c \"$0\""), script), false, timeout);
  }

  static List<String> listOrdinaryWrappers() {
    return List.of(
        "SERVER; exit 0",
        "SERVER | cat",
        "trap : EXIT; SERVER",
        "set -m; (SERVER; exit $?); exit $?",
        "trap 'kill $!' TERM; SERVER & wait $!; wait $!",
        "trap 'kill -KILL $!; exit 0' TERM; SERVER & wait",
        "trap 'kill $!; wait $!; exit 0' TERM; SERVER & while kill -0 $!; do sleep 0.2; done");
  }

  @ParameterizedTest
  @MethodSource("listOrdinaryWrappers")
  void serverDecidesTheResultUnderAnyWrapperWithoutPidfds(String wrapper) throws Exception {
    keepsPidfds = false;
    Duration timeout = Duration.ofSeconds(20);
    assertThat(stopWrapper(wrapper, "trap 'exit 0' TERM", timeout)).isEqualTo(CLEAN_STOP);
    assertThat(stopWrapper(wrapper, "trap 'exit 101' TERM", timeout))
        .isEqualTo(new StopResult(false, OptionalInt.of(101)));
    // This server hangs in its shutdown, and a second signal would make it exit with 0.
    assertThat(stopWrapper(wrapper, "trap 'trap \"exit 0\" TERM' TERM", SHORT_TIMEOUT))
        .isEqualTo(TIMED_OUT_STOP);
  }

  @Test
  void wrapperThatOutlivesAllOtherProcessesIsKilledWithoutAFailure() throws Exception {
    String wrapper = "trap 'kill $!' TERM; SERVER & while :; do sleep 0.1; done";
    assertThat(stopWrapper(wrapper, "trap 'exit 0' TERM", Duration.ofSeconds(4)))
        .isEqualTo(CLEAN_STOP);
  }

  @Test
  void serverThatDoesNotListenYetStopsCleanlyUnderADeferredTrap() throws Exception {
    isServerListening = false;
    assertThat(stopWrapper("trap : TERM; SERVER; exit $?", "true", Duration.ofSeconds(10)))
        .isEqualTo(CLEAN_STOP);
  }

  @Test
  void serverThatListensOnlyDuringTheStopGetsTheWholeTimeout() throws Exception {
    isServerListening = false;
    String script =
        "trap 'sleep 1; exit 0' TERM; echo $$; sleep 1; ln -s $$ $0; while :; do sleep 0.1; done";
    String wrapper = "trap : TERM; bash -c \"$0\" $1; exit $?";
    List<String> command =
        List.of("bash", "-c", wrapper, script, directory.resolve("restarted").toString());
    assertThat(stopServer(command, false, Duration.ofSeconds(8))).isEqualTo(CLEAN_STOP);
  }

  @Test
  void processThatGetsItsSignalJustBeforeTheTimeoutHasTimeToExit() throws Exception {
    String wrapper =
        "(trap 'sleep 0.6; exit 0' TERM; while :; do sleep 0.1; done) & trap wait TERM; SERVER & wait";
    assertThat(stopWrapper(wrapper, "trap 'exit 0' TERM", Duration.ofSeconds(3)))
        .isEqualTo(CLEAN_STOP);
  }

  @Test
  void wrapperThatPollsItsServerStopsCleanly() throws Exception {
    assertThat(
            stopWrapper(
                "SERVER & pid=$!; trap 'kill $pid; wait $pid; exit $?' TERM; while kill -0 $pid; do sleep 1; done; exit 3"))
        .isEqualTo(CLEAN_STOP);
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
        .isEqualTo(CLEAN_STOP);
  }

  @EnabledIfSystemProperty(named = "isoproof.extendedTests", matches = "true")
  @Test
  void processThatHangsUnderAWaitingWrapperExceedsTheTimeout() throws Exception {
    assertThat(stopWrapper("trap '' TERM; sleep 600 & trap wait TERM; SERVER & wait"))
        .isEqualTo(TIMED_OUT_STOP);
  }

  @EnabledIfSystemProperty(named = "isoproof.extendedTests", matches = "true")
  @Test
  void foregroundCommandThatDefersATrapIsNoHang() throws Exception {
    assertThat(stopWrapper("trap 'kill $!' TERM; SERVER & sleep 600")).isEqualTo(CLEAN_STOP);
  }

  @EnabledIfSystemProperty(named = "isoproof.extendedTests", matches = "true")
  @Test
  void serverThatOnlyItsWrapperCanStopGetsTheWholeTimeout() throws Exception {
    String traps = "trap : TERM; trap 'sleep 4.5; exit 0' USR1";
    assertThat(stopWrapper(TRANSLATING_WRAPPER, traps, Duration.ofSeconds(8)))
        .isEqualTo(CLEAN_STOP);
  }

  @Test
  void wrapperThatForwardsTheSignalBeforeItTranslatesItStopsCleanly() throws Exception {
    String wrapper = "trap 'kill $!; sleep 0.3; kill -USR1 $!; wait $!' TERM; SERVER & wait $!";
    assertThat(stopWrapper(wrapper, "trap : TERM; trap 'exit 0' USR1", Duration.ofSeconds(4)))
        .isEqualTo(CLEAN_STOP);
  }

  @EnabledIfSystemProperty(named = "isoproof.extendedTests", matches = "true")
  @Test
  void wrapperThatTranslatesTheSignalLateStopsCleanly() throws Exception {
    String wrapper = "trap 'sleep 5.5; kill -USR1 $!; wait $!' TERM; SERVER & wait $!";
    assertThat(stopWrapper(wrapper, "trap : TERM; trap 'exit 0' USR1", Duration.ofSeconds(9)))
        .isEqualTo(CLEAN_STOP);
  }

  @Test
  void wrapperOfAServerThatIgnoresTheSignalGetsItAtOnce() throws Exception {
    String traps = "trap '' TERM; trap 'exit 0' USR1";
    assertThat(stopWrapper(TRANSLATING_WRAPPER, traps, Duration.ofMinutes(10)))
        .isEqualTo(CLEAN_STOP);
  }

  @Test
  void serverThatHangsAfterATranslatedSignalExceedsTheTimeout() throws Exception {
    assertThat(stopWrapper(TRANSLATING_WRAPPER, "trap : TERM USR1", SHORT_TIMEOUT))
        .isEqualTo(TIMED_OUT_STOP);
  }

  @Test
  @ExpectedToFail(
      value = "it cannot be told from a server that begins its shutdown on the translated signal",
      withExceptions = AssertionError.class)
  void slowServerUnderATranslatingWrapperExceedsTheTimeout() throws Exception {
    String traps = "trap 'sleep 3.2; exit 0' TERM; trap : USR1";
    assertThat(stopWrapper(TRANSLATING_WRAPPER, traps, Duration.ofSeconds(3)))
        .isEqualTo(TIMED_OUT_STOP);
  }

  @Test
  @ExpectedToFail(
      value = "it cannot be told from a server that is too slow",
      withExceptions = AssertionError.class)
  void serverThatItsWrapperStopsWithoutASignalStopsCleanly() throws Exception {
    Path file = directory.resolve("stop");
    String wrapper = "trap 'touch %s; exit 0' TERM; SERVER & wait".formatted(file);
    String traps = "trap 'until test -e %s; do sleep 0.01; done; exit 0' TERM".formatted(file);
    assertThat(stopWrapper(wrapper, traps, Duration.ofSeconds(1))).isEqualTo(CLEAN_STOP);
  }

  @Test
  void wrapperThatRelaysOutputWritesTheLastLines() throws Exception {
    String wrapper =
        """
        import subprocess, sys, time
        output = subprocess.run(["bash", "-c", sys.argv[1]], stderr=subprocess.PIPE).stderr
        time.sleep(0.5)
        open(sys.argv[2], "wb").write(output)
        """;
    String script = "trap 'echo stopped >&2; exit 0' TERM; echo $$; while :; do sleep 0.1; done";
    Path output = directory.resolve("output");
    List<String> command = List.of("python3", "-c", wrapper, script, output.toString());
    assertThat(stopServer(command, false, Duration.ofSeconds(20))).isEqualTo(CLEAN_STOP);
    assertThat(output).hasContent("stopped");
  }

  @Test
  void restartLoopThatRelaysOutputStopsCleanlyWithoutPidfds() throws Exception {
    keepsPidfds = false;
    String wrapper =
        """
        import subprocess, sys, time
        while True:
            subprocess.run(["bash", "-c", sys.argv[1]], stderr=subprocess.PIPE)
            time.sleep(600)
        """;
    String script = "trap 'exit 0' TERM; echo $$; while :; do sleep 0.1; done";
    assertThat(stopServer(List.of("python3", "-c", wrapper, script), false, Duration.ofSeconds(6)))
        .isEqualTo(CLEAN_STOP);
  }

  @Test
  void restartedServerThatListensLateGetsTheStopSignal() throws Exception {
    // The second server listens only after its wrapper has received the deferred signal.
    String wrapper =
        """
        cd %s; trap 'exit 0' TERM; SERVER
        bash -c 'trap "touch saved; exit 0" TERM; sleep 6; ln -s $$ restarted; while :; do sleep 0.1; done'
        """
            .formatted(directory);
    assertThat(stopWrapper(wrapper)).isEqualTo(CLEAN_STOP);
    assertThat(directory.resolve("saved")).exists();
  }

  @Test
  void serverThatAPipedLoopRestartsGetsItsOwnTimeout() throws Exception {
    String traps = "trap 'sleep 3; exit 0' TERM";
    String wrapper = "{ trap : TERM; SERVER; SERVER; } | cat";
    assertThat(stopWrapper(wrapper, traps, Duration.ofSeconds(5))).isEqualTo(CLEAN_STOP);
  }

  /** The first server exits with 0, and each later one with {@code laterExitCode}. */
  private StopResult stopRestartLoop(String wrapper, int laterExitCode) throws Exception {
    String traps =
        """
        cd %s; echo >> starts
        if test -e first; then trap 'exit %d' TERM; ln -sfn $$ restarted; else trap 'exit 0' TERM; fi
        touch first"""
            .formatted(directory, laterExitCode);
    return stopWrapper(wrapper, traps, Duration.ofSeconds(8));
  }

  @Test
  void pipedRestartLoopEndsAfterOneRestart() throws Exception {
    assertThat(stopRestartLoop("trap 'exit 0' TERM; while :; do SERVER; done | cat", 0))
        .isEqualTo(CLEAN_STOP);
    assertThat(Files.readAllLines(directory.resolve("starts"))).hasSize(2);
  }

  @Test
  void restartedServerIsJudgedBeforeItsWrapperCanKillIt() throws Exception {
    String wrapper = "trap 'kill -KILL $!; exit 0' TERM; while :; do SERVER & wait $!; done";
    assertThat(stopRestartLoop(wrapper, 101)).isEqualTo(new StopResult(false, OptionalInt.of(101)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "while :; do SERVER; sleep 600; done",
        "trap 'exit 0' TERM; while :; do SERVER; done",
        "trap 'kill $!; exit $?' TERM; SERVER & while kill -0 $!; do sleep 0.2; done; exit 3"
      })
  void restartedAgentContinuesACleanStop(String wrapper) throws Exception {
    Path file = directory.resolve("stopping");
    String traps =
        """
        cd %s; if test -e stopping; then ln -s $$ restarted; trap 'exit 0' TERM; else
        trap 'touch stopping; until test -e finish; do sleep 0.01; done; exit 0' TERM; fi"""
            .formatted(directory);
    crashCondition = () -> Files.exists(file);
    assertThat(stopWrapper(wrapper, traps, Duration.ofSeconds(20))).isEqualTo(CLEAN_STOP);
  }

  @Test
  void restartedAgentStopsAServerThatHasHadNoSignal() throws Exception {
    crashesBeforeTheSignal = true;
    assertThat(stopWrapper("SERVER | cat")).isEqualTo(CLEAN_STOP);
  }

  @Test
  void restartedAgentKeepsTheCodeOfAServerThatWasReaped() throws Exception {
    Path file = directory.resolve("reaped");
    String wrapper =
        "cd %s; SERVER; touch reaped; until test -e finish; do sleep 0.01; done"
            .formatted(directory);
    crashCondition = () -> Files.exists(file);
    assertThat(stopWrapper(wrapper, "trap 'exit 101' TERM", Duration.ofSeconds(20)))
        .isEqualTo(new StopResult(false, OptionalInt.of(101)));
  }

  @Test
  void serverUnderATracerStopsCleanly() throws Exception {
    String tracer =
        """
        import ctypes, os, signal, sys
        ptrace = ctypes.CDLL(None).ptrace
        pid = os.fork()
        if pid == 0:
            ptrace(0, 0, None, None)  # PTRACE_TRACEME
            os.execvp("bash", ["bash", "-c", sys.argv[1]])
        while os.WIFSTOPPED(status := os.waitpid(pid, 0)[1]):
            number = 0 if os.WSTOPSIG(status) == signal.SIGTRAP else os.WSTOPSIG(status)
            ptrace(7, pid, None, ctypes.c_void_p(number))  # PTRACE_CONT
        sys.exit(os.WEXITSTATUS(status))
        """;
    String script = "trap 'exit 0' TERM; echo $$; while :; do sleep 0.1; done";
    assertThat(stopServer(List.of("python3", "-c", tracer, script), false, Duration.ofSeconds(20)))
        .isEqualTo(CLEAN_STOP);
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
  void serverThatAbortsOnASecondSignalStopsCleanly() throws Exception {
    assertThat(stopSlowServer("lambda *_: os._exit(1)", 0)).isEqualTo(CLEAN_STOP);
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
  void hungServerThatItsWrapperKillsDoesNotStopCleanly() throws Exception {
    String script = "trap '' TERM; echo $$; exec sleep 600";
    String wrapper = "trap 'kill -KILL $!; exit 0' TERM; bash -c \"$0\" & wait";
    assumeExitCodesInPidfds();
    assertThat(stopServer(List.of("bash", "-c", wrapper, script), false, Duration.ofSeconds(20)))
        .isEqualTo(new StopResult(false, OptionalInt.of(137)));
  }

  @Test
  @ExpectedToFail(
      value = "before Linux 6.15, only the wrapper that reaps a server learns its code",
      withExceptions = AssertionError.class)
  void hungServerThatItsWrapperKillsDoesNotStopCleanlyWithoutPidfds() throws Exception {
    keepsPidfds = false;
    String wrapper = "trap 'kill -KILL $!; wait $!; exit 0' TERM; SERVER & wait";
    assertThat(stopWrapper(wrapper, "trap '' TERM", Duration.ofSeconds(20)))
        .isNotEqualTo(CLEAN_STOP);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void trapThatFailsToStopAnExitedDaemonStopsCleanly(boolean usesPidfds) throws Exception {
    keepsPidfds = usesPidfds;
    assertThat(stopDaemon(0)).isEqualTo(CLEAN_STOP);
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
    assertThat(stopDaemon(FAILED_STOP_EXIT_CODE)).isNotEqualTo(CLEAN_STOP);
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
