package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.isoproof.campaign.shrink.FailedRun;
import io.isoproof.campaign.shrink.ShrinkTarget;
import io.isoproof.proof.AnomalyType;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.config.TestFileParser;
import io.isoproof.run.state.RunFiles;
import io.isoproof.systemtests.IsoproofProcess.Result;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShrinkCommandTest {
  @TempDir private Path directory;

  /** The search itself has unit tests, so a signal ends it after its first result. */
  @Test
  @ExtendedTest
  void writesTestOfTheFailingClusterAndKeepsItAfterSignal() throws Exception {
    Path runDirectory = directory.resolve("run");
    try (TestRun run =
        new TestRun(
            runDirectory,
            """
            duration: 1h
            fail-fast: true
            database: {nodes: 1, clusters: 2, cluster-options: {c2: {bug: dirty-read}}}
            workload: {workers: 32, rate: 2000, live-keys: 8}
            recording: {recorders: 1}
            faults: {schedule: [{at: 59m, kind: pause}]}
            """)) {
      run.awaitExit(1);
    }
    ShrinkTarget target =
        new FailedRun(new RunFiles(runDirectory), AnomalyType.G1A, new TestFileParser())
            .createTarget();
    assertThat(target.original().faults()).isEmpty();
    assertThat(target.proofShapes()).containsExactly("custom");
    assertThatThrownBy(
            () ->
                new FailedRun(
                    new RunFiles(runDirectory), AnomalyType.GARBAGE_READ, new TestFileParser()))
        .hasMessageContaining("the run has no garbage-read");

    Path output = directory.resolve("small");
    Result result;
    try (IsoproofProcess shrink =
        TestRun.startMarkedProcess(
            output,
            IsoproofProcess.createBuilder(
                "shrink",
                "run",
                "--anomaly=G1a",
                "--jobs=3",
                "--time-limit=1h",
                "--directory=small"))) {
      IsoproofProcess.waitUntil(
          "shrink has a result",
          () -> Files.exists(output.resolve("test.yaml")) || !shrink.getProcess().isAlive());
      shrink.getProcess().destroy();
      result = shrink.awaitResult();
      IsoproofProcess.waitUntil(
          "no process is left", () -> TestRun.listMarkedProcesses(output).isEmpty());
    } finally {
      TestRun.killMarkedProcesses(output);
    }

    assertThat(result.exitCode()).as(result.standardError()).isZero();
    assertThat(result.standardOutput()).startsWith("small/test.yaml: G1a in ");
    TestConfiguration test =
        new TestFileParser().parseTestFile(output.resolve("test.yaml")).configuration();
    assertThat(test.database().countClusters()).isOne();
    assertThat(test.database().options()).containsEntry("bug", "dirty-read");
    assertThat(test.generateSchedule()).isEmpty();
    assertThat(test.duration().toMillis()).isLessThanOrEqualTo(target.original().durationMillis());
  }
}
