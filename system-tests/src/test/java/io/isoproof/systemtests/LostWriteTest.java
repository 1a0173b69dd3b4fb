package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.history.HistorySource;
import io.isoproof.history.digest.DigestFinder;
import io.isoproof.history.run.RunHistory;
import io.isoproof.run.log.ClusterSwept;
import io.isoproof.run.log.RunLog;
import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs against a database that lacks some old appends, for a while or permanently. */
class LostWriteTest {
  private static final List<String> NODE_NAMES = List.of("n1", "n2", "n3");
  private static final String REREAD_MESSAGE = "rereading";

  @TempDir Path directory;

  @Test
  void keysThatTheNodesReceiveAfterTheSweepAreNotLost() throws Exception {
    try (TestRun run = startRun("5m")) {
      stopAndAwaitRereads(run);
      endLag(NODE_NAMES);

      run.awaitExit(0);
      assertThat(run.runCommand("check").exitCode()).isZero();
      assertThat(checkExport(run)).isZero();
    }
  }

  @ExtendedTest
  @Test
  void nodeThatNeverConvergesIsReportedAndCausesNoAnomaly() throws Exception {
    try (TestRun run = startRun("reread: 1s, recovery: 8s", List.of("n2"))) {
      stopAndAwaitRereads(run);
      run.awaitExit(4);

      try (HistorySource history = RunHistory.open(run.getDirectory())) {
        assertThat(RunLog.readFromHistory(history).listSweeps().getFirst().nodes())
            .filteredOn(node -> node.status() != ClusterSwept.Status.PASSED)
            .extracting(ClusterSwept.NodeResult::node)
            .containsExactly("n2");
      }
      assertThat(run.readProgress()).doesNotContain("confirmed");
    }
  }

  @ExtendedTest
  @Test
  void stallBeyondTheRereadTimeoutIsConfirmedAsLag() throws Exception {
    try (TestRun run = startRun("1s")) {
      stopAndAwaitRereads(run);
      awaitProgress(run, "confirmed a loss in 0");
      // Appends that appear before a later pass has missed them count as released by the write.
      awaitProgress(run, "still lacks");
      endLag(NODE_NAMES);

      run.awaitExit(0);
    }
  }

  @ExtendedTest
  @Test
  void lossThatNoAppendCanConfirmIsUnknown() throws Exception {
    try (TestRun run = startRun("reread: 5s, recovery: 8s", List.of(LaggingPlugin.LOSS_FILE))) {
      stopAndAwaitRereads(run);
      Files.createFile(getLagDirectory().resolve(LaggingPlugin.READ_ONLY_FILE));

      run.awaitExit(2);
      assertThat(run.readResults().get("anomaly-types")).isEmpty();
      assertThat(checkExport(run)).isEqualTo(2);
    }
  }

  @ExtendedTest
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keyThatNoNodeReadsIsReportedAndHidesNoLoss(boolean losesWrites) throws Exception {
    try (TestRun run =
        startRun(
            "reread: 1s, recovery: 15s",
            losesWrites
                ? List.of(LaggingPlugin.UNREADABLE_FILE, LaggingPlugin.LOSS_FILE)
                : List.of(LaggingPlugin.UNREADABLE_FILE),
            "rate: 1000, appends-per-key: 32, timeout: 2s")) {
      run.awaitStatus(
          "the first keys have retired",
          status -> status.sample() != null && status.sample().recordedTotal() > 1_500);
      run.requestStop();

      run.awaitExit(losesWrites ? 1 : 2);
      assertThat(run.readResults().get("anomaly-types"))
          .map(JsonNode::asText)
          .isEqualTo(losesWrites ? List.of("lost-write") : List.of());
      assertThat(run.readResults().toString())
          .contains("such as key " + LaggingPlugin.UNREADABLE_KEY, "the list is corrupt");
    }
  }

  @Test
  @ExtendedTest
  void writesBeforeAnOutageOfAllProcessesAreProvenLost() throws Exception {
    try (TestRun run = startRun("reread: 1s", List.of(LaggingPlugin.LOSS_FILE))) {
      run.awaitCommits();
      TestRun.killMarkedProcesses(run.getDirectory());

      assertThat(run.runCommand("heal").exitCode()).isZero();

      verifyLostWrite(run);
      assertThat(run.runCommand("check").exitCode()).isEqualTo(1);
      assertThat(checkExport(run)).isEqualTo(1);
    }
  }

  @Test
  @Requires(Prerequisite.ROOT)
  void writesBeforeAnOutageOfTheHarnessAreProvenLost() throws Exception {
    try (TestRun run = startRun("reread: 1s", List.of(LaggingPlugin.LOSS_FILE))) {
      run.awaitCommits();
      run.killHarness();
      assertThat(run.runCommand("heal").exitCode()).isZero();

      verifyLostWrite(run);
      assertThat(run.runCommand("check").exitCode()).isEqualTo(1);
      assertThat(checkExport(run)).isEqualTo(1);
    }
  }

  @ExtendedTest
  @ParameterizedTest
  @ValueSource(strings = {"Main follow", "Main worker", "Main recorder", "--listen"})
  void rereadsSurviveTheDeathOfARole(String commandLine) throws Exception {
    try (TestRun run = startRun("5m")) {
      stopAndAwaitRereads(run);
      List<ProcessHandle> processes = run.findProcesses(commandLine);
      assertThat(processes).isNotEmpty();
      TestRun.sendSignal("KILL", processes);
      endLag(NODE_NAMES);

      run.awaitExit(0);
      run.verifyHistoryIsWhole();
    }
  }

