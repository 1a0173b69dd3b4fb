package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.history.run.RunHistory;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.ControlRecord;
import io.isoproof.run.log.RunLog;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands that read histories on a run whose cells are stored runs. */
class CellCommandsTest {
  @TempDir Path directory;

  @Test
  void checkSumsTheCellsAndPassesOnlyWithEveryHistory() throws Exception {
    Path run = createRun("clusters", "valid");
    long transactionCount = 0;
    for (String cell : List.of("cells/cell1", "cells/cell2")) {
      transactionCount += readTransactionCount(runCommand(0, "check", run.resolve(cell), "-vjson"));
    }

    assertThat(readTransactionCount(runCommand(0, "check", run, "-vjson")))
        .isEqualTo(transactionCount);
    runCommand(0, "report", run);
    runCommand(0, "check", run, "-d", "copy");

    DurableFiles.deleteRecursively(run.resolve("cells/cell2/recorders"));
    for (Path output : List.of(run, directory.resolve("copy"))) {
      assertThat(runCommand(2, "check", run, "-d", output)).contains("cell2 without a result");
      assertThat(output.resolve("junit.xml"))
          .content()
          .contains("name=\"cell cell2\" time=\"0.000\"><error");
    }

    DurableFiles.deleteRecursively(run.resolve("cells/cell1/recorders"));
    assertThat(runCommand(254, "report", run)).contains("isoproof fetch");
  }

  @Test
  void stopSkipsALaterRunThatWasRefused() throws Exception {
    Path parent = Files.createDirectory(directory.resolve("runs"));
    RunFiles started = new RunFiles(Files.move(createRun("valid", "valid"), parent.resolve("1")));
    RunManifest manifest = started.readManifest();
    RunFiles refused = new RunFiles(Files.createDirectory(parent.resolve("2")));
    refused.lockRun().close();
    refused.writeManifest(
        new RunManifest(
            manifest.runId() + "-later",
            manifest.configuration(),
            manifest.localSettings(),
            /* listenAddress= */ null,
            /* placement= */ null,
            /* standby= */ false));

    runCommand(0, "stop");

    assertThat(started.isStopRequested()).isTrue();
  }

  @Test
  void proofsAndExportsBelongToACell() throws Exception {
    Path run = createRun("valid", "stale-cluster");

    assertThat(runCommand(1, "report", run))
        .contains("In cluster c2:", "Verify: isoproof verify " + run.resolve("cells/cell2/proofs"));
    assertThat(runCommand(1, "status", run)).contains(": invalid");
    assertThat(runCommand(0, "verify", run, "--history", run).lines())
        .isNotEmpty()
        .allMatch(line -> line.contains("cell2") && line.endsWith("confirmed against the history"));
    runCommand(1, "verify", run, "--history", run.resolve("cells/cell1"));
    assertThat(runCommand(254, "export", run)).contains("has 2 cells", "cells/cell2");
    assertThat(runCommand(0, "export", run.resolve("cells/cell2"))).contains(":append");
    assertThat(runCommand(254, "stop", run.resolve("cells/cell2"))).contains("is a cell");

    DurableFiles.deleteRecursively(run.resolve("cells/cell2/recorders"));
    runCommand(1, "report", run);
  }

  @Test
  void reportOfAnIncompleteCopyKeepsTheResultsOfTheWholeHistory() throws Exception {
    Path run = createRun("valid", "stale-cluster");
    runCommand(1, "report", run);
    RunFiles cell = new RunFiles(run.resolve("cells/cell2"));
    RunManifest local = cell.readManifest();
    var fleet = new LocalSettings.FleetSection(List.of("127.0.0.1:1"), null, 1, Duration.ZERO);
    RunManifest manifest =
        new RunManifest(
            local.runId(),
            local.configuration(),
            new LocalSettings(List.of(), Map.of(), null, List.of(), Map.of(), false, fleet, 0),
            "127.0.0.1:1",
            null,
            false);
    cell.writeManifest(manifest);
    cell.writeStatus(
        RunStatus.createIdle(manifest, new RunOutcome(RunOutcome.Kind.INVALID, "", List.of("r1"))));
    try (Stream<Path> files = Files.walk(cell.directory().resolve("recorders"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Files.size(file) > 4_096) {
          Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) / 2));
        }
      }
    }
    assertThat(RunHistory.findGaps(cell.directory())).isNotEmpty();
    String results = Files.readString(cell.directory().resolve("results.json"));

    runCommand(1, "report", run);
    assertThat(runCommand(254, "report", cell.directory())).contains("isoproof fetch");

    assertThat(cell.directory().resolve("results.json")).hasContent(results);
  }

  private Path createRun(String... archiveNames) throws IOException {
    RunFiles run = new RunFiles(directory.resolve("run"));
    Files.createDirectories(run.directory().resolve(RunFiles.CELLS_DIRECTORY));
    List<Cell> cells = new ArrayList<>();
    TestConfiguration configuration = null;
    for (String name : archiveNames) {
      Path extracted = StoredRunTest.extractArchive(name, directory);
      ControlRecord.CoordinatorStarted start;
      try (RunHistory history = RunHistory.open(extracted)) {
        start = RunLog.readFromHistory(history).findRunStart().orElseThrow();
      }
      configuration = start.configuration();
      int clusterCount = configuration.database().countClusters();
      Cell cell =
          new Cell(
              "cell" + (cells.size() + 1), start.runId(), 0, clusterCount, List.of(), List.of("a"));
      cells.add(cell);
      Files.move(extracted, run.resolveCell(cell).directory());
      run.resolveCell(cell).writeManifest(createManifest(start.runId(), configuration, List.of()));
    }
    run.writeManifest(createManifest("run", configuration, cells));
    return run.directory();
  }

  private static RunManifest createManifest(
      String runId, TestConfiguration configuration, List<Cell> cells) {
    return new RunManifest(
        runId,
        configuration,
        new LocalSettings(List.of(), Map.of(), null, List.of(), Map.of(), false, null, 0),
        null,
        new Placement(List.of(), List.of(), cells),
        false);
  }

  private static long readTransactionCount(String json) throws IOException {
    JsonNode results = Json.MAPPER.readTree(json);
    return results.requiredAt("/statistics/transaction-count").asLong();
  }

  /** Returns standard error for the exit code 254, and otherwise standard output. */
  private String runCommand(int expectedExitCode, Object... arguments) throws Exception {
    IsoproofProcess.Result result = IsoproofProcess.runCommand(directory, arguments);
    assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
    return expectedExitCode == 254 ? result.standardError() : result.standardOutput();
  }
}
