package io.isoproof.systemtests.agent;

import static io.isoproof.systemtests.agent.AgentFixture.LONG_LEASE;
import static io.isoproof.systemtests.agent.AgentFixture.RUN_ID;
import static io.isoproof.systemtests.agent.AgentFixture.startCluster;
import static io.isoproof.systemtests.agent.AgentFixture.waitUntil;
import static io.isoproof.systemtests.agent.TestFaults.createClockOffset;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessSet;
import io.isoproof.agent.process.ClockLibrary;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.core.fault.FaultTypes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@ExtendWith(EnvironmentExtension.class)
class ProcessFaultTest {
  @ParameterizedTest
  @EnumSource(names = {"LOCAL_WITHOUT_ROOT_OR_NFT", "FLEET"})
  void pauseCrashAndRestartAffectTheWholeTreeOfTheTargetOnly(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 2)) {
      List<ProcessEntry> otherTree = agent.listTree("n2");
      verifyProcessFaults(agent);
      assertThat(otherTree).allMatch(ProcessEntry::isAlive).noneMatch(ProcessEntry::isSuspended);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void faultsReachANodeThatRunsAsAService(Environment environment, @TempDir Path directory)
      throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of())) {
      agent.startRun(RUN_ID, 1, Map.of("style", "service"));
      verifyProcessFaults(agent);
    }
  }

  private static void verifyProcessFaults(AgentFixture agent) throws IOException {
    List<ProcessEntry> tree = agent.listTree("n1");
    agent.applyFault(1, new Fault.ProcessFault(FaultTypes.PAUSE, List.of("n1")));
    assertThat(tree).hasSize(3).allMatch(ProcessEntry::isSuspended);
    assertThat(agent.isAnswering("n1")).isFalse();
    agent.healFault(1);
    assertThat(tree).noneMatch(ProcessEntry::isSuspended);
    agent.awaitNode("n1");

    agent.applyFault(2, new Fault.ProcessFault(FaultTypes.CRASH, List.of("n1")));
    assertThat(tree).noneMatch(ProcessEntry::isAlive);
    assertThat(agent.call(new AgentRequest.StartNode("n1")).state())
        .isEqualTo(ProcessStatus.State.DOWN);
    agent.healFault(2);
    agent.awaitNode("n1");
    assertThat(agent.resolveRunFile("logs/n1.log")).content().doesNotContain("clean shutdown");

    tree = agent.listTree("n1");
    agent.applyFault(3, new Fault.ProcessFault(FaultTypes.RESTART, List.of("n1")));
    assertThat(tree).noneMatch(ProcessEntry::isAlive);
    assertThat(agent.resolveRunFile("logs/n1.log")).content().contains("clean shutdown");
    agent.healFault(3);
    agent.awaitNode("n1");
    assertThat(agent.listExits("n1")).isEmpty();
    assertThat(agent.resolveRunFile("nodes/n1/initializations")).content().hasLineCount(1);
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void faultsWithoutEffectAndStuckFaultsAreReportedAsSuch(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      Fault pause = new Fault.ProcessFault(FaultTypes.PAUSE, List.of("n1"));
      agent.applyFault(1, pause);
      agent.applyFault(2, pause);
      agent.healFault(1);
      assertThat(agent.listTree("n1")).allMatch(ProcessEntry::isSuspended);
      Fault unknownTarget = new Fault.ProcessFault(FaultTypes.CRASH, List.of("n9"));
      agent.expectState(
          new AgentRequest.ApplyFault(3, unknownTarget, LONG_LEASE), FaultStatus.State.NO_EFFECT);

      agent.applyFault(4, new Fault.ProcessFault(FaultTypes.CRASH, List.of("n1")));
      agent.healFault(2);
      Path corruption = Files.createFile(agent.resolveRunFile("nodes/n1/corrupt"));
      FaultStatus stuck = agent.expectState(new AgentRequest.HealFault(4), FaultStatus.State.STUCK);
      assertThat(stuck.detail()).contains("exited with code 1");
      assertThat(stuck.undoCommand()).isEqualTo("isoproof heal " + agent.getAgentDirectory());
      Files.delete(corruption);
      agent.healFault(4);
      agent.awaitNode("n1");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void unplannedExitIsReportedAndLeavesNoOrphan(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      waitUntil("usage is measured", () -> agent.getProcess("n1").cpuMillis() > 0);
      assertThat(agent.getProcess("n1").residentBytes()).isGreaterThan(1 << 20);
      List<ProcessEntry> tree = agent.listTree("n1");
      ProcessHandle.of(tree.getFirst().pid()).orElseThrow().destroyForcibly();
      waitUntil("the exit is reported", () -> agent.listExits("n1").size() == 1);
      assertThat(agent.listExits("n1").getFirst().description()).contains("code 137");
      waitUntil("the children exit", () -> tree.stream().noneMatch(ProcessEntry::isAlive));
    }
  }

  @EnabledIf("hasClockLibrary")
  @ParameterizedTest
  @EnumSource(names = {"LOCAL_WITHOUT_ROOT_OR_NFT", "FLEET"})
  void clockOffsetShiftsOneNodeUntilItIsHealed(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 2)) {
      agent.applyFault(1, createClockOffset(List.of("n1"), -90_500));
      waitUntil("the clock is behind", () -> hasClockOffset(agent, "n1", -90_500));
      assertThat(hasClockOffset(agent, "n2", 0)).isTrue();
      agent.healFault(1);
      waitUntil("the clock is restored", () -> hasClockOffset(agent, "n1", 0));

      long pid = agent.getProcess("n1").pid();
      agent.applyFault(2, new Fault.ProcessFault(FaultTypes.CRASH, List.of("n1")));
      agent.call(new AgentRequest.EndRun(false, false));
      assertThat(Path.of("/dev/shm/faketime_shm_" + pid)).doesNotExist();
    }
  }

  private static boolean hasClockOffset(AgentFixture agent, String name, long offsetMillis)
      throws IOException {
    long startMillis = System.currentTimeMillis();
    long reading = agent.queryNode(name, "time") - offsetMillis;
    return reading >= startMillis - 1 && reading <= System.currentTimeMillis() + 1;
  }

  static boolean hasClockLibrary() {
    return ClockLibrary.findProblem().isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"LOCAL", "FLEET"})
  void nodeThatRefusesRootGetsAnotherUserId(Environment environment, @TempDir Path directory)
      throws Exception {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    try (var agent = new AgentFixture(environment, directory, Map.of())) {
      agent.openRun(RUN_ID, 1, Map.of("style", "unprivileged"));
      agent.call(new AgentRequest.StartNode("n1"));
      assertThat(agent.resolveRunFile("nodes/n1/initializations")).content().matches("[1-9]\\d*\n");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void endOfTheRunKillsAStartCommandThatHangs(Environment environment, @TempDir Path directory)
      throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of())) {
      agent.startRun(AgentFixture.RUN_ID, 1, Map.of("style", "service"));
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.CRASH, List.of("n1")));
      Path hold = Files.createFile(agent.resolveRunFile("hold"));
      try {
        agent.sendWithoutWaiting(new AgentRequest.HealFault(1));
        agent.awaitNode("n1");
        ProcessEntry server = ProcessEntry.find(agent.queryNode("n1", "pid")).orElseThrow();

        agent.call(new AgentRequest.EndRun(false, false));

        assertThat(server.isAlive()).isFalse();
      } finally {
        Files.delete(hold);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void endOfTheRunKillsAnInitializationCommandThatHangs(
      Environment environment, @TempDir Path directory) throws Exception {
    verifyInitializationIsKilled(
        environment, directory, agent -> agent.call(new AgentRequest.EndRun(false, false)));
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void restartedAgentKillsAnInitializationCommandThatHangs(
      Environment environment, @TempDir Path directory) throws Exception {
    verifyInitializationIsKilled(
        environment,
        directory,
        agent -> {
          agent.killAgent();
          agent.startAgent();
        });
  }

  private static void verifyInitializationIsKilled(
      Environment environment, Path directory, ThrowingConsumer<AgentFixture> action)
      throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of())) {
      agent.openRun(AgentFixture.RUN_ID, 1, Map.of());
      Path hold = Files.createFile(agent.resolveRunFile("hold-initialization"));
      try {
        agent.sendWithoutWaiting(new AgentRequest.StartNode("n1"));
        Path pidFile = agent.resolveRunFile("nodes/n1/initialization-pid");
        AgentFixture.waitUntil("the command runs", () -> pidFile.toFile().length() > 0);
        ProcessEntry command = findProcess(pidFile).orElseThrow();

        action.accept(agent);

        AgentFixture.waitUntil("the command is killed", () -> !command.isAlive());
      } finally {
        Files.delete(hold);
      }
    }
  }

  private static Optional<ProcessEntry> findProcess(Path pidFile) throws IOException {
    return ProcessEntry.find(Long.parseLong(Files.readString(pidFile).strip()));
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void failedStartCommandLeavesNoDaemon(Environment environment, @TempDir Path directory)
      throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of())) {
      agent.openRun(AgentFixture.RUN_ID, 1, Map.of("style", "service"));
      Files.createFile(agent.resolveRunFile("fail"));

      assertThatThrownBy(() -> agent.call(new AgentRequest.StartNode("n1")))
          .hasMessageContaining("exited with code 1");

      Optional<ProcessEntry> daemon = findProcess(agent.resolveRunFile("nodes/n1/pid"));
      ProcessSet.killProcesses(daemon.stream().toList());
      assertThat(daemon).isEmpty();
    }
  }
}
