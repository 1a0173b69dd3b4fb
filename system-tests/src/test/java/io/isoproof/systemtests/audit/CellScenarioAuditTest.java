package io.isoproof.systemtests.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.isoproof.systemtests.IsoproofProcess;
import io.isoproof.systemtests.TestRun;
import io.isoproof.systemtests.audit.FailureInjector.Failure;
import io.isoproof.systemtests.audit.FailureInjector.Outage;
import io.isoproof.transport.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Audits runs with two cells while machines, cells' coordinators and the root are lost. */
@FullAuditTest
class CellScenarioAuditTest {
  private static final String SEEDS = "io.isoproof.systemtests.audit.PromiseAuditTest#listSeeds";

  /** The limit of the default, adaptive lookahead. */
  private static final int MAX_LOOKAHEAD = 16;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @ParameterizedTest
  @MethodSource(SEEDS)
  void promisesHoldAfterTheRootAndEachCellsCoordinatorAreLost(long seed) throws Exception {
    String sections =
        """
        workload: {workers: 48, processes: 4, rate: 1200}
        faults: {interval: 2s, duration: 2500ms, concurrency: 2, random: %s}
        """
            .formatted(AuditedFaults.KINDS);
    try (AuditedFleet fleet = new AuditedFleet(directory);
        TestRun root = fleet.startRun(AuditedFleet.ROOT, seed, sections);
        TestRun standby = fleet.startRun(AuditedFleet.STANDBY, seed, sections)) {
      List<AuditedCell> cells = fleet.awaitCells(root, seed);
      AuditedCell destroyedCell = cells.getFirst();
      AuditedCell isolatedCell = cells.getLast();
      standby.awaitStatus("the standby follows the run", status -> status.sample() != null);
      root.awaitElapsedSeconds(20);
      destroyedCell.awaitStatus(root, "a fault is open", status -> !status.faults().isEmpty());

      destroyedCell.destroyMachine(destroyedCell.getCoordinatorAgent(0));
      fleet.setLink(isolatedCell.getCoordinatorAgent(0), false);
      fleet.setLink(AuditedFleet.ROOT, false);
      fleet.getMachine(AuditedFleet.ROOT).killProcesses();
      for (AuditedCell cell : cells) {
        cell.awaitStatus(standby, "a takeover", status -> status.epoch() > 1);
      }
      destroyedCell.restartMachine(destroyedCell.getCoordinatorAgent(0));
      fleet.setLink(isolatedCell.getCoordinatorAgent(0), true);
      for (AuditedCell cell : cells) {
        cell.awaitRecovery(standby);
      }
      destroyedCell.getInjector().injectFailure(Failure.PAUSE_RECORDER_MAJORITY);
      isolatedCell.getInjector().injectFailure(Failure.ROLL_BACK_RECORDER_MINORITY);
      isolatedCell.getInjector().injectFailure(Failure.KILL_WORKER);
      standby.awaitElapsedSeconds(180);

      // The failures can prevent every fault of one kind, which makes that cell unknown.
      boolean hasMissedKind = false;
      for (Evidence evidence : finishRun(fleet, standby, cells)) {
        evidence.verifyRotation();
        JsonNode results = evidence.readResults();
        boolean missesKind =
            results
                .at("/coverage/effective-fault-count-by-kind")
                .valueStream()
                .anyMatch(count -> count.asLong() == 0);
        assertThat(results.get("outcome").asText())
            .as("%s", results.get("reason"))
            .isEqualTo(missesKind ? "unknown" : "valid");
        hasMissedKind |= missesKind;
      }
      standby.awaitExit(hasMissedKind ? 2 : 0);
    }
  }