  @ExtendedTest
  @Test
  void checkerThatLagsBeyondTheRereadTimeoutCausesNoLostWrite() throws Exception {
    try (TestRun run = startRun("1s")) {
      run.awaitCommits();
      List<ProcessHandle> checkers = run.findProcesses("Main follow");
      TestRun.sendSignal("STOP", checkers);
      run.requestStop();
      awaitProgress(run, " sweeping\n");
      Thread.sleep(5_000);
      endLag(NODE_NAMES);
      TestRun.sendSignal("CONT", checkers);

      assertThat(run.awaitExit(0).standardError()).contains(REREAD_MESSAGE);
    }
  }

  @ExtendedTest
  @Test
  void runThatDiesDuringItsRereadsIsUnknownUntilItIsHealed() throws Exception {
    try (TestRun run = startRun("5m")) {
      stopAndAwaitRereads(run);
      TestRun.killMarkedProcesses(run.getDirectory());

      IsoproofProcess.Result check = run.runCommand("check");
      assertThat(check.exitCode()).as("%s", check).isEqualTo(2);
      assertThat(check.standardOutput()).contains("the run ended before");

      endLag(NODE_NAMES);
      assertThat(run.runCommand("heal").exitCode()).isZero();
      assertThat(run.runCommand("check").exitCode()).isZero();
    }
  }

  @ExtendedTest
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void digestsGiveOneVerdictLiveColdAndInAnExport(int expectedExitCode) throws Exception {
    try (TestRun run =
        startRun(
            "reread: 1s", List.of(), "appends-per-key: 1, min-operations: 4, read-fraction: 0.1")) {
      run.awaitStatus(
          "the oldest keys are no longer recent",
          status -> status.sample() != null && status.sample().recordedTotal() > 5_000);
      if (expectedExitCode == 1) {
        Files.createFile(getLagDirectory().resolve(LaggingPlugin.LATE_LOSS_FILE));
      }
      run.requestStop();

      run.awaitExit(expectedExitCode);
      try (HistorySource history = RunHistory.open(run.getDirectory())) {
        assertThat(new DigestFinder(history).findReads()).isNotEmpty();
      }
      if (expectedExitCode == 1) {
        // The confirmation also contradicts the earlier read of the lost element.
        verifyLostWrite(run, "lost-write", "incompatible-order");
      }
      assertThat(run.runCommand("check").exitCode()).isEqualTo(expectedExitCode);
      assertThat(checkExport(run)).isEqualTo(expectedExitCode);
    }
  }

  private TestRun startRun(String rereadTimeout) throws Exception {
    return startRun("reread: " + rereadTimeout, NODE_NAMES);
  }

  private TestRun startRun(String timeouts, List<String> lagFiles) throws Exception {
    return startRun(timeouts, lagFiles, "rate: 1000, appends-per-key: 8");
  }

  private TestRun startRun(String timeouts, List<String> lagFiles, String workload)
      throws Exception {
    Files.createDirectory(getLagDirectory());
    for (String file : lagFiles) {
      Files.createFile(getLagDirectory().resolve(file));
    }
    String testFile =
        """
        duration: 1h
        consistency-models: read-committed
        database: {plugin: %s, plugin-jars: %s, nodes: 3, options: {%s: "%s"}}
        workload: {workers: 4, processes: 2, live-keys: 32, key-distribution: uniform, %s}
        faults: none
        timeouts: {settle: 100ms, %s}
        """
            .formatted(
                LaggingPlugin.NAME,
                ReferenceWrapperPlugin.installPlugin(directory, LaggingPlugin.class),
                LaggingPlugin.DIRECTORY_OPTION,
                getLagDirectory(),
                workload,
                timeouts);
    return new TestRun(directory.resolve("run"), testFile);
  }

  private int checkExport(TestRun run) throws Exception {
    Path export =
        Files.writeString(
            directory.resolve("export.edn"), run.runCommand("export").standardOutput());
    return IsoproofProcess.runCommand(
            directory, "check", export, "--consistency-models", "read-committed")
        .exitCode();
  }

  private Path getLagDirectory() {
    return directory.resolve("lag");
  }

  private void endLag(List<String> nodes) throws IOException {
    for (String node : nodes) {
      Files.delete(getLagDirectory().resolve(node));
    }
  }

  private static void stopAndAwaitRereads(TestRun run) throws Exception {
    run.awaitStatus(
        "the lagging keys have long retired",
        status -> status.sample() != null && status.sample().recordedTotal() > 1_500);
    run.requestStop();
    awaitProgress(run, REREAD_MESSAGE);
  }

  private static void awaitProgress(TestRun run, String text) throws Exception {
    IsoproofProcess.waitUntil(
        "the run prints '" + text + "' or ends",
        () -> run.readProgress().contains(text) || !run.getLauncher().isAlive());
  }

  private void verifyLostWrite(TestRun run) throws Exception {
    verifyLostWrite(run, "lost-write");
  }

  private void verifyLostWrite(TestRun run, String... anomalyTypes) throws Exception {
    JsonNode results = run.readResults();
    assertThat(results.get("valid?").asText()).as("%s", results.get("reason")).isEqualTo("false");
    assertThat(results.get("anomaly-types"))
        .map(JsonNode::asText)
        .containsExactlyInAnyOrder(anomalyTypes);
    Path proof = run.getDirectory().resolve("proofs/lost-write-1.json");
    IsoproofProcess.Result verification =
        IsoproofProcess.runCommand(directory, "verify", proof, "--history", run.getDirectory());
    assertThat(verification.exitCode()).as("%s", verification).isZero();
  }
}
