package io.isoproof.systemtests.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.systemtests.ExtendedTest;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.TestRun;
import io.isoproof.transport.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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
      awaitFastSamples(audit.getRun(), restartTime, 15);
      audit.getRun().requestStop();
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
   * Waits for {@code count} samples after {@code start} whose median transaction took less than
   * half of the staleness. A slower transaction cannot show a stale read to any checker.
   */
  private static void awaitFastSamples(TestRun run, Duration start, int count) throws Exception {
    Set<Long> sampleTimes = new HashSet<>();
    run.awaitStatus(
        count + " samples have a median latency below 25 ms",
        status -> {
          MetricsSample sample = status.sample();
          if (sample != null
              && sample.elapsedMillis() > start.toMillis()
              && sample.okCount() > 0
              && sample.transactionLatency().p50Micros() < 25_000) {
            sampleTimes.add(sample.elapsedMillis());
          }
          return sampleTimes.size() >= count;
        });
  }

  private Path exportHistory(AuditedRun audit, Duration start) throws Exception {
    IsoproofProcess.Result export =
        IsoproofProcess.runCommand(
            directory,
            "export",
            audit.getRun().getDirectory(),
            "--from=" + start.toMillis() + "ms");
    assertThat(export.exitCode()).as(export.standardError()).isZero();
    return Files.writeString(directory.resolve("history.edn"), export.standardOutput());
  }

  private List<String> listAnomalyTypes(Path history, String... options) throws Exception {
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "check",
                history,
                "--output=json",
                "--consistency-models=strong-snapshot-isolation"));
    Collections.addAll(arguments, options);
    IsoproofProcess.Result check = IsoproofProcess.runCommand(directory, arguments.toArray());
    assertThat(check.exitCode()).as(check.standardError()).isIn(0, 1);
    List<String> types =
        Json.MAPPER
            .readTree(check.standardOutput())
            .get("anomaly-types")
            .valueStream()
            .map(JsonNode::asText)
            .toList();
    System.out.printf("Audited the export with options %s: %s%n", List.of(options), types);
    return types;
  }
}
