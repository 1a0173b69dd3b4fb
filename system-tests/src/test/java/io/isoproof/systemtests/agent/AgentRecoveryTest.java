package io.isoproof.systemtests.agent;

import static io.isoproof.systemtests.agent.AgentFixture.LONG_LEASE;
import static io.isoproof.systemtests.agent.AgentFixture.RUN_ID;
import static io.isoproof.systemtests.agent.AgentFixture.startCluster;
import static io.isoproof.systemtests.agent.AgentFixture.waitUntil;
import static io.isoproof.systemtests.agent.TestFaults.createPartition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.isoproof.agent.AgentCleanup;
import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.monitor.ExitFile;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.os.ProcessSet;
import io.isoproof.agent.os.ProcessTree;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.agent.protocol.ProcessStatus;
import io.isoproof.core.fault.FaultTypes;
import io.isoproof.core.fault.Link;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.systemtests.ExtendedTest;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@ExtendWith(EnvironmentExtension.class)
class AgentRecoveryTest {
  static final int ROUND_COUNT = Integer.getInteger("isoproof.agentKillRounds", 1);
  private static final Fault PAUSE = new Fault.ProcessFault(FaultTypes.PAUSE, List.of("n1"));
  private static final Fault PARTITION = createPartition(List.of(new Link(Link.CLIENTS, "n1")));
  private static final List<Fault> FAULTS =
      List.of(PAUSE, new Fault.ProcessFault(FaultTypes.CRASH, List.of("n1")), PARTITION);

  private enum Step {
    APPLYING,
    APPLIED,
    HEALING
  }

