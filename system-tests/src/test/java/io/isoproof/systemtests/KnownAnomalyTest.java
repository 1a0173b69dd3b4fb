package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunStatus;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the reference store with its lost update declared as known, and with fail-fast. */
class KnownAnomalyTest {
  private static final String TEST_FILE =
      """
      duration: 5m
      fail-fast: true
      consistency-models: [snapshot-isolation]
      database: {plugin: reference, nodes: 1, options: {lost-update-probability: 0.1}}
      workload: {live-keys: 16, rate: 2000}
      faults: none
      known-anomalies:
      - {type: lost-update, max-rate: 1, issue: DB-1}
      - {type: incompatible-order, max-rate: 1, issue: DB-1}
      """
          + Stream.of("G-single-item", "G-single", "G-nonadjacent-item", "G-nonadjacent")
              .map("- {type: %s, edge-kinds: [rw, ww], max-rate: 1, issue: DB-1}%n"::formatted)
              .collect(Collectors.joining());

  @TempDir private Path directory;

  @Test
  void knownAnomalyEndsNoRunAndPassesInItsLaterCheck() throws Exception {
    try (TestRun run = new TestRun(directory.resolve("run"), TEST_FILE)) {
      IsoproofProcess.waitUntil(
          "a known anomaly is proven",
          () ->
              new RunFiles(run.getDirectory())
                  .readStatus()
                  .filter(
                      status ->
                          status.anomalyCounts().keySet().stream()
                              .anyMatch(name -> name.startsWith(RunStatus.KNOWN_PREFIX)))
                  .isPresent());
      run.stopAfterCoverage();

      assertThat(run.awaitExit(0).standardOutput())
          .contains(": known-anomalies", "Known incident 1");
      assertThat(run.readProgress()).doesNotContain("fail-fast", "anomaly proven");
      assertThat(run.readResults().get("valid?").asText()).isEqualTo("false");
      IsoproofProcess.Result check = run.runCommand("check");
      assertThat(check.exitCode()).isZero();
      assertThat(check.standardOutput()).contains(": known-anomalies");
    }
  }

  @Test
  void newCycleOfTheKnownTypeEndsTheRunAndLeadsItsResult() throws Exception {
    try (TestRun run =
        new TestRun(
            directory.resolve("run"),
            TEST_FILE,
            "--bug=read-skew",
            "--set=database.options.bug-probability=0.01")) {
      run.awaitExit(1);

      assertThat(run.readProgress()).contains("fail-fast");
      JsonNode results = run.readResults();
      assertThat(results.get("reason").asText())
          .containsSubsequence("does not cover: ", "[rw, wr]");
      assertThat(results.at("/incidents/0/known").asBoolean(true)).isFalse();
    }
  }
}
