package io.isoproof.coordinator.cell;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.run.config.FakePlugin;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.CheckerLag;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CellSummaryTest {
  private static final RunManifest MANIFEST =
      new RunManifest(
          "run",
          FakePlugin.createConfiguration("database.clusters=3", "duration=30s"),
          new LocalSettings(List.of(), Map.of(), null, List.of(), Map.of(), false, null, 0),
          null,
          new Placement(
              List.of(),
              List.of(),
              IntStream.rangeClosed(1, 3)
                  .mapToObj(n -> new Cell("cell" + n, "run" + n, n - 1, 1, List.of(), List.of("a")))
                  .toList()),
          false);

  @TempDir private Path directory;

  @Test
  void progressSumsTheRatesOfTheCellsThatAnswerAndNamesTheOthers() {
    RunStatus status =
        CellSummary.mergeStatuses(
            MANIFEST,
            Map.of(
                "cell1", createStatus(RunPhase.RUNNING, 1_000, List.of()),
                "cell2", createStatus(RunPhase.RUNNING, 500, List.of("G2-item")),
                "cell3", createStatus(RunPhase.RUNNING, 1_000, List.of("G2-item"))),
            Set.of("cell3"),
            null);

    assertThat(status.formatProgress())
        .isEqualTo(
            "5/30 s | 600 txn/s, 100% ok | p50 1.0 ms, p99 8.0 ms | 2,700 recorded | cell3 unreachable"
                + " | checker 1 s behind (20 txn) | anomalies: G2-item (1,400)");
    assertThat(status.formatDetails())
        .contains("20 agents", "cell2        5/30 s | 400 txn/s", "cell2/r1     active")
        .doesNotContain("cell3/r1");
  }

  @Test
  void runHasNotFinishedUntilItHasAnOutcome() {
    RunStatus finished = RunStatus.createIdle(MANIFEST, new RunOutcome(RunOutcome.Kind.VALID, ""));
    RunStatus sweeping = createStatus(RunPhase.SWEEPING, 1_000, List.of());

    assertThat(mergePhases(Map.of())).isEqualTo(RunPhase.STARTING);
    assertThat(mergePhases(Map.of("cell1", finished, "cell2", sweeping, "cell3", finished)))
        .isEqualTo(RunPhase.SWEEPING);
    assertThat(mergePhases(Map.of("cell1", finished, "cell2", finished, "cell3", finished)))
        .isEqualTo(RunPhase.CHECKING);
  }

  @Test
  void cellsThatPassedWithoutResultsGiveUnknownAndAskForAHeal() throws IOException {
    RunFiles run = new RunFiles(directory);
    run.writeManifest(MANIFEST);
    for (Cell cell : MANIFEST.listCells()) {
      Files.createDirectories(run.resolveCell(cell).directory());
      run.resolveCell(cell)
          .writeStatus(
              RunStatus.createIdle(
                  MANIFEST, new RunOutcome(RunOutcome.Kind.VALID, "valid", List.of("r1"))));
    }

    RunOutcome outcome = CellSummary.mergeOutcomes(run);

    assertThat(outcome.kind()).isEqualTo(RunOutcome.Kind.UNKNOWN);
    assertThat(outcome.lacksSealedHistory()).isTrue();
    assertThat(outcome.summary()).contains("cell1, cell2, cell3 without a result");
    assertThat(directory.resolve("junit.xml")).content().contains("<error ");
    assertThat(run.resolveCell(MANIFEST.listCells().getFirst()).findWholeRun()).isEqualTo(run);
  }

  @Test
  void unreadableManifestGivesUnknown() {
    assertThat(CellSummary.mergeOutcomes(new RunFiles(directory)).kind())
        .isEqualTo(RunOutcome.Kind.UNKNOWN);
  }

  private static RunPhase mergePhases(Map<String, RunStatus> statusByCell) {
    return CellSummary.mergeStatuses(MANIFEST, statusByCell, Set.of(), null).phase();
  }

  /** Returns the status of a cell with 200 commits in {@code intervalMillis}. */
  private static RunStatus createStatus(
      RunPhase phase, long intervalMillis, List<String> anomalyTypes) {
    MetricsSample.Latency latency = new MetricsSample.Latency(intervalMillis, 2_000, 8_000, 9_000);
    MetricsSample sample =
        new MetricsSample(
            0,
            5_000,
            intervalMillis,
            200,
            0,
            0,
            900,
            latency,
            latency,
            List.of(new MetricsSample.RecorderHealth("r1", true, true, 0, 0, null)),
            List.of(),
            List.of());
    CheckerLag lag = new CheckerLag(intervalMillis, 10);
    return new RunStatus(
        "cell",
        phase,
        1,
        5_000,
        30_000,
        10,
        sample,
        lag,
        null,
        List.of(),
        anomalyTypes,
        anomalyTypes.stream().collect(Collectors.toMap(type -> type, _ -> 700L)),
        null,
        List.of());
  }
}
