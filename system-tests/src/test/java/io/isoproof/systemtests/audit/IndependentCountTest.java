package io.isoproof.systemtests.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.systemtests.ExtendedTest;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/benchmark witness} with real processes. */
@ExtendedTest
class IndependentCountTest {
  @TempDir Path directory;

  @Test
  void countMatchesTheHistoryAfterCrashesUnlessASegmentIsDeleted() throws Exception {
    try (IsoproofProcess collector = startWitness("collect", "127.0.0.1", "0", "collector");
        TestRun run =
            new TestRun(directory.resolve("run"), createTestFile(awaitAddress(collector)))) {
      run.awaitStatus(
          "a coordinator takes over", _ -> run.readProgress().contains("took over the run"));
      run.awaitCommits();
      // A kill loses no result if every completion is already in the recorders' socket buffers.
      for (ProcessHandle worker : run.findProcesses("Main worker")) {
        killWhileRecordersArePaused(run, worker);
        run.awaitCommits();
      }
      // A kill can leave an unused key in each lane's open range, which then gets no digest. A
      // range
      // takes about 32,000 of these transactions.
      long killTotal =
          run.awaitStatus("a sample exists", status -> status.sample() != null)
              .sample()
              .recordedTotal();
      run.awaitStatus(
          "keys of a later range are old enough for digests",
          status ->
              status.sample() != null && status.sample().recordedTotal() > killTotal + 50_000);
      run.requestStop();
      run.awaitExit(0);
    }
    assertThat(compareHistory("run", 0))
        .contains("of which 3 died")
        .containsPattern("Digests: [1-9]")
        .containsPattern("results that are indeterminate in the history: [1-9]")
        .endsWith("PASSED\n");

    Files.delete(
        Collections.max(
            Directories.listFiles(directory.resolve("run/recorders/r1")),
            Comparator.comparingLong(file -> file.toFile().length())));
    assertThat(compareHistory("run/recorders/r1", 1)).containsPattern("lost or altered: [1-9]");
  }

  private static String createTestFile(String collectorAddress) {
    return """
      duration: 1h
      database:
        plugin: witness
        plugin-jars: [%s/benchmarks/target/isoproof-benchmarks.jar]
        options: {collector: "%s"}
        host-network: true
      workload: {workers: 20, processes: 2, rate: 2000, appends-per-key: 2}
      faults:
        schedule:
          - {at: 4s, duration: 2s, kind: crash, target: primaries}
          - {at: 7s, duration: 2s, kind: crash, role: recorder, target: minority}
          - {at: 12s, duration: 1s, kind: crash, role: worker, target: w1}
          - {at: 16s, kind: crash, role: coordinator}
      """
        .formatted(IsoproofProcess.HOME, collectorAddress);
  }

  private static void killWhileRecordersArePaused(TestRun run, ProcessHandle worker)
      throws Exception {
    List<ProcessHandle> recorders = run.findProcesses("Main recorder");
    TestRun.sendSignal("STOP", recorders);
    run.awaitStatus(
        "the workers wait",
        status -> status.sample() != null && status.sample().computeRate() == 0);
    worker.destroyForcibly();
    worker.onExit().get();
    TestRun.sendSignal("CONT", recorders);
  }

  private static String awaitAddress(IsoproofProcess collector) throws Exception {
    IsoproofProcess.waitUntil(
        "the collector listens", () -> collector.readStandardError().contains("Listening on /"));
    String output = collector.readStandardError();
    return output.substring(output.lastIndexOf('/') + 1).strip();
  }

  private String compareHistory(String historyDirectory, int expectedExitCode) throws Exception {
    try (IsoproofProcess comparison = startWitness("compare", "collector", historyDirectory)) {
      IsoproofProcess.Result result = comparison.awaitResult();
      assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
      System.out.print(result.standardOutput());
      return result.standardOutput();
    }
  }

  private IsoproofProcess startWitness(String... arguments) throws IOException {
    ProcessBuilder builder = new ProcessBuilder(IsoproofProcess.HOME + "/bin/benchmark", "witness");
    builder.command().addAll(List.of(arguments));
    return IsoproofProcess.startProcess(directory, builder);
  }
}
