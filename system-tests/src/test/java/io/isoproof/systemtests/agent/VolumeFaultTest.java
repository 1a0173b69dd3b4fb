package io.isoproof.systemtests.agent;

import static io.isoproof.systemtests.agent.AgentFixture.LONG_LEASE;
import static io.isoproof.systemtests.agent.AgentFixture.RUN_ID;
import static io.isoproof.systemtests.agent.AgentFixture.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.isoproof.agent.AgentCleanup;
import io.isoproof.agent.fault.Fault;
import io.isoproof.agent.fault.FaultStatus;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.LogMatch;
import io.isoproof.agent.protocol.LogStatus;
import io.isoproof.agent.protocol.ProcessEvent;
import io.isoproof.agent.protocol.ProcessStatus.State;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.systemtests.ExtendedTest;
import io.isoproof.systemtests.LoopDevices;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import io.isoproof.transport.RequestFailedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Faults on the volume of one node, which the test shares a mount namespace with. */
@Requires(Prerequisite.LOOP_DEVICES)
@ExtendWith(EnvironmentExtension.class)
class VolumeFaultTest {
  private static final List<String> KINDS =
      List.of("power-loss", "disk-stall", "disk-full", "disk-error");
  private static final long VOLUME_BYTES = 64 << 20;

  /** Appends and syncs a block after each pause. On an error it reports a crash, and exits. */
  private static final String WRITING_SERVER =
      """
      (while head -c 4096 /dev/zero >>wal && sync wal; do sleep 0.05; done
       echo 'probe crashed'; kill -ABRT $$) & exec SERVER
      """;

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void powerLossKeepsTheSetUpAndTheLogsAndDiscardsOtherUnsyncedWrites(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent =
        startNode(environment, directory, "echo set-up >>file; exec SERVER")) {
      Path file = agent.resolveRunFile("nodes/n1/file");
      Files.writeString(file, "SET-UP", StandardOpenOption.WRITE);
      Files.writeString(
          agent.resolveRunFile("nodes/n1/initializations"),
          "last line\n",
          StandardOpenOption.APPEND);

      agent.applyFault(1, createFault("power-loss"));

      assertThat(file).hasContent("set-up");
      agent.healFault(1);
      agent.awaitNode("n1");
      assertThat(readLogs(agent).problem()).isNull();
      agent.terminateAgent();
      assertThat(agent.resolveRunFile("logs/n1.initializations")).content().contains("last line");
      assertThat(LoopDevices.listDevices(directory)).isEmpty();
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL")
  void diskStallBlocksWritesUntilItsHealOrACrash(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startNode(environment, directory, WRITING_SERVER)) {
      long pid = agent.getProcess("n1").pid();
      agent.applyFault(1, createFault("disk-stall"));
      long stalledBytes = measureWal(agent);
      Thread.sleep(500);

      assertThat(measureWal(agent)).isEqualTo(stalledBytes);
      assertThat(agent.isAnswering("n1")).isTrue();
      assertThat(agent.expectNoEffect(2, createFault("disk-full"))).contains("another disk fault");
      assertThat(measureWal(agent)).isEqualTo(stalledBytes);
      agent.healFault(1);
      awaitWrites(agent);
      assertThat(agent.getProcess("n1").pid()).isEqualTo(pid);

      agent.applyFault(3, createFault("disk-stall"));
      Thread.sleep(200); // The writer is then blocked, where no signal ends it.
      agent.applyFault(4, createFault("crash"));
      awaitLostEffect(agent, "n1 was killed, stopped or started");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL")
  void diskStallEndsEarlyIfAnotherProgramThaws(Environment environment, @TempDir Path directory)
      throws Exception {
    try (AgentFixture agent = startNode(environment, directory, WRITING_SERVER)) {
      agent.applyFault(1, createFault("disk-stall"));

      Commands.runCommand(
          List.of(
              Commands.requireProgram("fsfreeze", "util-linux"),
              "--unfreeze",
              agent.resolveRunFile("nodes/n1").toString()));

      awaitLostEffect(agent, "another program repaired the volume of n1");
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL")
  void diskFullAllowsAnExitAndItsCrashReportOnlyUntilItsHeal(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startNode(environment, directory, WRITING_SERVER)) {
      agent.applyFault(1, createFault("disk-full"));

      waitUntil("n1 is down", () -> agent.getProcess("n1").state() == State.DOWN);
      assertThat(agent.resolveRunFile("logs/n1.log"))
          .content()
          .contains("No space left on device", "probe crashed");
      assertThat(agent.call(new AgentRequest.GetStatus()).almostFullNodes()).isEmpty();
      agent.healFault(1);
      awaitWrites(agent);
      assertThat(agent.listExits("n1")).isEmpty();
      assertThat(readLogs(agent).matches()).isEmpty();

      Files.writeString(
          agent.resolveRunFile("logs/n1.log"), "probe crashed\n", StandardOpenOption.APPEND);
      assertThat(readLogs(agent).matches()).singleElement().matches(LogMatch::crash);
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL")
  void diskErrorFailsSyncsAndItsHealRestartsANodeThatStillRuns(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startNode(environment, directory, "exec SERVER")) {
      long pid = agent.getProcess("n1").pid();
      Path file = Files.writeString(agent.resolveRunFile("nodes/n1/file"), "synced");
      DurableFiles.syncPath(file);

      agent.applyFault(1, createFault("disk-error"));

      assertThatIOException()
          .isThrownBy(() -> DurableFiles.syncPath(Files.writeString(file, "lost")));
      agent.healFault(1);
      agent.awaitNode("n1");
      assertThat(agent.getProcess("n1").pid()).isNotEqualTo(pid);
      assertThat(file).hasContent("synced");
      assertThat(agent.listExits("n1")).isEmpty();
      assertThat(readLogs(agent).problem()).isNull();
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL")
  void exitOfANodeThatHasFilledItsVolumeIsNotJudged(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startNode(environment, directory, WRITING_SERVER)) {
      Path file = agent.resolveRunFile("nodes/n1/file");

      assertThatIOException().isThrownBy(() -> Files.write(file, new byte[(int) VOLUME_BYTES]));

      waitUntil("n1 has exited", () -> !agent.listExits("n1").isEmpty());
      assertThat(agent.listExits("n1"))
          .singleElement()
          .matches(event -> event.kind() == ProcessEvent.Kind.STOP_UNOBSERVED)
          .matches(event -> event.description().contains("raise database.volume-size"));
      waitUntil(
          "the agent reports the volume",
          () -> agent.call(new AgentRequest.GetStatus()).almostFullNodes().contains("n1"));
    }
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL")
  void nodeThatWritesOutsideItsVolumeIsRefusedOrMissed(
      Environment environment, @TempDir Path directory) throws Exception {
    // The file is open while the file 'open' exists.
    String wrapper =
        """
        (while sleep 0.02; do
           if test -e open; then exec 3>>../outside; touch is-open; else exec 3>&-; rm -f is-open; fi
         done) & exec SERVER
        """;
    try (AgentFixture agent = AgentFixture.startWithWrapper(environment, directory, wrapper)) {
      agent.setVolumeBytes(VOLUME_BYTES);
      agent.startRun(RUN_ID, 1, Map.of());
      long pid = agent.getProcess("n1").pid();
      assertThat(agent.expectNoEffect(1, createFault("power-loss"))).contains("never been ready");

      setOutsideFileOpen(agent, true);
      assertThatIOException()
          .isThrownBy(() -> agent.markReady("n1"))
          .matches(
              error ->
                  RequestFailedException.hasReason(
                      error, RequestFailedException.Reason.INVALID_DECLARATION))
          .withMessageContaining("nodes/outside, which is outside the node's directory");
      setOutsideFileOpen(agent, false);
      agent.markReady("n1");
      setOutsideFileOpen(agent, true);

      assertThat(agent.expectNoEffect(2, createFault("power-loss"))).contains("nodes/outside");
      assertThat(agent.getProcess("n1").pid()).isEqualTo(pid);
    }
  }

  private static void setOutsideFileOpen(AgentFixture agent, boolean isOpen) throws IOException {
    Path request = agent.resolveRunFile("nodes/n1/open");
    if (isOpen) {
      Files.createFile(request);
    } else {
      Files.delete(request);
    }
    waitUntil(
        "n1 has opened or closed the file",
        () -> Files.exists(request.resolveSibling("is-open")) == isOpen);
  }

  @ParameterizedTest
  @EnumSource(names = "LOCAL")
  void diskStallWaitsForAStopInProgress(Environment environment, @TempDir Path directory)
      throws Exception {
    String wrapper =
        "(trap 'sleep 1; touch stopped; exit' TERM; while :; do sleep 0.05; done) & exec SERVER";
    try (AgentFixture agent = startNode(environment, directory, wrapper)) {
      agent.sendWithoutWaiting(new AgentRequest.ApplyFault(1, createFault("restart"), LONG_LEASE));
      waitUntil("n1 is stopping", () -> agent.getProcess("n1").state() == State.DOWN);

      agent.applyFault(2, createFault("disk-stall"));

      assertThat(agent.resolveRunFile("nodes/n1/stopped")).exists();
    }
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void volumeWithAnOpenFileIsStuckUntilThatIsClosed(
      Environment environment, @TempDir Path directory) throws Exception {
    try (AgentFixture agent = startNode(environment, directory, "exec SERVER")) {
      try (var _ = Files.newInputStream(agent.resolveRunFile("nodes/n1/initializations"))) {
        assertThat(agent.call(new AgentRequest.EndRun(false, false)))
            .singleElement()
            .matches(status -> status.state() == FaultStatus.State.STUCK)
            .matches(status -> status.detail().contains("still attached to [/dev/loop"))
            .extracting(FaultStatus::undoCommand)
            .isEqualTo("isoproof heal " + agent.getAgentDirectory());
        agent.killAgent();
      }

      assertThat(AgentCleanup.cleanUp(agent.getAgentDirectory(), Map.of())).isEmpty();
      assertThat(LoopDevices.listDevices(directory)).isEmpty();
    }
  }

  @ExtendedTest
  @ParameterizedTest
  @EnumSource(names = {"LOCAL", "FLEET"})
  void agentKilledAtAnyStepHealsOnRestartAndLosesNoSyncedData(
      Environment environment, @TempDir Path directory) throws Exception {
    Random random = new Random(1);
    try (AgentFixture agent = startNode(environment, directory, WRITING_SERVER)) {
      long faultId = 0;
      for (int round = 0; round < AgentRecoveryTest.ROUND_COUNT; round++) {
        for (String kind : KINDS) {
          for (String step : List.of("applying", "applied", "healing")) {
            Path file = agent.resolveRunFile("nodes/n1/file" + ++faultId);
            DurableFiles.syncPath(Files.writeString(file, kind));
            killAgentAtStep(agent, faultId, kind, step, random.nextInt(1 << random.nextInt(9)));

            agent.startAgent();
            agent.rejoinRun(1);

            waitUntil(
                "the agent has healed without a request",
                () -> agent.call(new AgentRequest.GetStatus()).activeFaults().isEmpty());
            agent.awaitNode("n1");
            awaitWrites(agent);
            assertThat(file).as("%s, %s", kind, step).hasContent(kind);
            assertThat(LoopDevices.listDevices(directory)).hasSize(1);
          }
        }
      }
      assertThat(agent.listExits("n1")).isEmpty();
      assertThat(readLogs(agent).matches()).isEmpty();
    }
    assertThat(LoopDevices.listDevices(directory)).isEmpty();
  }

  private static void killAgentAtStep(
      AgentFixture agent, long faultId, String kind, String step, int delayMillis)
      throws Exception {
    if (step.equals("applying")) {
      agent.sendWithoutWaiting(new AgentRequest.ApplyFault(faultId, createFault(kind), LONG_LEASE));
    } else {
      agent.applyFault(faultId, createFault(kind));
    }
    if (step.equals("healing")) {
      agent.sendWithoutWaiting(new AgentRequest.HealFault(faultId));
    }
    Thread.sleep(delayMillis);
    agent.killAgent();
  }

  @ParameterizedTest
  @EnumSource(names = "FLEET")
  void healRemovesTheVolumeOfADeadAgentDuringEachKind(
      Environment environment, @TempDir Path directory) throws Exception {
    for (String kind : KINDS) {
      Path kindDirectory = Files.createDirectory(directory.resolve(kind));
      try (AgentFixture agent = startNode(environment, kindDirectory, WRITING_SERVER)) {
        agent.applyFault(1, createFault(kind));
        agent.killAgent();

        assertThat(AgentCleanup.cleanUp(agent.getAgentDirectory(), Map.of()))
            .map(FaultStatus::state)
            .containsExactly(FaultStatus.State.HEALED);

        assertThat(LoopDevices.listDevices(directory)).as(kind).isEmpty();
        assertThat(agent.resolveRunFile("logs/n1.initializations")).isNotEmptyFile();
      }
    }
  }

  private static AgentFixture startNode(Environment environment, Path directory, String wrapper)
      throws Exception {
    AgentFixture agent = AgentFixture.startWithWrapper(environment, directory, wrapper);
    try {
      agent.setVolumeBytes(VOLUME_BYTES);
      agent.startRun(RUN_ID, 1, Map.of("crash-pattern", "probe crashed"));
      agent.markReady("n1");
      return agent;
    } catch (Exception | AssertionError e) {
      agent.close();
      throw e;
    }
  }

  private static Fault createFault(String kind) {
    return new Fault.ProcessFault(kind, Map.of(), List.of("n1"));
  }

  private static long measureWal(AgentFixture agent) {
    return agent.resolveRunFile("nodes/n1/wal").toFile().length();
  }

  /** The second further block follows a successful sync. */
  private static void awaitWrites(AgentFixture agent) throws IOException {
    long initialBytes = measureWal(agent);
    waitUntil("n1 writes", () -> measureWal(agent) > initialBytes + 4096);
  }

  private static LogStatus readLogs(AgentFixture agent) throws IOException {
    return agent.call(new AgentRequest.ReadLogs(Duration.ofSeconds(10))).getFirst();
  }

  private static void awaitLostEffect(AgentFixture agent, String cause) throws IOException {
    waitUntil(
        "a fault ends because " + cause,
        () -> agent.call(new AgentRequest.GetStatus()).activeFaults().toString().contains(cause));
  }
}