  @ExtendedTest
  @ParameterizedTest
  @EnumSource(names = {"LOCAL_WITHOUT_ROOT_OR_NFT", "FLEET"})
  void agentKilledAtAnyStepOfAFaultHealsItOnRestart(
      Environment environment, @TempDir Path directory) throws Exception {
    Random random = new Random(1);
    try (AgentFixture agent = startCluster(environment, directory, 2)) {
      long otherPid = agent.getProcess("n2").pid();
      long faultId = 0;
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (Fault fault : FAULTS) {
          for (Step step : Step.values()) {
            killAgentAtStep(agent, ++faultId, fault, step, random.nextInt(1 << random.nextInt(9)));
            verifyRecovery(agent, faultId, fault);
          }
        }
      }
      assertThat(agent.getProcess("n2").pid()).isEqualTo(otherPid);
      assertThat(agent.listExits("n1")).isEmpty();
    }
  }

  private static void killAgentAtStep(
      AgentFixture agent, long faultId, Fault fault, Step step, int delayMillis) throws Exception {
    if (step == Step.APPLYING) {
      agent.sendWithoutWaiting(new AgentRequest.ApplyFault(faultId, fault, LONG_LEASE));
    } else {
      agent.applyFault(faultId, fault);
    }
    if (step == Step.HEALING) {
      agent.sendWithoutWaiting(new AgentRequest.HealFault(faultId));
    }
    Thread.sleep(delayMillis);
    agent.killAgent();
    if (step == Step.APPLIED) {
      assertThat(agent.isAnswering("n1")).as("n1 answers during " + fault).isFalse();
    }
  }

  private static void verifyRecovery(AgentFixture agent, long faultId, Fault fault)
      throws Exception {
    Path undoLog = agent.resolveRunFile("agents/n1/undo.jsonl"); // The first intent creates it.
    boolean logged =
        Files.exists(undoLog) && Files.readString(undoLog).contains("\"faultId\":" + faultId + ",");
    if (!logged) {
      agent.awaitNode("n1"); // A fault without a durable intent has no effect.
    }
    agent.startAgent();
    agent.rejoinRun(1);
    waitUntil(
        "the agent has healed without a request",
        () -> agent.call(new AgentRequest.GetStatus()).activeFaults().isEmpty());
    agent.awaitNode("n1");
    assertThat(listPacketRules()).doesNotContain("drop", "lookup 100");
    assertThat(agent.listTree("n1")).hasSize(3).noneMatch(ProcessEntry::isSuspended);
    if (logged) {
      agent.expectState(
          new AgentRequest.ApplyFault(faultId, fault, LONG_LEASE), FaultStatus.State.HEALED);
    }
  }

  private static String listPacketRules() throws IOException {
    return Commands.runCommand(
        Commands.findProgram("nft")
            .map(nft -> List.of(nft, "list", "ruleset"))
            .orElse(List.of(Commands.requireProgram("ip", "iproute2"), "rule")));
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void withoutACoordinatorLeasesExpireAndTheRunEnds(
      Environment environment, @TempDir Path directory) throws Exception {
    try (var agent =
        new AgentFixture(environment, directory, Map.of("abandon-timeout-seconds", 1))) {
      agent.startRun(RUN_ID, 1, Map.of());
      List<ProcessEntry> tree = agent.listTree("n1");
      agent.applyFault(1, PAUSE, Duration.ofMillis(500));
      agent.awaitNode("n1");

      agent.applyFault(2, PARTITION);
      agent.stopListening();
      waitUntil("the node is stopped", () -> tree.stream().noneMatch(ProcessEntry::isAlive));
      assertThat(listPacketRules()).doesNotContain("lookup 100");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void cleanupAfterADeadAgentRemovesProcessesAndRulesButKeepsData(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      List<ProcessEntry> tree = agent.listTree("n1");
      agent.applyFault(1, PAUSE);
      agent.applyFault(2, PARTITION);
      assertThatThrownBy(() -> AgentCleanup.cleanUp(agent.getAgentDirectory(), Map.of()))
          .hasMessageContaining("already running");
      agent.killAgent();
      assertThat(listPacketRules()).contains("drop");
      assertThatThrownBy(() -> Commands.runCommand(agent.createCommand("doctor"), ""))
          .hasMessageContaining("isoproof heal");

      assertThat(AgentCleanup.cleanUp(agent.getAgentDirectory(), Map.of()))
          .extracting(FaultStatus::state)
          .containsExactly(FaultStatus.State.HEALED, FaultStatus.State.HEALED);
      assertThat(listPacketRules()).isEmpty();
      assertThat(tree).noneMatch(ProcessEntry::isAlive);
      assertThat(Commands.runCommand(agent.createCommand("doctor"), ""))
          .doesNotContain("isoproof heal");

      agent.startAgent();
      agent.startRun(RUN_ID, 1, Map.of());
      assertThat(agent.resolveRunFile("nodes/n1/initializations")).content().hasLineCount(1);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void crashedAgentKeepsItsEpochAndRestartsADeadRecorder(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      long recorderPid = agent.call(agent.createRecorderRequest()).pid();
      agent.rejoinRun(5);
      assertThatThrownBy(
              () ->
                  agent.applyFault(
                      1,
                      new Fault.ProcessFault(
                          FaultTypes.CRASH, List.of(ProcessStatus.AGENT_PROCESS_NAME))))
          .hasMessageContaining("closed");
      agent.killAgent();
      ProcessHandle.of(recorderPid).orElseThrow().destroyForcibly();
      agent.startAgent();

      assertThatThrownBy(() -> agent.rejoinRun(4)).hasMessageStartingWith("Stale epoch 4");
      assertThatThrownBy(() -> agent.applyFault(2, PAUSE))
          .hasMessageContaining("needs a preceding OpenRun");
      assertThatThrownBy(() -> agent.call(new AgentRequest.ListFiles(RUN_ID, "logs")))
          .hasMessageContaining("has not opened");
      agent.rejoinRun(5);
      waitUntil("the recorder restarts", () -> agent.getProcess("r1").pid() != recorderPid);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void recordOfAnotherReleaseIsRefused(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 0)) {
      long recorderPid = agent.call(agent.createRecorderRequest()).pid();
      agent.killAgent();
      agent.startAgent();
      agent.rejoinRun(1);
      assertThat(agent.getProcess("r1").pid()).isEqualTo(recorderPid);
      ProcessTree recorder = ProcessTree.identifyTree(recorderPid, "");
      assertThat(recorder.isRootAlive()).isTrue();

      agent.killAgent();
      Path recordFile = agent.resolveRunFile("agents/n1/processes/r1.json");
      ObjectNode record = DurableFiles.readJson(recordFile, ObjectNode.class);
      DurableFiles.writeJson(recordFile, record.deepCopy().without("protocolVersion"));

      assertThatThrownBy(() -> AgentCleanup.cleanUp(agent.getAgentDirectory(), Map.of()))
          .hasMessageContaining("with the release that started the run");
      assertThat(recorder.isRootAlive()).isTrue();
      DurableFiles.writeJson(recordFile, record);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void serviceThatIsStartingWhenItsAgentDiesStaysSupervised(
      Environment environment, @TempDir Path directory) throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of())) {
      agent.openRun(RUN_ID, 1, Map.of("style", "service"));
      killAgentDuringStart(agent, new AgentRequest.StartNode("n1"));
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.CRASH, List.of("n1")));
      killAgentDuringStart(agent, new AgentRequest.HealFault(1));
      agent.healFault(1);
    }
  }

  private static void killAgentDuringStart(AgentFixture agent, AgentRequest<?> request)
      throws Exception {
    Path hold = Files.createFile(agent.resolveRunFile("hold"));
    agent.sendWithoutWaiting(request);
    agent.awaitNode("n1");
    agent.killAgent();
    Files.delete(hold);

    agent.startAgent();
    agent.rejoinRun(1);
    agent.call(request); // As a coordinator does. It returns only after the recovery of n1.
    agent.awaitNode("n1");
    assertThat(agent.getProcess("n1").pid()).isEqualTo(agent.queryNode("n1", "pid"));
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void slowStartCommandDelaysNoOtherLease(Environment environment, @TempDir Path directory)
      throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of())) {
      agent.startRun(RUN_ID, 2, Map.of("style", "service"));
      Path hold = Files.createFile(agent.resolveRunFile("hold"));
      try {
        agent.applyFault(
            1, new Fault.ProcessFault(FaultTypes.CRASH, List.of("n1")), Duration.ofMillis(1));
        agent.awaitNode("n1");
        agent.applyFault(
            2, new Fault.ProcessFault(FaultTypes.PAUSE, List.of("n2")), Duration.ofMillis(1));
        agent.awaitNode("n2");
      } finally {
        Files.delete(hold);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void nodeThatIsRestartedOnAFullDiskIsAdopted(Environment environment, @TempDir Path directory)
      throws Exception {
    Path disk = Files.createDirectory(directory.resolve("data"));
    Commands.runCommand(List.of("mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", disk.toString()));
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.CRASH, List.of("n1")));
      Path filler = disk.resolve("filler");
      assertThatThrownBy(() -> Files.write(filler, new byte[1 << 20]))
          .isInstanceOf(IOException.class);
      agent.healFault(1);
      agent.awaitNode("n1");
      agent.killAgent();
      Files.delete(filler);

      agent.startAgent();
      agent.rejoinRun(1);
      agent.awaitNode("n1");
      assertThat(agent.getProcess("n1").pid()).isEqualTo(agent.queryNode("n1", "pid"));
    } finally {
      Commands.runCommand(List.of("umount", "--lazy", disk.toString()));
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void cleanupKillsAHungAgentAndHealsItsFaults(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startCluster(environment, directory, 1)) {
      List<ProcessEntry> tree = agent.listTree("n1");
      agent.applyFault(1, PAUSE);
      agent.suspendAgent();
      try {
        assertThat(AgentCleanup.cleanUp(agent.getAgentDirectory(), Map.of()))
            .extracting(FaultStatus::state)
            .containsExactly(FaultStatus.State.HEALED);
        assertThat(tree).noneMatch(ProcessEntry::isAlive);
      } finally {
        agent.killAgent();
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void restartedAgentKillsAServerThatIsInNoRecord(Environment environment, @TempDir Path directory)
      throws Exception {
    verifyUnrecordedServerIsKilled(environment, directory, "foreground");
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void serverWhoseAgentDiesBeforeItsRecordIsAdopted(
      Environment environment, @TempDir Path directory) throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of())) {
      List<ProcessEntry> tree = restartWithoutRecord(agent, "foreground");
      // The agent names the main process only after it has tried to write the record.
      new ExitFile(agent.resolveRunFile("agents/n1/processes/n1.exits"))
          .writeValue(ExitFile.Field.MAIN_PID, 0);

      agent.startAgent();
      agent.rejoinRun(1);
      agent.call(new AgentRequest.StartNode("n1")); // It returns only after the recovery of n1.

      assertThat(tree).allMatch(ProcessEntry::isAlive);
      assertThat(agent.getProcess("n1").state()).isEqualTo(ProcessStatus.State.RUNNING);
      assertThat(agent.getProcess("n1").pid()).isEqualTo(agent.queryNode("n1", "pid"));
      agent.call(new AgentRequest.StopProcess("n1", Duration.ofSeconds(20)));
      assertThat(tree).noneMatch(ProcessEntry::isAlive);
      assertThat(agent.getProcess("n1").events().getLast().kind())
          .isEqualTo(ProcessEvent.Kind.STOPPED);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void serviceThatIsInNoRecordDoesNotOutliveTheRun(Environment environment, @TempDir Path directory)
      throws Exception {
    verifyUnrecordedServerIsKilled(environment, directory, "service");
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void cleanupOfARenamedRunStopsOnlyItsOwnService(Environment environment, @TempDir Path parent)
      throws Exception {
    verifyCleanupWithReusedPath(environment, parent, "service", true);
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void cleanupStopsNoNodeOfTheRunThatHadItsPath(Environment environment, @TempDir Path parent)
      throws Exception {
    verifyCleanupWithReusedPath(environment, parent, "foreground", false);
  }

  /** Renames a dead run's directory, starts a second run at its path, and cleans up one of them. */
  private static void verifyCleanupWithReusedPath(
      Environment environment, Path parent, String style, boolean cleansUpFirstRun)
      throws Exception {
    Path directory = Files.createDirectory(parent.resolve("run"));
    try (var first = new AgentFixture(environment, directory, Map.of())) {
      first.startRun(RUN_ID, 1, Map.of("style", style));
      List<ProcessEntry> firstTree = first.listTree("n1");
      first.killAgent();
      Path renamedDirectory =
          Files.move(directory, parent.resolve("renamed"))
              .resolve(directory.relativize(first.getAgentDirectory()));
      // The two runs share this test's network namespace, and their nodes have the same address.
      Commands.runCommand(
          List.of(Commands.requireProgram("ip", "iproute2"), "link", "delete", "veth0"));
      try (var second = new AgentFixture(environment, Files.createDirectory(directory), Map.of())) {
        second.startRun(RUN_ID + "_2", 1, Map.of("style", style));
        List<ProcessEntry> secondTree = second.listTree("n1");
        second.killAgent();

        AgentCleanup.cleanUp(
            cleansUpFirstRun ? renamedDirectory : second.getAgentDirectory(), Map.of());

        assertThat(cleansUpFirstRun ? secondTree : firstTree).allMatch(ProcessEntry::isAlive);
        assertThat(cleansUpFirstRun ? firstTree : secondTree).noneMatch(ProcessEntry::isAlive);
      } finally {
        ProcessSet.killProcesses(firstTree);
      }
    }
  }

  /** Kills the agent after the restart, and returns the processes of the node. */
  private static List<ProcessEntry> restartWithoutRecord(AgentFixture agent, String style)
      throws Exception {
    agent.startRun(RUN_ID, 1, Map.of("style", style));
    agent.applyFault(1, new Fault.ProcessFault(FaultTypes.CRASH, List.of("n1")));
    // Every write of the record fails while its temporary file is a directory.
    Path temporaryFile = agent.resolveRunFile("agents/n1/processes/n1.json.tmp");
    Files.delete(temporaryFile);
    Files.createDirectory(temporaryFile);
    agent.healFault(1);
    agent.awaitNode("n1");
    List<ProcessEntry> tree = agent.listTree("n1");
    agent.killAgent();
    Files.delete(temporaryFile);
    return tree;
  }

  private static void verifyUnrecordedServerIsKilled(
      Environment environment, Path directory, String style) throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of())) {
      List<ProcessEntry> tree = restartWithoutRecord(agent, style);
      try {
        agent.startAgent();
        agent.rejoinRun(1);
        String lastEvent = agent.getProcess("n1").events().getLast().description();
        agent.call(new AgentRequest.EndRun(false, false));

        assertThat(tree).noneMatch(ProcessEntry::isAlive);
        assertThat(lastEvent).contains("was killed");
      } finally {
        ProcessSet.killProcesses(tree);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void restartedAgentServesItsRunDuringASlowStartCommand(
      Environment environment, @TempDir Path directory) throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of())) {
      agent.startRun(RUN_ID, 2, Map.of("style", "service"));
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.CRASH, List.of("n1")));
      agent.applyFault(2, new Fault.ProcessFault(FaultTypes.PAUSE, List.of("n2")));
      Path hold = Files.createFile(agent.resolveRunFile("hold"));
      try {
        agent.sendWithoutWaiting(new AgentRequest.HealFault(1));
        agent.awaitNode("n1");
        agent.killAgent();

        agent.startAgent();
        agent.rejoinRun(1);

        agent.awaitNode("n2");
        assertThat(agent.call(new AgentRequest.GetStatus()).activeFaults())
            .contains(new FaultStatus(1, FaultStatus.State.INTERRUPTED, "it restarted"));
        agent.applyFault(3, new Fault.ProcessFault(FaultTypes.PAUSE, List.of("n2")));
      } finally {
        Files.delete(hold);
      }
      agent.healFault(1);
      agent.awaitNode("n1");
      assertThat(agent.getProcess("n1").pid()).isEqualTo(agent.queryNode("n1", "pid"));
      assertThat(agent.getProcess("n2").state()).isEqualTo(ProcessStatus.State.PAUSED);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void exitAfterAChangeOfTheSecretDoesNotQuoteTheFormerOne(
      Environment environment, @TempDir Path directory) throws Exception {
    try (var agent =
        AgentFixture.startWithWrapper(environment, directory, "echo SERVER; exec SERVER")) {
      agent.startRun(RUN_ID, 1, Map.of("password", "0nly-me"));
      var publicRun = agent.call(new AgentRequest.Describe()).activeRun();
      agent.killAgent();
      Path agentLog = directory.resolve("agent-output");
      agent.startAgent(Redirect.to(agentLog.toFile()));
      agent.resumeRun(publicRun.withOptions(Map.of("password", "rotated")));

      ProcessSet.killProcesses(agent.listTree("n1"));

      waitUntil(
          "the exit is journaled",
          () -> agent.getProcess("n1").state() == ProcessStatus.State.EXITED);
      assertThat(agent.getProcess("n1").events().toString())
          .contains("exited", "n1.log ends with")
          .doesNotContain("0nly-me");
      assertThat(agentLog).content().contains("n1 exited").doesNotContain("n1.log ends with");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void agentWithoutTheSecretStoresItInNoRecordAndReportsItNowhere(
      Environment environment, @TempDir Path directory) throws Exception {
    try (var agent =
        AgentFixture.startWithWrapper(environment, directory, "echo SERVER; exec SERVER")) {
      agent.startRun(RUN_ID, 1, Map.of("password", "0nly-me"));
      List<ProcessEntry> tree = agent.listTree("n1");
      agent.killAgent();
      ProcessSet.killProcesses(tree);
      agent.startAgent();
      agent.rejoinRun(1);

      assertThat(agent.resolveRunFile("agents/n1/processes/n1.json"))
          .content()
          .contains("exited with code 137")
          .doesNotContain("0nly-me");
      ProcessEvent exit = agent.listExits("n1").getFirst();
      assertThat(List.of(exit.description(), exit.output()))
          .allSatisfy(text -> assertThat(text).contains("[redacted]").doesNotContain("0nly-me"));
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void exceptionOfAPluginsLauncherIsRedacted(Environment environment, @TempDir Path directory)
      throws Exception {
    try (var agent = new AgentFixture(environment, directory, Map.of())) {
      agent.startRun(RUN_ID, 1, Map.of("password", "0nly-me"));
      agent.applyFault(1, new Fault.ProcessFault(FaultTypes.CRASH, List.of("n1")));
      Files.createFile(agent.resolveRunFile("nodes/n1/reject-password"));

      assertThat(agent.call(new AgentRequest.HealFault(1)).detail())
          .contains("rejected [redacted]");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL_WITHOUT_ROOT_OR_NFT")
  void runThatIsResumedWithoutItsSecretLeavesItInNoLog(
      Environment environment, @TempDir Path directory) throws Exception {
    try (var agent =
        AgentFixture.startWithWrapper(environment, directory, "trap : TERM; SERVER; echo SERVER")) {
      agent.startRun(RUN_ID, 1, Map.of("password", "0nly-me"));
      var publicRun = agent.call(new AgentRequest.Describe()).activeRun();
      agent.call(new AgentRequest.EndRun(true, false));

      agent.resumeRun(publicRun);
      agent.call(new AgentRequest.EndRun(false, false));

      assertThat(agent.resolveRunFile("logs/n1.log")).doesNotExist();
    }
  }
}
