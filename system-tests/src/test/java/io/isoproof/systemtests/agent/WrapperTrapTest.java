package io.isoproof.systemtests.agent;

import static io.isoproof.systemtests.agent.AgentFixture.RUN_ID;
import static io.isoproof.systemtests.agent.AgentFixture.startWithWrapper;
import static io.isoproof.systemtests.agent.AgentFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.protocol.AgentRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Requested stops of a server whose wrapper handles the stop signal or relays its output. */
@ExtendWith(EnvironmentExtension.class)
class WrapperTrapTest {
  /** Its first argument is the SIGTERM handler, and its last but one is the port. */
  private static final String SERVER_SCRIPT =
      """
      import os, signal, socket, sys, time
      signal.signal(signal.SIGTERM, eval(sys.argv[1]))
      signal.signal(signal.SIGUSR1, lambda *_: os._exit(0))
      listener = socket.create_server(("", int(sys.argv[-2])))
      open("ready", "w").close()
      while True:
          time.sleep(0.05)
      """;

  private static final String CLEAN_HANDLER = "lambda *_: os._exit(0)";
  private static final String EXIT_TRAP_WRAPPER =
      "exec bash -c 'trap : EXIT; \"$@\"' wrapper SERVER";
  private static final String CONVERTING_WRAPPER =
      "trap 'kill -USR1 $pid' TERM; SERVER & pid=$!; wait $pid; wait $pid";

  /** Returns the detail of a restart fault with a stop timeout of 20 s. */
  private static String restartNode(
      Environment environment, Path directory, String wrapper, String handler) throws Exception {
    Path script = Files.writeString(directory.resolve("server.py"), SERVER_SCRIPT);
    String command =
        wrapper.replace("SERVER", "/usr/bin/python3 %s '%s' SERVER".formatted(script, handler));
    try (AgentFixture agent = startWithWrapper(environment, directory, command)) {
      agent.openRun(RUN_ID, 1, Map.of("stop-seconds", "20"));
      agent.call(new AgentRequest.StartNode("n1"));
      waitUntil("n1 listens", () -> Files.exists(agent.resolveRunFile("nodes/n1/ready")));
      return agent.applyFault(1, new Fault.Restart(List.of("n1"))).detail();
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void forwardingWrapperExitsWithoutTheSignal(Environment environment, @TempDir Path directory)
      throws Exception {
    String wrapper = "set -e; trap 'kill $pid; exit 1' TERM; SERVER & pid=$!; wait $pid";
    assertThat(restartNode(environment, directory, wrapper, CLEAN_HANDLER))
        .contains("stopped cleanly");
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void exitCodeOfATrapAfterACleanServerExitIsNoFailure(
      Environment environment, @TempDir Path directory) throws Exception {
    String wrapper = "trap 'exit 1' TERM; SERVER; sleep 600 & wait";
    assertThat(restartNode(environment, directory, wrapper, CLEAN_HANDLER))
        .contains("stopped cleanly");
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void serverThatAWrapperRestartsDuringTheStopGetsTheSignal(
      Environment environment, @TempDir Path directory) throws Exception {
    String wrapper = "trap 'exit 0' TERM; while :; do SERVER || echo failed; done";
    assertThat(restartNode(environment, directory, wrapper, CLEAN_HANDLER))
        .contains("stopped cleanly");
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void negatedSignalNumberFromAWrapperIsClean(Environment environment, @TempDir Path directory)
      throws Exception {
    String wrapper =
        "exec /usr/bin/python3 -c 'import subprocess, sys; sys.exit(subprocess.run(sys.argv[1:], capture_output=True).returncode)' SERVER";
    assertThat(restartNode(environment, directory, wrapper, "signal.SIG_DFL"))
        .contains("stopped cleanly");
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void slowShutdownUnderATrapKeepsItsExitCode(Environment environment, @TempDir Path directory)
      throws Exception {
    String handler = "lambda *_: (time.sleep(11), os._exit(101))";
    assertThat(restartNode(environment, directory, EXIT_TRAP_WRAPPER, handler))
        .contains("with code 101");
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void trapStopsAServerThatIgnoresTheSignal(Environment environment, @TempDir Path directory)
      throws Exception {

    assertThat(restartNode(environment, directory, CONVERTING_WRAPPER, "signal.SIG_IGN"))
        .contains("stopped cleanly");
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void negatedSignalNumberIsCleanBeforeTheServerListens(
      Environment environment, @TempDir Path directory) throws Exception {
    Path script =
        Files.writeString(
            directory.resolve("wrapper.py"),
            """
        import signal, subprocess, sys
        child = subprocess.Popen(["sleep", "600"])
        signal.signal(signal.SIGTERM, lambda *_: child.terminate())
        open("ready", "w").close()
        child.wait()
        sys.exit(child.returncode)
        """);
    try (AgentFixture agent =
        startWithWrapper(environment, directory, "exec /usr/bin/python3 " + script)) {
      agent.openRun(RUN_ID, 1, Map.of());
      agent.call(new AgentRequest.StartNode("n1"));
      waitUntil("n1 has a child", () -> Files.exists(agent.resolveRunFile("nodes/n1/ready")));
      agent.call(new AgentRequest.StopProcess("n1", Duration.ofSeconds(20)));
      assertThat(agent.listExits("n1")).isEmpty();
    }
  }
}
