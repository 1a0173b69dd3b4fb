package io.isoproof.systemtests.agent;

import static io.isoproof.systemtests.agent.AgentFixture.RUN_ID;
import static io.isoproof.systemtests.agent.AgentFixture.startCluster;
import static io.isoproof.systemtests.agent.AgentFixture.startWithWrapper;
import static io.isoproof.systemtests.agent.AgentFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessSet;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.agent.protocol.ProcessEvent.Kind;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.api.Node;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.transport.RequestFailedException;
import io.isoproof.transport.RequestFailedException.Reason;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What an agent journals about real node processes, and which nodes it refuses to start. */
@ExtendWith(EnvironmentExtension.class)
class NodeJournalTest {
  private static final List<String> N1 = List.of("n1");

  private static ProcessEntry findServer(AgentFixture agent) throws IOException {
    return ProcessEntry.find(agent.queryNode("n1", "pid")).orElseThrow();
  }

  private static void killProcess(long pid) throws IOException {
    ProcessSet.killProcesses(List.of(ProcessEntry.find(pid).orElseThrow()));
  }

  private static void restartAgent(AgentFixture agent) throws Exception {
    agent.killAgent();
    agent.startAgent();
    agent.rejoinRun(1);
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void exitUnderAHungAgentKeepsItsCode(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      agent.markReady("n1");
      ProcessEntry root = agent.listTree("n1").getFirst();
      ProcessEntry server = findServer(agent);
      agent.suspendAgent();
      killProcess(server.pid());
      waitUntil("the node has exited", () -> !root.isAlive());
      restartAgent(agent);

      assertThat(agent.listExits("n1"))
          .extracting(ProcessEvent::kind, ProcessEvent::exitCode)
          .containsExactly(tuple(Kind.EXITED, 137));
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void nodeThatDiesWithTheWholeHarnessIsStopped(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      agent.markReady("n1");
      ProcessEntry server = findServer(agent);
      agent.killAgent();
      killProcess(server.parentPid());
      killProcess(server.pid());
      restartAgent(agent);

      assertThat(agent.getProcess("n1").events())
          .extracting(ProcessEvent::kind)
          .containsExactly(Kind.READY, Kind.STOPPED);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void failedStartCommandIsAFailedStartOnlyIfItsServerHasExited(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = new AgentFixture(environment, directory, Map.of())) {
      agent.startRun(RUN_ID, 1, Map.of("style", "service"));
      agent.markReady("n1");
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.CRASH, N1));
      Files.createFile(agent.resolveRunFile("fail"));
      for (boolean killsServer : List.of(false, true)) {
        Path holdFile = Files.createFile(agent.resolveRunFile("hold"));
        var heal = new FutureTask<>(() -> agent.call(new AgentRequest.HealFault(1)));
        Thread.ofPlatform().daemon().start(heal);
        agent.awaitNode("n1");
        if (killsServer) {
          killProcess(findServer(agent).pid());
        }
        Files.delete(holdFile);
        heal.get();

        assertThat(agent.listExits("n1"))
            .extracting(ProcessEvent::kind)
            .isEqualTo(killsServer ? List.of(Kind.START_FAILED) : List.of());
      }
    }
  }

