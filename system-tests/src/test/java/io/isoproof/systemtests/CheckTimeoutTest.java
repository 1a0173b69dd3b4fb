package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run whose final check exceeds {@code timeouts.check}. */
class CheckTimeoutTest {
  @TempDir Path directory;

  @ExtendedTest
  @Test
  void healFinishesTheRunWithALongerCheckTimeout() throws Exception {
    String test = "duration: 1h\ndatabase: {nodes: 1}\nfaults: none\ntimeouts: {check: 1ms}";
    try (TestRun run = new TestRun(directory.resolve("run"), test, "--rate=200")) {
      run.stopAfterCoverage();
      run.awaitExit(2);

      ProcessBuilder command =
          IsoproofProcess.createBuilder(
              "heal", run.getDirectory(), "--set=timeouts.check=5m", "--set=timeouts.reread=1ms");
      try (IsoproofProcess heal = TestRun.startMarkedProcess(run.getDirectory(), command)) {
        IsoproofProcess.Result result = heal.awaitResult();
        assertThat(run.runCommand("status").exitCode()).as("%s", result).isZero();
        assertThat(result.exitCode()).isZero();
        assertThat(result.standardError())
            .contains("--set timeouts.reread is ignored")
            .doesNotContain("--set timeouts.check is ignored");
      }
    }
  }

  @ExtendedTest
  @Test
  void announcedAnomalyHasAProofUntilAReportReplacesIt() throws Exception {
    String test = "duration: 1h\ndurability: false\nfaults: none\ntimeouts: {check: 1s}";
    Path runDirectory = directory.resolve("run");
    try (TestRun run = new TestRun(runDirectory, test, "--bug=lost-update", "--rate=1000")) {
      String type =
          run.awaitStatus("an anomaly", status -> !status.anomalyTypes().isEmpty())
              .anomalyTypes()
              .getFirst();
      TestRun.sendSignal("STOP", run.findProcesses("follow"));
      run.requestStop();

      assertThat(run.awaitExit(1).standardOutput()).contains("No checker finished");
      String junitXml = Files.readString(runDirectory.resolve("junit.xml"));
      Path proof = runDirectory.resolve("proofs/" + type + "-announced.json");
      assertThat(
              IsoproofProcess.runCommand(directory, "verify", proof, "--history", runDirectory)
                  .exitCode())
          .isZero();

      assertThat(
              IsoproofProcess.runCommand(
                      directory, "check", runDirectory, "--directory", runDirectory)
                  .exitCode())
          .isEqualTo(1);
      assertThat(proof).doesNotExist();
      assertThat(runDirectory.resolve("proofs")).isNotEmptyDirectory();
      var status = IsoproofProcess.runCommand(directory, "status", runDirectory);
      assertAll(
          () -> assertThat(junitXml).contains("<failure ").doesNotContain("<error "),
          () -> assertThat(status.exitCode()).isEqualTo(1),
          () -> assertThat(status.standardOutput()).doesNotContain("there is no report"));
    }
  }
}
