package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.testsupport.Prerequisite;
import io.isoproof.testsupport.Requires;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A run on a tmpfs in a private mount namespace, which another writer fills and keeps full. */
@ExtendedTest
@Requires(Prerequisite.NAMESPACES)
class FullFileSystemTest {
  private static final String TEST_FILE =
      """
      duration: 1h
      workload: {workers: 8, rate: 300}
      faults: {schedule: [{at: 1s, duration: 1h, kind: pause, target: n1}]}
      timeouts: {recorder-majority: 20s}
      """;

  /** {@code $0} is the launcher. Blocks that the run frees are taken again within 50 ms. */
  private static final String SCRIPT =
      """
      mkdir disk && mount -t tmpfs -o size=900m tmpfs disk || exit
      until [ -e ended ]; do [ -e fill ] && cat /dev/zero >>disk/filler; sleep 0.05; done 2>/dev/null &
      "$0" run test.yaml --directory disk/run
      echo "run exited with $?"
      touch ended; wait; rm disk/filler; ls -A disk/run
      "$0" heal disk/run && "$0" check disk/run --output json
      """;

  @TempDir Path directory;

  @Test
  void runHealsAndPrintsItsVerdictAndTheHistoryIsWholeOnceSpaceIsFree() throws Exception {
    Path marker = Files.writeString(directory.resolve("test.yaml"), TEST_FILE);
    ProcessBuilder builder = IsoproofProcess.createBuilder();
    builder
        .command()
        .addAll(0, List.of("unshare", "--map-root-user", "--mount", "sh", "-c", SCRIPT));
    try (IsoproofProcess script = TestRun.startMarkedProcess(marker, builder)) {
      IsoproofProcess.waitUntil(
          "transactions are recorded during the fault",
          () ->
              script
                  .readStandardError()
                  .matches("(?s).*fault 1 applied.* [1-9][0-9,]* recorded.*"));
      Files.createFile(directory.resolve("fill"));

      IsoproofProcess.Result result = script.awaitResult();

      assertThat(result.standardOutput())
          .as("%s", result)
          .containsSubsequence(
              "out of disk space",
              "Faults: 1 (1 healed",
              "run exited with 2",
              "No fault remains",
              "\"valid?\" : \"unknown\"",
              "\"anomaly-types\" : [ ]",
              "\"gaps\" : [ ]")
          .doesNotContain(".report.html.");
      assertThat(TestRun.listMarkedProcesses(marker)).isEmpty();
    } finally {
      TestRun.killMarkedProcesses(marker);
    }
  }
}
