package io.isoproof.systemtests.agent;

import static io.isoproof.systemtests.agent.AgentFixture.waitUntil;
import static io.isoproof.systemtests.agent.ScriptedNode.openRun;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.agent.AgentCleanup;
import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessSet;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.agent.protocol.ProcessEvent.Kind;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import io.isoproof.transport.RequestFailedException;
import io.isoproof.transport.RequestFailedException.Reason;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The agent's part of the contract for a node's processes in docs/tutorial.md. */
@ExtendWith(EnvironmentExtension.class)
@Requires(Prerequisite.PYTHON)
class NodeContractTest {
  private static final List<String> N1 = List.of("n1");

  /** Starts a daemon that has nothing in common with its node but its ancestry. */
  private static final String DAEMON =
      "setsid --fork env -i sh -c 'echo $$ > daemon.pid; exec sleep 600'; ";

  private static void assertRefusal(ThrowingCallable request, String... messageParts) {
    assertThatThrownBy(request)
        .matches(error -> RequestFailedException.hasReason(error, Reason.INVALID_DECLARATION))
        .hasMessageContainingAll(messageParts);
  }

  private static void sendSignal(String signal, ProcessEntry process) throws IOException {
    Commands.runCommand(List.of("sh", "-c", "kill -" + signal + " " + process.pid()));
    waitUntil("the process has exited", () -> !process.isAlive());
  }

  private static ProcessEntry findParent(ProcessEntry process) {
    return ProcessEntry.find(process.parentPid()).orElseThrow();
  }

  private static void restartAgent(AgentFixture agent) throws Exception {
    agent.startAgent();
    agent.rejoinRun(1);
  }

  /** Starts the server as a child of this JVM, once the start command has asked for it. */
  private static ProcessEntry startUnderManager(ScriptedNode node, AgentRequest<?> request)
      throws IOException {
    node.agent().sendWithoutWaiting(request);
    waitUntil("the start is requested", () -> node.resolveFile("requested").toFile().delete());
    new ProcessBuilder("sh", "-c", node.expandServer("exec SERVER"))
        .directory(node.resolveFile("").toFile())
        .start();
    return node.awaitProcess("server.pid");
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL_WITHOUT_ROOT_OR_NFT", "FLEET"})
  void faultsReachEveryDescendantButNotTheMonitor(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 2, Map.of())) {
      String lateDaemon = "(until test -e late; do sleep 0.01; done; " + DAEMON + ") & ";
      long faultId = 0;
      for (ScriptedNode node :
          List.of(
              new ScriptedNode(agent, "n1").setCommand("start", lateDaemon + "exec SERVER"),
              new ScriptedNode(agent, "n2").setServiceCommand(lateDaemon + "setsid SERVER &"))) {
        ProcessEntry server = node.startReadyNode();
        ProcessEntry monitor = findParent(server);
        Files.createFile(node.resolveFile("late"));
        List<ProcessEntry> members = List.of(server, node.awaitProcess("daemon.pid"));

        agent.applyFault(++faultId, new Fault.ProcessFault(FaultTypes.PAUSE, List.of(node.name())));
        assertThat(members).allMatch(ProcessEntry::isSuspended);
        assertThat(monitor.isSuspended()).isFalse();
        agent.healFault(faultId);
        assertThat(members).noneMatch(ProcessEntry::isSuspended);

        agent.applyFault(++faultId, new Fault.ProcessFault(FaultTypes.CRASH, List.of(node.name())));
        assertThat(members).noneMatch(ProcessEntry::isAlive);
        assertThat(node.listExits()).isEmpty();
        waitUntil("the monitor has exited", () -> !monitor.isAlive());
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void healUsesAMonitorThatStartedDuringTheFault(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of())) {
      ScriptedNode node = new ScriptedNode(agent, "n1").setCommand("start", "SERVER");
      node.startReadyNode();
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.CRASH, N1));
      List<Long> earlierPids = listDescendants().map(ProcessEntry::pid).toList();
      agent.healFault(1);
      assertThat(node.awaitProcess("server.pid").parentPid()).isIn(earlierPids);

