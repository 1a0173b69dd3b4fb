package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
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
  void keysThatOneNodeReceivesAfterTheSweepAreNotLost() throws Exception {
    try (TestRun run = startRun("5m")) {
      stopAndAwaitRereads(run);
      endLag("n3");

      run.awaitExit(0);
      assertThat(run.runCommand("check").exitCode()).isZero();
    }
  }

  @Test
  void writesBeforeAnOutageOfAllProcessesAreProvenLost() throws Exception {
    try (TestRun run = startRun("1s")) {
      run.awaitCommits();
      TestRun.killMarkedProcesses(run.getDirectory());
      assertThat(run.runCommand("heal").exitCode()).isZero();

      verifyLostWrite(run);
      assertThat(run.runCommand("check").exitCode()).isEqualTo(1);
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
      endLag("n2");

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
      awaitProgress(run, "the final sweep took");
      Thread.sleep(3_000);
      for (String node : NODE_NAMES) {
        endLag(node);
      }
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
      assertThat(check.standardOutput()).contains("rereads");

      endLag("n1");
      assertThat(run.runCommand("heal").exitCode()).isZero();
      assertThat(run.runCommand("check").exitCode()).isZero();
    }
  }

  private TestRun startRun(String rereadTimeout) throws Exception {
    Files.createDirectory(getLagDirectory());
    for (String node : NODE_NAMES) {
      Files.createFile(getLagDirectory().resolve(node));
    }
    String testFile =
        """
        duration: 1h
        consistency-models: read-committed
        database: {plugin: %s, plugin-jars: %s, nodes: 3, options: {%s: "%s"}}
        workload: {workers: 4, processes: 2, rate: 1000, live-keys: 32, key-distribution: uniform, appends-per-key: 8}
        faults: none
        timeouts: {settle: 100ms, reread: %s}
        """
            .formatted(
                LaggingPlugin.NAME,
                ReferenceWrapperPlugin.installPlugin(directory, LaggingPlugin.class),
                LaggingPlugin.DIRECTORY_OPTION,
                getLagDirectory(),
                rereadTimeout);
    return new TestRun(directory.resolve("run"), testFile);
  }

  private Path getLagDirectory() {
    return directory.resolve("lag");
  }

  private void endLag(String node) throws IOException {
    Files.delete(getLagDirectory().resolve(node));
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
    JsonNode results = run.readResults();
    assertThat(results.get("valid?").asText()).as("%s", results.get("reason")).isEqualTo("false");
    assertThat(results.get("anomaly-types")).map(JsonNode::asText).containsExactly("lost-write");
    Path proof = run.getDirectory().resolve("proofs/lost-write-1.json");
    IsoproofProcess.Result verification =
        IsoproofProcess.runCommand(directory, "verify", proof, "--history", run.getDirectory());
    assertThat(verification.exitCode()).as("%s", verification).isZero();
  }
}
