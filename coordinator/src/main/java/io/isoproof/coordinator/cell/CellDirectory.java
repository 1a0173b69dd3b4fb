package io.isoproof.coordinator.cell;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.os.DurableFiles;
import io.isoproof.agent.protocol.CoordinatorState;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.supervisor.CheckerSupervisor;
import io.isoproof.run.config.CellConfiguration;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunDescription;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The root's copy of a cell's run directory. Owned by the event loop. */
final class CellDirectory {
  /** The agents dial their cell before its coordinator starts, so one that takes longer is lost. */
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(15);

  private final Cell cell;
  private final RunFiles files;
  private final RunManifest initialManifest;
  private @Nullable Placement placement;

  CellDirectory(RunFiles root, RunManifest rootManifest, Cell cell) throws IOException {
    this.cell = cell;
    files = root.resolveCell(cell);
    Duration agentTimeout = rootManifest.configuration().timeouts().agent();
    initialManifest =
        new RunManifest(
            cell.runId(),
            new CellConfiguration(
                    rootManifest.configuration(),
                    cell.firstClusterIndex(),
                    cell.clusterCount(),
                    cell.agents())
                .createConfiguration(),
            new LocalSettings(
                List.of(),
                Map.of(),
                null,
                List.of(),
                Map.of(),
                false,
                new LocalSettings.FleetSection(
                    cell.listCoordinatorAddresses(),
                    requireNonNull(rootManifest.localSettings().fleet()).credentialsDirectory(),
                    cell.agents().size() + cell.missingAgentCount(),
                    agentTimeout.compareTo(JOIN_TIMEOUT) > 0 ? agentTimeout : JOIN_TIMEOUT),
                0),
            cell.listCoordinatorAddresses().getFirst(),
            null,
            false);
    if (!files.hasManifest()) {
      Files.createDirectories(files.directory());
      files.writeManifest(initialManifest);
    }
  }

  RunFiles getFiles() {
    return files;
  }

  /** Returns the manifest with which the cell's coordinator {@code index} starts. */
  RunManifest createManifest(int index) {
    return new RunManifest(
        cell.runId(),
        initialManifest.configuration(),
        initialManifest.localSettings(),
        cell.listCoordinatorAddresses().get(index),
        null,
        index > 0);
  }

  RunStatus readStatus() throws IOException {
    return files.readStatus().orElse(RunStatus.createIdle(initialManifest, null));
  }

  void updatePlacement(Placement known) throws IOException {
    Placement merged =
        placement == null ? known : placement.mergeRecorders(known.toRecorderPlacement());
    if (!merged.equals(placement)) {
      files.writeManifest(
          initialManifest.withRun(
              new RunDescription(cell.runId(), initialManifest.configuration(), merged)));
      placement = merged;
    }
  }

  void deleteResults() throws IOException {
    for (String path : CheckerSupervisor.RESULT_PATHS) {
      DurableFiles.deleteRecursively(files.directory().resolve(path));
    }
  }

  boolean hasResults() {
    return Files.exists(files.directory().resolve("results.json"));
  }

  /** Copies the results and the logs from the coordinator on {@code agent}. Logs may be missing. */
  CompletableFuture<Void> fetchFiles(AgentSession agent) {
    return CompletableFuture.allOf(
        CompletableFuture.allOf(
            CheckerSupervisor.RESULT_PATHS.stream()
                .map(path -> fetchPath(agent, path))
                .toArray(CompletableFuture<?>[]::new)),
        fetchPath(agent, "logs").exceptionally(_ -> 0L));
  }

  private CompletableFuture<Long> fetchPath(AgentSession agent, String path) {
    return agent.fetchFiles(
        cell.runId(), CoordinatorState.DIRECTORY + "/" + path, files.directory().resolve(path));
  }

  /** Returns {@code status} as that of a finished run, or of a running one without an outcome. */
  static RunStatus replaceOutcome(RunStatus status, @Nullable RunOutcome outcome) {
    return new RunStatus(
        status.runId(),
        outcome != null
            ? RunPhase.FINISHED
            : status.outcome() == null ? status.phase() : RunPhase.CHECKING,
        status.epoch(),
        status.elapsedMillis(),
        status.durationMillis(),
        status.agentCount(),
        status.sample(),
        outcome == null ? status.checkerLag() : null,
        status.faults(),
        status.anomalyTypes(),
        outcome);
  }
}