  /** A limit: no process is the main one until the process ID command has printed it. */
  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void serverThatAStartCommandReplacesIsNotJudged(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = new AgentFixture(environment, directory, Map.of())) {
      agent.startRun(RUN_ID, 1, Map.of("style", "service"));
      agent.markReady("n1");
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.CRASH, N1));
      Files.createFile(agent.resolveRunFile("retry"));
      Path holdFile = Files.createFile(agent.resolveRunFile("hold"));
      var heal = new FutureTask<>(() -> agent.call(new AgentRequest.HealFault(1)));
      Thread.ofPlatform().daemon().start(heal);
      agent.awaitNode("n1");
      killProcess(findServer(agent).pid());
      Files.delete(holdFile);
      heal.get();
      agent.awaitNode("n1");
      agent.markReady("n1");

      assertThat(agent.getProcess("n1").events())
          .extracting(ProcessEvent::kind)
          .containsExactly(Kind.READY, Kind.HELD, Kind.READY);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void exitCodeOneAfterAStopRequestIsAFailure(Environment environment, @TempDir Path directory)
      throws Exception {
    String wrapper = "echo panicked; exec SERVER";
    try (AgentFixture agent = startWithWrapper(environment, directory, wrapper)) {
      agent.startRun(RUN_ID, 1, Map.of());
      agent.queryNode("n1", "shutdown-code 1");
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.RESTART, N1));

      ProcessEvent failure = agent.listExits("n1").getFirst();
      assertThat(failure.kind()).isEqualTo(Kind.STOP_FAILED);
      assertThat(failure.exitCode()).isOne();
      assertThat(failure.output()).startsWith("panicked");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void shutdownHasThePluginsTimeout(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent =
        startWithWrapper(environment, directory, "trap '' TERM; exec SERVER")) {
      agent.startRun(RUN_ID, 1, Map.of("stop-seconds", "1"));
      assertThat(agent.applyFault(1, new Fault.ProcessFault(FaultTypes.RESTART, N1)).detail())
          .contains("within 1.0 s");
      assertThat(agent.listExits("n1"))
          .extracting(ProcessEvent::kind)
          .containsExactly(Kind.STOP_TIMED_OUT);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void terminatedAgentReportsHowItsNodeEnded(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      agent.queryNode("n1", "shutdown-code 101");
      agent.terminateAgent();

      assertThat(agent.reports.stream().flatMap(report -> report.status().processes().stream()))
          .flatMap(ProcessStatus::events)
          .extracting(ProcessEvent::kind)
          .contains(Kind.STOPPED, Kind.STOP_FAILED);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void nodeWithAnotherRunsDirectoryStaysDown(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      agent.markReady("n1");
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.CRASH, N1));
      Path nodeDirectory = agent.resolveRunFile("nodes/n1");
      DurableFiles.deleteRecursively(nodeDirectory);
      Files.createFile(Files.createDirectory(nodeDirectory).resolve(".isoproof-run0"));

      assertThat(agent.healFault(1).detail()).contains("not this run's");
      assertThatThrownBy(() -> agent.call(new AgentRequest.StartNode("n1", true)))
          .matches(error -> RequestFailedException.hasReason(error, Reason.DATA_LOST));
      assertThat(agent.getProcess("n1").state()).isEqualTo(ProcessStatus.State.STOPPED);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void serverOfAnotherRunIsNeitherReplacedNorReady(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startWithWrapper(environment, directory, "exec sleep 600")) {
      agent.openRun(RUN_ID, 1, Map.of());
      Node node = agent.getNode("n1");
      InetAddress address = InetAddress.getByName(node.host());
      try (var _ = new ServerSocket(node.port(), 1, address)) {
        assertThatThrownBy(() -> agent.call(new AgentRequest.StartNode("n1")))
            .hasMessageContaining("a process that this run did not start");
      }
      agent.call(new AgentRequest.StartNode("n1"));
      try (var _ = new ServerSocket(node.port(), 1, address)) {
        assertThatThrownBy(() -> agent.markReady("n1")).hasMessageContaining("outside the tree");
      }
      assertThat(agent.getProcess("n1").events()).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void stopWhoseExitCodeCannotBeWrittenIsNotClean(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      Files.delete(agent.resolveRunFile("agents/n1/processes/n1.exits"));
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.RESTART, N1));
      assertThat(agent.listExits("n1"))
          .extracting(ProcessEvent::kind)
          .containsExactly(Kind.STOP_UNOBSERVED);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void exitCodeIsKeptOnAFullDisk(Environment environment, @TempDir Path directory)
      throws Exception {
    String disk = Files.createDirectory(directory.resolve("data")).toString();
    Commands.runCommand(List.of("mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", disk));
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      agent.queryNode("n1", "shutdown-code 101");
      Path filler = Path.of(disk, "filler");
      assertThatThrownBy(() -> Files.write(filler, new byte[1 << 20]))
          .isInstanceOf(IOException.class);
      agent.call(new AgentRequest.StopProcess("n1", AgentFixture.TIMEOUT));
      Files.delete(filler);
      assertThat(agent.listExits("n1")).extracting(ProcessEvent::exitCode).containsExactly(101);
    } finally {
      Commands.runCommand(List.of("umount", "--lazy", disk));
    }
  }
}
