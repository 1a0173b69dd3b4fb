package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.history.run.RunHistory;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.log.RunPhase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs in which a majority of the recorders, the workers or the checker fail. */
@ExtendedTest
class HarnessFailureTest {
  private static final String ENDLESS_RUN =
      "duration: 1h\nworkload: {workers: 12, processes: 3, rate: 1000}\n";
  private static final String ENDLESS_PAUSE =
      "faults: {schedule: [{at: 1s, duration: 1h, kind: pause, target: n1}]}\n";

  @TempDir Path directory;

  @Test
  void workersWaitForAMajorityThatIsDownForAMinute() throws Exception {
    String faults =
        "faults: {schedule: [{at: 5s, duration: 1m, kind: crash, role: recorder, target: majority}, {at: 20s, kind: crash, target: n1}]}";
    try (TestRun run = new TestRun(directory.resolve("run"), ENDLESS_RUN + faults)) {
      run.awaitStatus(
          "the outage is less than half of the run",
          status -> status.elapsedMillis() > 130_000 && status.faults().isEmpty());
      run.awaitCommits();
      run.requestStop();
      // The outage prevents the only database fault, and that is the only shortfall.
      assertThat(run.awaitExit(2).standardOutput())
          .containsPattern(
              ": unknown\n  Only 0 of 1 planned database faults .* 'isoproof doctor'. The history has no forbidden anomaly.\n");
      run.verifyHistoryIsWhole();
      RunLog log = run.readLog();
      assertThat(log.getSamples())
          .filteredOn(sample -> sample.elapsedMillis() > 20_000 && sample.elapsedMillis() < 60_000)
          .isNotEmpty()
          .allMatch(sample -> sample.computeRate() == 0);
      assertThat(log.getWorkerAssignments()).hasSize(3);
      assertThat(log.getFaults().getLast().detail()).startsWith("not applied");
    }
  }

  @Test
  void destroyedMajorityEndsTheRunHealedAndUnknown() throws Exception {
    try (TestRun run =
        new TestRun(
            directory.resolve("run"),
            ENDLESS_RUN + ENDLESS_PAUSE,
            "--set=timeouts.recorder-majority=20s")) {
      run.awaitCommits();
      List<ProcessHandle> recorders = new ArrayList<>();
      for (String name : List.of("recorders/r1", "recorders/r2")) {
        recorders.addAll(run.findProcesses(name));
        TestRun.sendSignal("STOP", recorders);
        Files.move(
            run.getDirectory().resolve(name), directory.resolve("destroyed" + recorders.size()));
      }
      TestRun.sendSignal("KILL", recorders);
      assertThat(run.awaitExit(2).standardError()).contains("a majority of the recorders is lost");
      verifyHealedAndUnknown(run);
      assertThat(run.readResults().get("gaps")).isNotEmpty();
      assertThat(run.runCommand("check").exitCode()).isEqualTo(2);
    }
  }

  @Test
  void healSealsAnInvalidRunThatEndedWithoutItsRecorders() throws Exception {
    try (TestRun run =
        new TestRun(
            directory.resolve("run"),
            ENDLESS_RUN + "faults: none",
            "--set=database.options.bug=lost-update",
            "--set=timeouts.recorder-majority=20s")) {
      run.awaitStatus("an anomaly is proven", status -> !status.anomalyTypes().isEmpty());
      for (String name : List.of("recorders/r1", "recorders/r2")) {
        TestRun.sendSignal("STOP", run.findProcesses(name));
      }
      run.awaitExit(1);
      assertThat(RunHistory.findSeal(run.getDirectory())).isEmpty();

      assertThat(run.runCommand("heal").exitCode()).isZero();

      assertThat(RunHistory.findSeal(run.getDirectory())).isPresent();
      assertThat(run.runCommand("status").exitCode()).isOne();
    }
  }

  @Test
  void fullDiskEndsTheRunHealedWithAWholeHistory() throws Exception {
    try (TestRun run =
        new TestRun(
            directory.resolve("run"),
            ENDLESS_RUN + ENDLESS_PAUSE,
            "--set=recording.max-size=4m",
            "--rate=3000")) {
      assertThat(run.awaitExit(2).standardError()).contains("out of disk space");
      run.verifyOnlyDurationFallsShort();
      assertThat(run.readLog().getFaults())
          .hasSize(1)
          .allMatch(RunCommandTest::isHealedAfterEffect);
      run.verifyHistoryIsWhole();
    }
  }

