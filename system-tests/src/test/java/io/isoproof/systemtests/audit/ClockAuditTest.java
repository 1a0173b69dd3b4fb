package io.isoproof.systemtests.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.systemtests.ExtendedTest;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.transport.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Audits P3 with clocks that are 80 ms apart, drift, step and freeze, and with asymmetric delays.
 */
@ExtendedTest
class ClockAuditTest {
  private static final String CLOCK_FAULTS =
      """
      --set=recording.clock-faults={\
      w1: {offset: -40ms, drift-ppm: -500, send-delay: 4ms}, \
      w2: {offset: 40ms, drift-ppm: 500, receive-delay: 4ms, period: 5s, step: -30ms}, \
      w3: {period: 3s, step: 300ms, freeze: 300ms}, \
      r1: {offset: 40ms, period: 4s, freeze: 500ms}, \
      r2: {offset: -40ms, drift-ppm: 50000, period: 3s, step: -200ms}, \
      r3: {drift-ppm: -50000, period: 7s, step: 1s}}\
      """;
  private static final String SEEDS = "io.isoproof.systemtests.audit.PromiseAuditTest#listSeeds";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @ParameterizedTest
  @MethodSource(SEEDS)
  void correctStoreIsValidAlthoughRawClocksShowAnomalies(long seed) throws Exception {
    try (AuditedRun audit = new AuditedRun(directory, seed, CLOCK_FAULTS)) {
      audit.awaitWorkload();
      restartEachRecorder(audit);
      audit.getRun().stopAfterCoverage();
      audit.getRun().awaitExit(0);
      audit.collectEvidence().verifyHistory();

      Path export = exportHistory(audit, Duration.ZERO);
      assertThat(listAnomalyTypes(export)).isEmpty();
      assertThat(listAnomalyTypes(export, "--clock-skew=0ms"))
          .isNotEmpty()
          .allMatch(type -> type.endsWith("-realtime"));
    }
  }

  @ParameterizedTest
  @MethodSource(SEEDS)
  void staleReadsAreCaughtAlsoAfterEachRecorderHasDied(long seed) throws Exception {
    try (AuditedRun audit =
        new AuditedRun(
            directory,
            seed,
            CLOCK_FAULTS,
            "--set=database.options.bug=stale-read",
            "--set=database.options.staleness-ms=50")) {
      audit.awaitWorkload();
      restartEachRecorder(audit);
      Duration restartTime =
          Duration.ofMillis(
              audit.getRun().awaitStatus("there is a status", _ -> true).elapsedMillis());
      audit.getRun().awaitElapsedSeconds((int) restartTime.toSeconds() + 15);
      awaitStaleRead(audit, restartTime);
      audit.getRun().stopAfterProof("G-single-item-realtime");
      audit.getRun().awaitExit(1);
      Evidence evidence = audit.collectEvidence();
      evidence.verifyHistory();
      evidence.verifyProofs();

      assertThat(audit.getRun().readResults().get("anomaly-types"))
          .map(JsonNode::asText)
          .contains("G-single-item-realtime");
      assertThat(listAnomalyTypes(exportHistory(audit, restartTime)))
          .contains("G-single-item-realtime");
    }
  }

  /** Ends every clock on which the timeline can have started. */
  private static void restartEachRecorder(AuditedRun audit) throws Exception {
    for (String name : audit.getDisks().listNames()) {
      new RunProcesses(audit.getRun()).findRecorder(name).getFirst().destroyForcibly();
      audit.awaitRecovery();
    }
  }

  /**
   * Waits until the history from {@code start} on shows a stale read, which needs transactions that
   * take less than the staleness. An export fails if a recorder replaces a file meanwhile.
   */
  private void awaitStaleRead(AuditedRun audit, Duration start) throws Exception {
    IsoproofProcess.waitUntil(
        "the history from " + start + " on has a stale read in real-time order",
        () -> {
          audit.getRun().awaitCommits();
          IsoproofProcess.Result export = runExport(audit, start);
          Path history = Files.writeString(directory.resolve("live.edn"), export.standardOutput());
          IsoproofProcess.Result check = runCheck(history);
          return export.exitCode() == 0
              && check.exitCode() == 1
              && parseAnomalyTypes(check).contains("G-single-item-realtime");
        });
  }

  private IsoproofProcess.Result runExport(AuditedRun audit, Duration start) throws Exception {
    return IsoproofProcess.runCommand(
        directory, "export", audit.getRun().getDirectory(), "--from=" + start.toMillis() + "ms");
  }

  private Path exportHistory(AuditedRun audit, Duration start) throws Exception {
    IsoproofProcess.Result export = runExport(audit, start);
    assertThat(export.exitCode()).as(export.standardError()).isZero();
    return Files.writeString(directory.resolve("history.edn"), export.standardOutput());
  }

  private IsoproofProcess.Result runCheck(Path history, String... options) throws Exception {
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "check",
                history,
                "--output=json",
                "--consistency-models=strong-snapshot-isolation"));
    Collections.addAll(arguments, options);
    return IsoproofProcess.runCommand(directory, arguments.toArray());
  }

  private List<String> listAnomalyTypes(Path history, String... options) throws Exception {
    IsoproofProcess.Result check = runCheck(history, options);
    assertThat(check.exitCode()).as(check.standardError()).isIn(0, 1);
    List<String> types = parseAnomalyTypes(check);
    System.out.printf("Audited the export with options %s: %s%n", List.of(options), types);
    return types;
  }

  private static List<String> parseAnomalyTypes(IsoproofProcess.Result check) throws Exception {
    JsonNode types = Json.MAPPER.readTree(check.standardOutput()).get("anomaly-types");
    return types.valueStream().map(JsonNode::asText).toList();
  }
}