  /** Many keys retire early, so that the sweep has digests, which the readers compare. */
  @ParameterizedTest
  @MethodSource(SEEDS)
  void faultsAreLoggedFirstAndReadersFindWhatOneCellLost(long seed) throws Exception {
    String sections =
        """
        workload: {workers: 48, processes: 4, rate: 2000, appends-per-key: 2}
        timeouts: {settle: 15s, reread: 3s}
        faults:
          duration: 32s
          schedule:
            - {at: 25s, kind: disk-stall, target: n1}
            - {at: 25s, kind: delay, target: n2}
            - {at: 25s, kind: user-impair}
            - {at: 70s, duration: 1s, kind: power-loss, target: all}
        """;
    try (AuditedFleet fleet = new AuditedFleet(directory);
        TestRun root =
            fleet.startRun(
                AuditedFleet.ROOT,
                seed,
                sections,
                "--set=database.cluster-options={c2: {bug: lost-write}}")) {
      List<AuditedCell> cells = fleet.awaitCells(root, seed);
      AuditedCell cell = cells.getFirst();
      cell.awaitStatus(root, "18 s have passed", status -> status.elapsedMillis() >= 18_000);
      Outage outage =
          cell.getInjector().pauseMajority(cell.getDisks().listNames(), Duration.ofSeconds(10));
      for (AuditedCell recoveringCell : cells) {
        recoveringCell.awaitStatus(
            root,
            "the power loss is over",
            status -> status.elapsedMillis() > 85_000 && status.faults().isEmpty());
        recoveringCell.awaitRecovery(root);
      }

      List<Evidence> evidence = finishRun(fleet, root, cells);
      root.awaitExit(1);
      assertThat(root.readResults().get("clusters").findValuesAsText("outcome"))
          .containsExactly("valid", "invalid");
      evidence.getLast().verifyProofs();
      assertThat(evidence.getFirst().verifyFaultReports())
          .filteredOn(outage::containsDueTime)
          .hasSize(3);
      for (Evidence cellEvidence : evidence) {
        assertThat(cellEvidence.countDigests()).isPositive();
        assertThat(cellEvidence.listSweepOnlyProcesses()).as("readers").isNotEmpty();
      }

      Evidence.deleteLargestSegment(cell.resolveFiles(root).directory());
      IsoproofProcess.Result check =
          IsoproofProcess.runCommand(directory, "check", root.getDirectory(), "--output=json");
      JsonNode results = Json.MAPPER.readTree(check.standardOutput());
      assertThat(results.get("gaps")).isNotEmpty();
      assertThat(results.get("cells").findValuesAsText("outcome"))
          .containsExactly("unknown", "invalid");
      // The cluster is unknown if the segment also had the evidence of its coverage.
      assertThat(results.at("/clusters/0/outcome").asText()).isIn("undecided", "unknown");
      assertThat(results.at("/clusters/1/outcome").asText()).isEqualTo("invalid");
    }
  }

  /**
   * Stops the run, kills a worker process or a reader in the sweep, and verifies each cell's
   * promises and the merged totals.
   */
  private static List<Evidence> finishRun(AuditedFleet fleet, TestRun root, List<AuditedCell> cells)
      throws Exception {
    Machine machine = fleet.getMachine(root.getDirectory().getFileName().toString());
    assertThat(machine.runCommand("stop", root.getDirectory()).exitCode()).isZero();
    IsoproofProcess.waitUntil(
        "a cell sweeps", () -> root.readProgress().contains("cell1: sweeping"));
    cells.getFirst().getInjector().injectFailure(Failure.KILL_WORKER);
    IsoproofProcess.waitUntil("the run has ended", () -> !root.getLauncher().isAlive());
    IsoproofProcess.Result fetch = machine.runCommand("fetch", root.getDirectory());
    assertThat(fetch.exitCode()).as("%s", fetch).isZero();
    List<Evidence> allEvidence = new ArrayList<>();
    List<JsonNode> cellResults = new ArrayList<>();
    for (AuditedCell cell : cells) {
      Evidence evidence = cell.collectEvidence(root);
      evidence.verifyHistory(MAX_LOOKAHEAD);
      evidence.verifyMajorityOfCopies();
      evidence.verifySweep();
      evidence.verifyFaults();
      evidence.verifyFaultReports();
      evidence.verifyResults();
      allEvidence.add(evidence);
      cellResults.add(evidence.readResults());
    }
    JsonNode merged = root.readResults();
    for (String path :
        List.of(
            "/statistics/ok-count",
            "/statistics/fail-count",
            "/statistics/indeterminate-count",
            "/coverage/effective-fault-count",
            "/anomaly-counts/0/count")) {
      assertThat(merged.at(path).asLong())
          .as(path)
          .isEqualTo(cellResults.stream().mapToLong(results -> results.at(path).asLong()).sum());
    }
    for (String field : List.of("faults", "incidents")) {
      assertThat(merged.path(field).size())
          .as(field)
          .isEqualTo(cellResults.stream().mapToInt(results -> results.path(field).size()).sum());
    }
    fleet.verifyNothingRemains();
    return allEvidence;
  }
}