  @Test
  void killedPausedAndIsolatedWorkersLeaveACorrectStoreValid() throws Exception {
    String faults =
        """
        faults:
          schedule:
            - {at: 4s, duration: 90s, kind: pause, role: worker, target: w1}
            - {at: 6s, duration: 2s, kind: crash, role: worker, target: w2}
            - {at: 8s, duration: 30s, kind: partition, role: worker, target: w3}
            - {at: 20s, kind: crash, target: primaries}
            - {at: 50s, duration: 2s, kind: crash, role: worker, target: [w2, w3]}
        """;
    try (TestRun run =
        new TestRun(directory.resolve("run"), ENDLESS_RUN + faults, "--duration=105s")) {
      run.awaitExit(0);
      run.verifyHistoryIsWhole();
      assertThat(run.readLog().getFaults())
          .hasSize(5)
          .allMatch(RunCommandTest::isHealedAfterEffect);
      assertThat(run.readLog().getWorkerAssignments()).hasSize(6);
      assertThat(run.readResults().at("/statistics/indeterminate-count").asLong()).isPositive();
      assertThat(run.runCommand("check").exitCode()).isZero();
    }
  }

  @Test
  void hungProcessesAreReplacedAndTheirSweepShareIsReassigned() throws Exception {
    try (TestRun run =
        new TestRun(
            directory.resolve("run"), ENDLESS_RUN + "faults: none", "--set=timeouts.agent=5s")) {
      run.awaitCommits();
      TestRun.sendSignal(
          "STOP",
          List.of(
              run.findProcesses("Main follow").getFirst(),
              run.findProcesses("Main worker").getFirst()));
      run.requestStop();
      assertThat(run.awaitExit(0).standardError())
          .contains("checker is stopped after 40s without CPU use");
      assertThat(run.readResults().at("/statistics/unread-append-count").asLong(-1)).isZero();
    }
  }

  @Test
  void sweepSurvivesTheDeathOfItsWorkersAndOfTheCoordinator() throws Exception {
    try (TestRun run =
        new TestRun(
            directory.resolve("run"), ENDLESS_RUN + "faults: none", "--set=timeouts.settle=8s")) {
      run.awaitCommits();
      run.requestStop();
      IsoproofProcess.waitUntil(
          "the database commits again", () -> run.readProgress().contains("to settle"));
      List<ProcessHandle> nodes = run.findProcesses("NodeMain");
      TestRun.sendSignal("STOP", nodes);
      run.awaitStatus(
          "the sweep waits for the database", status -> status.phase() == RunPhase.SWEEPING);
      TestRun.sendSignal("KILL", run.findProcesses("Main worker"));
      TestRun.sendSignal("KILL", run.findProcesses("--listen"));
      TestRun.sendSignal("CONT", nodes);
      assertThat(run.awaitExit(0).standardError()).contains("took over the run in phase sweeping");
      assertThat(run.readResults().at("/statistics/unread-append-count").asLong(-1)).isZero();
    }
  }

  @Test
  void nodesKeepRunningWhileTheSupervisorAndTheAgentAreReplaced() throws Exception {
    try (TestRun run =
        new TestRun(directory.resolve("run"), ENDLESS_RUN + "faults: {interval: 10m}")) {
      run.awaitCommits();
      List<ProcessHandle> nodes = run.findProcesses("NodeMain");
      for (Map.Entry<String, String> failure :
          List.of(
              Map.entry("KILL", "Main coordinator /"),
              Map.entry("TERM", "Main agent "),
              Map.entry("STOP", "Main agent "),
              Map.entry("STOP", "Main coordinator /"))) {
        ProcessHandle process = run.findProcesses(failure.getValue()).getFirst();
        TestRun.sendSignal(failure.getKey(), List.of(process));
        IsoproofProcess.waitUntil("the process exits after " + failure, () -> !process.isAlive());
        run.awaitCommits();
        assertThat(run.findProcesses("NodeMain")).as("after %s", failure).isEqualTo(nodes);
      }
      run.requestStop();
      run.awaitExit(0);
      run.verifyHistoryIsWhole();
    }
  }

  @Test
  void healDoesNotBlameTheDatabaseForDataThatWasWipedMeanwhile() throws Exception {
    try (TestRun run =
        new TestRun(
            directory.resolve("run"), ENDLESS_RUN + "faults: none", "--set=timeouts.reread=1s")) {
      run.awaitCommits();
      TestRun.killMarkedProcesses(run.getDirectory());
      DurableFiles.deleteRecursively(run.getDirectory().resolve("nodes"));

      run.runCommand("heal");

      assertThat(run.runCommand("status").exitCode()).isEqualTo(2);
      assertThat(run.runCommand("check").exitCode()).isEqualTo(2);
      assertThat(run.readResults().get("anomaly-types")).isEmpty();
      assertThat(run.readResults().get("interruptions")).hasSize(3);
    }
  }

  private static void verifyHealedAndUnknown(TestRun run) throws IOException {
    JsonNode results = run.readResults();
    assertThat(results.get("valid?").asText()).isEqualTo("unknown");
    assertThat(results.get("anomaly-types")).isEmpty();
    assertThat(results.get("faults").findValuesAsText("state")).containsExactly("healed");
    assertThat(results.at("/faults/0/effective").asBoolean()).isTrue();
  }
}
