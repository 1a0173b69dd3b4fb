package io.isoproof.systemtests.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import io.isoproof.transport.RequestFailedException;
import io.isoproof.transport.RequestFailedException.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each start command is judged correctly, or is refused and works with its message's fix. */
@ExtendWith(EnvironmentExtension.class)
@Requires(Prerequisite.PYTHON)
class WrapperScriptTest {
  private enum Fix {
    NONE(""),
    EXEC("exec"),
    PID_COMMAND("pid-command"),
    SUPERVISOR("supervisor: true");

    final String text;

    Fix(String text) {
      this.text = text;
    }
  }

  private record Wrapper(String script, Fix fix, String fixedScript) {
    Wrapper(String script, Fix fix) {
      this(script, fix, fix == Fix.EXEC ? "exec SERVER" : script);
    }
  }

  private interface WrapperCheck {
    void verifyWrapper(Wrapper wrapper, ScriptedNode node) throws Exception;
  }

  private static final List<Wrapper> WRAPPERS =
      List.of(
          new Wrapper("SERVER", Fix.NONE),
          new Wrapper("cd . && A=1 SERVER", Fix.NONE),
          new Wrapper("sleep 600 & exec SERVER", Fix.NONE),
          new Wrapper("setsid --fork env -i sleep 600; exec SERVER", Fix.NONE),
          new Wrapper("SERVER > output; exit $?", Fix.EXEC, "exec SERVER > output"),
          new Wrapper("SERVER | tee output", Fix.EXEC, "exec SERVER > >(tee output)"),
          new Wrapper("output=$(SERVER); exit 0", Fix.EXEC),
          new Wrapper("sh -c 'SERVER; :'", Fix.EXEC, "sh -c 'exec SERVER'"),
          new Wrapper("SERVER; exit 0", Fix.EXEC),
          new Wrapper("SERVER; rm -f lock", Fix.EXEC, "rm -f lock; exec SERVER"),
          new Wrapper("SERVER; exec sleep 600", Fix.EXEC),
          new Wrapper("SERVER & wait", Fix.EXEC),
          new Wrapper("trap : EXIT; SERVER", Fix.EXEC),
          new Wrapper("trap : TERM; SERVER; exit $?", Fix.EXEC),
          new Wrapper("set -m; (SERVER; exit $?); exit $?", Fix.EXEC),
          new Wrapper("set -e; SERVER & pid=$!; trap 'kill $pid' EXIT; wait $pid", Fix.EXEC),
          new Wrapper("set -e; trap 'kill $!; exit 1' TERM; SERVER & wait $!", Fix.EXEC),
          new Wrapper("trap 'kill -KILL $!; wait $!; exit 0' TERM; SERVER & wait", Fix.EXEC),
          new Wrapper("trap 'exit 1' TERM; SERVER & while :; do sleep 1; done", Fix.EXEC),
          new Wrapper("trap 'kill $!' TERM; SERVER & sleep 600", Fix.EXEC),
          new Wrapper("while :; do SERVER; done", Fix.EXEC),
          new Wrapper("trap 'exit 0' TERM; while :; do SERVER; done | cat", Fix.EXEC),
          new Wrapper(runPython("sys.exit(subprocess.run(sys.argv[1:]).returncode)"), Fix.EXEC),
          new Wrapper("SERVER &", Fix.PID_COMMAND),
          new Wrapper("setsid --fork env -i SERVER", Fix.PID_COMMAND),
          new Wrapper(
              "setsid --fork SERVER; exec sleep 600", Fix.PID_COMMAND, "setsid --fork SERVER"),
          new Wrapper("timeout 1h SERVER", Fix.SUPERVISOR),
          new Wrapper("trap 'kill $!' TERM; SERVER & wait $!; wait $!", Fix.SUPERVISOR),
          new Wrapper(
              "trap 'kill -USR1 $!; wait $!; exit $?' TERM; SERVER & wait $!", Fix.SUPERVISOR),
          new Wrapper(
              runPython(
                  "child = subprocess.Popen(sys.argv[1:]); signal.signal(15, lambda *_: child.terminate()); code = child.wait(); sys.exit(128 - code if code < 0 else code)"),
              Fix.SUPERVISOR));