      agent.applyFault(2, new Fault.ProcessFault(FaultTypes.CRASH, N1));
      agent.call(new AgentRequest.EndRun(false, false));
      assertThat(listDescendants().flatMap(process -> process.readArguments().stream()))
          .doesNotContain("n1.exits");
    }
  }

  private static Stream<ProcessEntry> listDescendants() {
    return ProcessHandle.current()
        .descendants()
        .flatMap(process -> ProcessEntry.find(process.pid()).stream());
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void nodeInheritsNoSignalStateOrDescriptorFromItsMonitor(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of())) {
      ScriptedNode node = new ScriptedNode(agent, "n1");
      node.setCommand(
          "start", "ls /proc/self/fd > state; grep SigBlk /proc/self/status >> state; SERVER");
      node.startReadyNode();

      assertThat(node.resolveFile("state")).content().matches("0\n1\n2\n3\nSigBlk:\t0+\n");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void serviceIsRefusedUnlessItsMainProcessIsItsOwnServer(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 3, Map.of())) {
      ScriptedNode wrapped = new ScriptedNode(agent, "n1");
      wrapped.setCommand("start", "(SERVER; exit) & echo $! > wrapper.pid");
      wrapped.setCommand("pid", "cat wrapper.pid").startNode();
      assertRefusal(() -> agent.markReady("n1"), "(python3)", "(bash)", "Make pid-command print");

      ScriptedNode guest = new ScriptedNode(agent, "n3").setServiceCommand("touch requested");
      String manager =
          guest.expandServer(
              "(until cd ../n3 && test -e requested; do sleep 0.01; done; SERVER) 2>&- & ");
      new ScriptedNode(agent, "n2").setServiceCommand(manager + "SERVER &").startReadyNode();
      guest.startNode();
      assertRefusal(() -> agent.markReady("n3"), "start command of n2", "before the run");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void mainProcessInAnotherNetworkNamespaceThanTheServerIsRefused(
      Environment environment, @TempDir Path directory) throws Exception {
    Process unrelatedProcess = new ProcessBuilder("sleep", "600").start();
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of())) {
      ScriptedNode node = new ScriptedNode(agent, "n1").setCommand("start", "SERVER &");
      node.setCommand("pid", "echo " + unrelatedProcess.pid()).startNode();

      assertRefusal(() -> agent.markReady("n1"), "(python3)", "(sleep)", "Make pid-command print");
    } finally {
      unrelatedProcess.destroyForcibly();
    }
  }

  /** A socket in transit has no visible owner, like that of a non-dumpable server without root. */
  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void wrapperIsRefusedIfTheOwnerOfThePortIsNotVisible(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of())) {
      String script =
          """
          /usr/bin/python3 -c 'import os, socket, time
          sender, receiver = socket.socketpair()
          with socket.create_server(("", PORT)) as listener:
              socket.send_fds(sender, [b"x"], [listener.fileno()])
          print(os.getpid(), file=open("server.pid", "w"), flush=True)
          time.sleep(600)'; exit 0"""
              .replace("PORT", Integer.toString(agent.getNode("n1").port()));
      new ScriptedNode(agent, "n1").setCommand("start", script).startNode();

      assertRefusal(() -> agent.markReady("n1"), "may not read", "(bash)", "with exec");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void processThatReusesTheIdOfACrashedDaemonIsNeitherAdoptedNorStopped(
      Environment environment, @TempDir Path directory) throws Exception {
    Process unrelatedProcess = new ProcessBuilder("sleep", "600").start();
    String reusedId = Long.toString(unrelatedProcess.pid());
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of())) {
      ScriptedNode node =
          new ScriptedNode(agent, "n1").setServiceCommand("(sleep 1; exec SERVER) &");
      node.setCommand("stop", "kill $(cat server.pid)").startReadyNode();
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.CRASH, N1));
      Files.writeString(node.resolveFile("server.pid"), reusedId);
      agent.healFault(1);
      assertThat(agent.getProcess("n1").pid()).isNotEqualTo(unrelatedProcess.pid());

      agent.applyFault(2, new Fault.ProcessFault(FaultTypes.CRASH, N1));
      Files.writeString(node.resolveFile("server.pid"), reusedId);
      node.stopNode();
      node.setCommand("start", "exit 1");
      assertThatThrownBy(() -> agent.call(new AgentRequest.StartNode("n1", true)))
          .hasMessageContaining("exited with code 1");
      agent.call(new AgentRequest.EndRun(false, false));
    } finally {
      unrelatedProcess.destroyForcibly();
    }
    assertThat(unrelatedProcess.waitFor()).isEqualTo(Signal.KILL.getExitCode());
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void backgroundProcessOfAStopCommandEndsWithTheStop(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of())) {
      ScriptedNode node = new ScriptedNode(agent, "n1").setServiceCommand("SERVER &");
      node.setCommand("stop", "(sleep 1; kill $(cat server.pid)) & sleep 60 & echo $! > sleep.pid");
      node.startReadyNode();
      node.stopNode();

      assertThat(node.listExits()).isEmpty();
      long pid = Long.parseLong(Files.readString(node.resolveFile("sleep.pid")).strip());
      assertThat(ProcessEntry.find(pid)).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void wrapperThatAppearsAfterARestartMakesExitsUnobserved(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of())) {
      ScriptedNode node = new ScriptedNode(agent, "n1").setCommand("start", "SERVER");
      node.startReadyNode();
      node.stopNode();
      node.setCommand("start", "SERVER; exit 0").startReadyNode();

      assertThat(node.listExits()).containsExactly("STOP_UNOBSERVED");
      assertThat(node.getLastEvent().kind()).isEqualTo(Kind.READY);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL_WITHOUT_ROOT_OR_NFT", "FLEET"})
  void onlyTheExitsOfASupervisorAreJudged(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of("supervisor", "true"))) {
      ScriptedNode node = new ScriptedNode(agent, "n1");
      ProcessEntry server = node.setCommand("start", "while :; do SERVER; done").startReadyNode();
      ProcessEntry supervisor = findParent(server);
      assertThat(node.getLastEvent().limitation()).contains("supervisor's own exits");

      sendSignal("SEGV", server);
      ProcessEntry nextServer = node.awaitProcess("server.pid");
      sendSignal("KILL", supervisor);

      assertThat(node.awaitExits(1)).containsExactly("EXITED 137");
      assertThat(nextServer.isAlive()).isFalse();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL_WITHOUT_ROOT_OR_NFT", "FLEET"})
  void stopSignalsTheMainProcessAndThenItsSurvivors(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 2, Map.of("stop-signal", "INT"))) {
      ScriptedNode node = new ScriptedNode(agent, "n1");
      String survivor =
          "(trap 'test -e /proc/$$ || touch saved; exit' TERM; touch started; while :; do sleep 0.05; done) & ";
      node.setCommand("start", survivor + "exec SERVER").startReadyNode();
      assertThat(node.getLastEvent().limitation()).isNull();
      node.stopNode();
      assertThat(agent.resolveRunFile("logs/n1.log")).content().contains("KeyboardInterrupt");
      assertThat(node.resolveFile("saved")).exists();
      assertThat(node.listExits()).isEmpty();

      ScriptedNode service = new ScriptedNode(agent, "n2").setServiceCommand("SERVER &");
      service.setCommand("stop", "kill -USR1 $(cat server.pid)").startReadyNode();
      service.stopNode();
      agent.call(new AgentRequest.EndRun(false, false));
      assertThat(service.resolveFile("signals")).hasContent("10");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void mainProcessAndSurvivorsShareOneDeadline(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of("stop-seconds", "1"))) {
      // Each of the two steps is within the timeout.
      String survivor = "(trap 'sleep 2.5; exit' TERM; while :; do sleep 0.05; done) & ";
      ScriptedNode node = new ScriptedNode(agent, "n1");
      node.setServiceCommand(survivor + "SERVER &")
          .setCommand("stop", "sleep 2; kill $(cat server.pid)");
      node.startReadyNode();
      node.stopNode(Duration.ofSeconds(4));

      assertThat(node.listExits()).containsExactly("STOP_TIMED_OUT");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL_WITHOUT_ROOT_OR_NFT", "FLEET"})
  void everyUnrequestedExitHasItsCode(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of())) {
      ScriptedNode node = new ScriptedNode(agent, "n1").setServiceCommand("setsid --fork SERVER");
      sendSignal("TERM", node.startReadyNode());
      sendSignal("SEGV", node.startNode());
      // The server is gone before its process ID is asked for.
      node.setCommand("start", "setsid --fork sh -c 'echo $$ > server.pid; exit 3'; sleep 0.5");
      agent.call(new AgentRequest.StartNode("n1"));
      node.awaitExits(3);
      node.setCommand("start", "exit 1");
      assertThatThrownBy(node::startNode).hasMessageContaining("exited with code 1");

      assertThat(node.listExits())
          .containsExactly("EXITED 0", "START_FAILED 139", "START_FAILED 3", "START_FAILED");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void exitWithoutAnAgentHasItsCodeAndOnlyItsOwnOutput(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of())) {
      ScriptedNode node = new ScriptedNode(agent, "n1").setServiceCommand("echo first; SERVER &");
      node.startReadyNode();
      node.stopNode();
      // More orphans exit after the server than the monitor's file has entries.
      String orphans =
          "(until test -e go; do sleep 0.01; done; for i in {1..300}; do (true &); done; touch done) & ";
      ProcessEntry server =
          node.setServiceCommand("echo second; " + orphans + "SERVER &").startReadyNode();
      agent.killAgent();
      sendSignal("SEGV", server);
      Files.createFile(node.resolveFile("go"));
      waitUntil("the orphans have exited", () -> Files.exists(node.resolveFile("done")));
      restartAgent(agent);

      assertThat(node.listExits()).containsExactly("EXITED 139");
      assertThat(node.getLastEvent().output()).isEqualTo("second");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void stopThatAnAgentCrashInterruptsIsJudgedByTheMonitorsTimes(
      Environment environment, @TempDir Path directory) throws Exception {
    Duration timeout = Duration.ofSeconds(4);
    try (AgentFixture agent = openRun(environment, directory, 4, Map.of("stop-seconds", "1"))) {
      ScriptedNode clean = new ScriptedNode(agent, "n1").setCommand("start", "SERVER");
      ScriptedNode failing = new ScriptedNode(agent, "n2").setCommand("start", "SERVER");
      ScriptedNode late = new ScriptedNode(agent, "n3").setCommand("start", "SERVER");
      ScriptedNode outlived = new ScriptedNode(agent, "n4").setCommand("start", DAEMON + "SERVER");
      List<ScriptedNode> nodes = List.of(clean, failing, late, outlived);
      for (ScriptedNode node : nodes) {
        node.startReadyNode();
        Files.createFile(node.resolveFile("hold"));
      }
      Files.writeString(failing.resolveFile("stop-code"), "101");
      ProcessEntry lateServer = late.awaitProcess("server.pid");
      nodes.forEach(
          node -> agent.sendWithoutWaiting(new AgentRequest.StopProcess(node.name(), timeout)));
      waitUntil(
          "the stops have begun",
          () -> nodes.stream().allMatch(node -> Files.exists(node.resolveFile("signals"))));
      agent.killAgent();
      for (ScriptedNode node : List.of(clean, failing, outlived)) {
        Files.delete(node.resolveFile("hold"));
      }
      Thread.sleep(timeout);
      Files.delete(late.resolveFile("hold"));
      waitUntil("the late server has exited", () -> !lateServer.isAlive());
      restartAgent(agent);
      for (ScriptedNode node : nodes) {
        node.stopNode(timeout);
        assertThat(node.resolveFile("signals")).hasContent("15");
      }

      assertThat(clean.listExits()).isEmpty();
      assertThat(failing.listExits()).containsExactly("STOP_FAILED 101");
      assertThat(late.listExits()).containsExactly("STOP_TIMED_OUT");
      assertThat(outlived.listExits()).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL_WITHOUT_ROOT_OR_NFT", "FLEET"})
  void serviceOfAnOutsideManagerIsJudgedWithoutExitCodes(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of())) {
      ScriptedNode node = new ScriptedNode(agent, "n1").setServiceCommand("touch requested");
      var request = new AgentRequest.StartNode("n1");
      ProcessEntry server = startUnderManager(node, request);
      agent.call(request);
      agent.markReady("n1");
      assertThat(node.getLastEvent().limitation()).contains("exit codes were not available");
      Files.writeString(node.resolveFile("stop-code"), "101");
      node.stopNode();
      assertThat(server.isAlive()).isFalse();
      assertThat(node.listExits()).isEmpty();

      server = startUnderManager(node, request);
      agent.call(request);
      agent.markReady("n1");
      sendSignal("SEGV", server);
      assertThat(node.awaitExits(1)).containsExactly("EXITED");
    }
  }

  /** No file tells that the heal has started the service, as on a full copy-on-write disk. */
  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void endOfTheRunStopsAManagedServiceThatIsInNoRecord(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of())) {
      ScriptedNode node = new ScriptedNode(agent, "n1").setServiceCommand("touch requested");
      node.setCommand("stop", "kill $(cat server.pid)");
      var request = new AgentRequest.StartNode("n1");
      startUnderManager(node, request);
      agent.call(request);
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.RESTART, N1));
      node.setCommand("pid", "false");
      ProcessEntry server = startUnderManager(node, new AgentRequest.HealFault(1));
      try {
        agent.killAgent();
        Files.delete(agent.resolveRunFile("agents/n1/processes/n1.exits"));
        AgentCleanup.cleanUp(agent.getAgentDirectory(), Map.of());

        waitUntil("the service has exited", () -> !server.isAlive());
      } finally {
        ProcessSet.killProcesses(List.of(server));
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void endOfTheRunKillsTheDaemonOfAPreparationCommand(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of())) {
      ScriptedNode node = new ScriptedNode(agent, "n1").setServiceCommand("SERVER &");
      node.setCommand("wipe", DAEMON).startReadyNode();
      ProcessEntry daemon = node.awaitProcess("daemon.pid");
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.CRASH, N1));
      assertThat(daemon.isAlive()).isTrue();

      agent.call(new AgentRequest.EndRun(false, false));
      assertThat(daemon.isAlive()).isFalse();
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void starvedMonitorNeitherLosesACodeNorFailsAStop(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of("stop-seconds", "1"))) {
      ScriptedNode node = new ScriptedNode(agent, "n1").setCommand("start", "SERVER");
      ProcessEntry monitor = findParent(node.startReadyNode());
      Files.writeString(node.resolveFile("stop-code"), "101");
      Signal.STOP.sendTo(monitor.pid());
      agent.sendWithoutWaiting(new AgentRequest.StopProcess("n1", Duration.ofSeconds(4)));
      Thread.sleep(Duration.ofSeconds(7));
      Signal.CONT.sendTo(monitor.pid());

      assertThat(node.awaitExits(1)).containsExactly("STOP_FAILED 101");
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL_WITHOUT_ROOT_OR_NFT", "FLEET"})
  void nodeWhoseMonitorIsKilledIsKilledAndUnobserved(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of())) {
      ScriptedNode node = new ScriptedNode(agent, "n1").setCommand("start", DAEMON + "SERVER");
      ProcessEntry server = node.startReadyNode();
      ProcessEntry daemon = node.awaitProcess("daemon.pid");
      sendSignal("KILL", findParent(server));
      assertThat(node.awaitExits(1)).containsExactly("STOP_UNOBSERVED");
      assertThat(List.of(server, daemon)).noneMatch(ProcessEntry::isAlive);

      ProcessEntry nextServer = node.setCommand("start", "SERVER").startReadyNode();
      agent.killAgent();
      sendSignal("KILL", findParent(nextServer));
      restartAgent(agent);
      node.awaitExits(2);
      assertThat(nextServer.isAlive()).isFalse();
      assertThat(agent.getProcess("n1").events())
          .extracting(ProcessEvent::kind)
          .endsWith(Kind.READY, Kind.STOPPED, Kind.STOP_UNOBSERVED);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL", "FLEET"})
  @Requires(Prerequisite.ROOT)
  void nodeRunsAsTheDeclaredUser(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of("run-as", "nobody"))) {
      ScriptedNode node =
          new ScriptedNode(agent, "n1").setCommand("start", "echo $USER > user; SERVER");
      assertRefusal(node::startNode, "nobody", "cannot write to");

      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
      assertThat(node.startReadyNode().readUserId()).contains(65534L);
      node.stopNode();
      assertThat(node.resolveFile("user")).hasContent("nobody");
      assertThat(node.resolveFile("initializations")).hasContent("65534");
      assertThat(node.listExits()).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void impossibleDeclarationIsRefused(Environment environment, @TempDir Path directory)
      throws Exception {
    String[][] cases = {
      {"run-as", "nobody", "needs root"},
      {"run-as", "unknown-user", "does not have"},
      {"stop-signal", "STOP", "must be one of"}
    };
    for (String[] row : cases) {
      Path runDirectory = Files.createDirectory(directory.resolve(row[1]));
      try (AgentFixture agent = openRun(environment, runDirectory, 1, Map.of(row[0], row[1]))) {
        assertRefusal(
            new ScriptedNode(agent, "n1").setCommand("start", "SERVER")::startNode, row[2]);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void outputOfAFailingProcessIdCommandIsRedacted(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = openRun(environment, directory, 1, Map.of("password", "hunter2"))) {
      ScriptedNode node = new ScriptedNode(agent, "n1").setCommand("start", "true");

      assertThatThrownBy(node.setCommand("pid", "echo denied hunter2; exit 1")::startNode)
          .hasMessageContaining("denied [redacted]")
          .hasMessageNotContaining("hunter2");
    }
  }
}
