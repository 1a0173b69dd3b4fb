package io.isoproof.systemtests.plugins;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.IsoproofProcess.Result;
import io.isoproof.systemtests.TestRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Short runs of the tutorial's test files. */
final class RedisRuns {
  static final Path TUTORIAL = IsoproofProcess.HOME.resolve("examples/tutorial");
  static final Path PYTHON_TEST_FILE = TUTORIAL.resolve("python/redis.yaml");
  static final List<String> PROCESS_FAULTS = List.of("kind: crash", "kind: pause", "kind: restart");

  private RedisRuns() {}

  /**
   * Returns the command for a run in the directory {@code run} that applies each fault once, and
   * that the caller stops.
   */
  static ProcessBuilder createRunCommand(Path testFile, List<String> faults) {
    List<String> schedule = new ArrayList<>();
    int startSecond = 2;
    for (String fault : faults) {
      schedule.add("{at: %ds, %s}".formatted(startSecond, fault));
      // A fault has no effect if the start command of an earlier heal outlasts it.
      startSecond += fault.matches("kind: (crash|restart)") ? 15 : 3;
    }
    return IsoproofProcess.createBuilder(
        "run",
        testFile,
        "--directory=run",
        "--duration=1h",
        "--set=workload.timeout=500ms",
        "--set=timeouts.settle=100ms",
        "--set=faults={duration: 1s, schedule: " + schedule + "}");
  }

  static ProcessBuilder createConformanceCommand(Path testFile) {
    return IsoproofProcess.createBuilder(
        "conformance", testFile, "--set=workload.timeout=1s", "--set=timeouts.settle=300ms");
  }

  /** Returns the standard output and standard error. */
  static String runCommand(Path directory, ProcessBuilder builder, int expectedExitCode)
      throws Exception {
    try (IsoproofProcess process = IsoproofProcess.startProcess(directory, builder)) {
      Result result = process.awaitResult();
      assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
      return result.standardOutput() + result.standardError();
    }
  }

  static void assertValidRun(Path directory, Path testFile, List<String> faults) throws Exception {
    try (TestRun run = new TestRun(directory.resolve("run"), createRunCommand(testFile, faults))) {
      awaitHealedFaults(run, faults.size());
      run.stopAfterCoverage();
      assertThat(run.awaitExit(0).standardOutput())
          .contains("(" + faults.size() + " healed, 0 stuck, 0 without effect)");
    }
  }

  static void awaitHealedFaults(TestRun run, int faultCount) throws Exception {
    for (int faultId = 1; faultId <= faultCount; faultId++) {
      String message = "fault " + faultId + " healed";
      run.awaitStatus(message, _ -> run.readProgress().contains(message));
    }
  }

  /** Writes a test file for the Python client. {@code databaseKeys} ends with the options. */
  static Path writeTestFile(Path directory, Path clientProgram, String databaseKeys)
      throws IOException {
    return Files.writeString(
        directory.resolve("test.yaml"),
        """
        consistency-models: strict-serializable
        workload: {workers: 8, rate: 500}
        database:
          plugin: external
        %s    client-command: exec /usr/bin/python3 -B "%s"
        """
            .formatted(databaseKeys.indent(2), clientProgram));
  }
}