  private static String runPython(String statements) {
    return "/usr/bin/python3 -c 'import signal, subprocess, sys; " + statements + "' SERVER";
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void wrapperIsRefusedUnlessItsMainProcessIsTheServer(
      Environment environment, @TempDir Path directory) throws Exception {
    List<Wrapper> wrappers =
        WRAPPERS.stream().filter(wrapper -> wrapper.fix() != Fix.NONE).toList();
    verifyWrappers(environment, directory, wrappers, false, WrapperScriptTest::verifyRefusal);
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void fixedWrapperIsJudgedCorrectly(Environment environment, @TempDir Path directory)
      throws Exception {
    verifyWrappers(
        environment, directory, listFixedWrappers(false), false, WrapperScriptTest::verifyExits);
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void forwardingWrapperIsJudgedCorrectlyAsASupervisor(
      Environment environment, @TempDir Path directory) throws Exception {
    verifyWrappers(
        environment, directory, listFixedWrappers(true), true, WrapperScriptTest::verifyExits);
  }

  private static List<Wrapper> listFixedWrappers(boolean supervisor) {
    return WRAPPERS.stream()
        .filter(wrapper -> (wrapper.fix() == Fix.SUPERVISOR) == supervisor)
        .map(wrapper -> new Wrapper("", wrapper.fix(), wrapper.fixedScript()))
        .distinct()
        .toList();
  }

  private static void verifyRefusal(Wrapper wrapper, ScriptedNode node) throws IOException {
    node.setCommand("start", wrapper.script());
    node.agent().call(new AgentRequest.StartNode(node.name()));
    // A start command that returns is refused at its next start, and the others at readiness.
    boolean returns =
        wrapper.fix() == Fix.PID_COMMAND && wrapper.script().equals(wrapper.fixedScript());
    assertThatThrownBy(
            () -> {
              if (returns) {
                node.awaitExits(1);
                node.agent().call(new AgentRequest.StartNode(node.name()));
              } else {
                node.awaitProcess("server.pid");
                node.agent().markReady(node.name());
              }
            })
        .matches(error -> RequestFailedException.hasReason(error, Reason.INVALID_DECLARATION))
        .hasMessageContaining(wrapper.fix().text);
  }

  private static void verifyExits(Wrapper wrapper, ScriptedNode node) throws IOException {
    if (wrapper.fix() == Fix.PID_COMMAND) {
      node.setServiceCommand(wrapper.fixedScript());
    } else {
      node.setCommand("start", wrapper.fixedScript());
    }
    ProcessEntry server = node.startReadyNode();
    node.stopNode();
    assertThat(server.isAlive()).isFalse();
    assertThat(node.listExits()).isEmpty();

    Files.writeString(node.resolveFile("stop-code"), "101");
    node.startReadyNode();
    node.stopNode();
    server = node.startReadyNode();
    Commands.runCommand(List.of("sh", "-c", "kill -SEGV " + server.pid()));
    assertThat(node.awaitExits(2)).containsExactly("STOP_FAILED 101", "EXITED 139");
  }

  /** Runs {@code check} on one node for each wrapper. */
  private static void verifyWrappers(
      Environment environment,
      Path directory,
      List<Wrapper> wrappers,
      boolean supervisor,
      WrapperCheck check)
      throws Exception {
    Map<String, String> options = Map.of("supervisor", Boolean.toString(supervisor));
    try (AgentFixture agent =
            ScriptedNode.openRun(environment, directory, wrappers.size(), options);
        ExecutorService executor = Executors.newFixedThreadPool(4)) {
      List<Future<?>> results = new ArrayList<>();
      for (Wrapper wrapper : wrappers) {
        ScriptedNode node = new ScriptedNode(agent, "n" + (results.size() + 1));
        results.add(
            executor.submit(
                () -> {
                  check.verifyWrapper(wrapper, node);
                  return null;
                }));
      }
      for (int index = 0; index < results.size(); index++) {
        try {
          results.get(index).get();
        } catch (ExecutionException e) {
          throw new AssertionError(wrappers.get(index).toString(), e.getCause());
        }
      }
    }
  }
}
