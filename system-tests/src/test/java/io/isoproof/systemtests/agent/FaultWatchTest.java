package io.isoproof.systemtests.agent;

import static io.isoproof.systemtests.agent.AgentFixture.startCluster;
import static io.isoproof.systemtests.agent.AgentFixture.waitUntil;
import static io.isoproof.systemtests.agent.TestFaults.createClockOffset;
import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.Signal;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.core.fault.FaultTypes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Another program ends the effect of a process fault before its heal. */
@ExtendWith(EnvironmentExtension.class)
class FaultWatchTest {
  private static final List<String> TARGETS = List.of("n1");

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void pauseEndsIfAProcessIsResumedOrTheNodeIsKilled(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      List<ProcessEntry> tree = agent.listTree("n1");
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.PAUSE, TARGETS));

      Signal.CONT.sendTo(tree.getLast().pid());

      assertThat(awaitInterruption(agent))
          .startsWith("process " + tree.getLast().pid() + " of n1 was no longer suspended, after ");
      agent.healFault(1);

      agent.applyFault(2, new Fault.ProcessFault(FaultTypes.PAUSE, TARGETS));
      Signal.KILL.sendTo(tree.getFirst().pid());
      assertThat(awaitInterruption(agent)).contains("n1");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void overlappingFaultsDoNotEndEachOther(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.PAUSE, TARGETS));
      agent.applyFault(2, new Fault.ProcessFault(FaultTypes.RESTART, TARGETS));
      agent.applyFault(3, new Fault.ProcessFault(FaultTypes.CRASH, TARGETS));

      for (long faultId : List.of(2, 1, 3)) {
        assertThat(agent.healFault(faultId).interruption()).isNull();
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void crashEndsIfAnOutsideManagerRestartsTheServerAndTheHealAdoptsIt(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = ScriptedNode.openRun(environment, directory, 1, Map.of())) {
      ScriptedNode node =
          new ScriptedNode(agent, "n1").setServiceCommand("test -e server.pid || { SERVER & }");
      node.startReadyNode();
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.CRASH, TARGETS));

      Process server =
          new ProcessBuilder("sh", "-c", node.expandServer("exec SERVER"))
              .directory(node.resolveFile("").toFile())
              .start();
      try {
        assertThat(awaitInterruption(agent))
            .startsWith("another program started n1 again, as process " + server.pid());
        node.awaitProcess("server.pid");
        agent.healFault(1);
        assertThat(agent.getProcess("n1").pid()).isEqualTo(server.pid());
      } finally {
        server.destroyForcibly();
      }
    }
  }

  @EnabledIf("io.isoproof.systemtests.agent.ProcessFaultTest#hasClockLibrary")
  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void clockOffsetEndsIfItsFileChangesOrASupervisorDropsTheLibrary(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent =
        ScriptedNode.openRun(environment, directory, 1, Map.of("supervisor", "true"))) {
      ProcessEntry server =
          new ScriptedNode(agent, "n1")
              .setCommand("start", "SERVER; env -u LD_PRELOAD SERVER; sleep 600")
              .startReadyNode();
      Fault offset = createClockOffset(TARGETS, 60_000);
      agent.applyFault(1, offset);
      agent.applyFault(2, createClockOffset(TARGETS, -60_000));
      assertThat(agent.healFault(1).interruption()).isNull();

      Files.writeString(findOffsetFile(agent), "+0");
      assertThat(awaitInterruption(agent)).startsWith("another program changed the offset file");
      agent.healFault(2);

      agent.applyFault(3, offset);
      Signal.KILL.sendTo(server.pid());
      assertThat(awaitInterruption(agent)).startsWith("n1 was started again without ");
    }
  }

  private static Path findOffsetFile(AgentFixture agent) throws IOException {
    try (Stream<Path> files = Files.walk(agent.getAgentDirectory())) {
      return files.filter(file -> file.endsWith("clocks/n1")).findFirst().orElseThrow();
    }
  }

  private static String awaitInterruption(AgentFixture agent) throws IOException {
    waitUntil(
        "the agent reports the interruption",
        () -> getOnlyFault(agent).state() == FaultStatus.State.INTERRUPTED);
    return getOnlyFault(agent).detail();
  }

  private static FaultStatus getOnlyFault(AgentFixture agent) throws IOException {
    return agent.call(new AgentRequest.GetStatus()).activeFaults().getFirst();
  }
}
