package io.isoproof.coordinator.cell;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.protocol.CoordinatorState;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.supervisor.CheckerSupervisor;
import io.isoproof.report.ResultsJson;
import io.isoproof.report.RunResults;
import io.isoproof.report.output.FetchedResults;
import io.isoproof.run.config.CellConfiguration;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.RunPhase;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The root's copy of a cell's run directory. Owned by the event loop. */
final class CellDirectory {
  /** The agents dial their cell before its coordinator starts, so one that takes longer is lost. */
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(15);

  private final Cell cell;
  private final RunFiles files;
  private final LocalSettings.FleetSection rootFleet;
  private final TestConfiguration configuration;
  private @Nullable Placement placement;

  /** Those of the planned coordinators, and then of their replacements. */
  private List<String> coordinatorAddresses;

  CellDirectory(RunFiles root, RunManifest rootManifest, Cell cell) throws IOException {
    this.cell = cell;
    files = root.resolveCell(cell);
    rootFleet = requireNonNull(rootManifest.localSettings().fleet());
    configuration =
        new CellConfiguration(
                rootManifest.configuration(),
                cell.firstClusterIndex(),
                cell.clusterCount(),
                cell.agents())
            .createConfiguration();
    if (files.hasManifest()) {
      RunManifest stored = files.readManifest();
      placement = stored.placement();
      coordinatorAddresses = requireNonNull(stored.localSettings().fleet()).coordinators();
    } else {
      placement = cell.placement();
      coordinatorAddresses = cell.listCoordinatorAddresses();
      Files.createDirectories(files.directory());
      writeManifest(placement, coordinatorAddresses);
    }
  }

  private void writeManifest(@Nullable Placement newPlacement, List<String> addresses)
      throws IOException {
    files.writeManifest(
        new RunManifest(
            cell.runId(),
            configuration,
            createSettings(addresses),
            addresses.getFirst(),
            newPlacement,
            false));
  }

  private LocalSettings createSettings(List<String> addresses) {
    Duration agentTimeout = configuration.timeouts().agent();
    return new LocalSettings(
        List.of(),
        Map.of(),
        null,
        List.of(),
        Map.of(),
        false,
        new LocalSettings.FleetSection(
                addresses,
                rootFleet.credentialsDirectory(),
                cell.agents().size() + cell.missingAgentCount(),
                agentTimeout.compareTo(JOIN_TIMEOUT) > 0 ? agentTimeout : JOIN_TIMEOUT)
            .withOptionRequirements(rootFleet.optionRequirements()),
        0);
  }

  RunFiles getFiles() {
    return files;
  }

  /** Returns the manifest with which the planned coordinator {@code index} starts a new cell. */
  RunManifest createFirstManifest(int index) {
    List<String> addresses = cell.listCoordinatorAddresses();
    return new RunManifest(
        cell.runId(),
        configuration,
        createSettings(addresses),
        addresses.get(index),
        null,
        index > 0,
        index > 0 ? null : cell.placement());
  }

  /** Returns the manifest with which the one of {@code addresses} at {@code address} resumes. */
  RunManifest createSuccessorManifest(String address, List<String> addresses) {
    return new RunManifest(
        cell.runId(),
        configuration,
        createSettings(addresses),
        address,
        requireNonNull(placement),
        false);
  }

  boolean hasPlacement() {
    return placement != null;
  }

  RunStatus readStatus() throws IOException {
    return files.readStatus().orElse(RunStatus.createIdle(createFirstManifest(0), null));
  }

  void updatePlacement(Placement known) throws IOException {
    Placement merged =
        placement == null ? known : placement.mergeRecorders(known.toRecorderPlacement());
    if (!merged.equals(placement)) {
      writeManifest(merged, coordinatorAddresses);
      placement = merged;
    }
  }

  /** Stores those {@code addresses} that are new, for {@code isoproof stop} without a root. */
  void addCoordinators(List<String> addresses) throws IOException {
    List<String> merged =
        Stream.concat(coordinatorAddresses.stream(), addresses.stream()).distinct().toList();
    if (!merged.equals(coordinatorAddresses)) {
      writeManifest(placement, merged);
      coordinatorAddresses = merged;
    }
  }

  /** Returns whether results.json has the outcome {@code kind}, and each of its proofs is here. */
  boolean hasResults(RunOutcome.Kind kind) {
    try {
      RunResults results = ResultsJson.readResults(files.directory());
      return results.outcome() == kind
          && results.proofFiles().keySet().stream()
              .allMatch(path -> Files.exists(files.directory().resolve(path)));
    } catch (IOException _) {
      return false;
    }
  }

  /**
   * Copies the results and the logs from the coordinator on {@code agent}. Logs may be missing, and
   * earlier results stay until {@link #installResults}.
   */
  CompletableFuture<Void> fetchFiles(AgentSession agent) {
    Path staging;
    try {
      staging = new FetchedResults(files.directory()).createStagingDirectory();
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
    return CompletableFuture.allOf(
        CompletableFuture.allOf(
            CheckerSupervisor.RESULT_PATHS.stream()
                .map(path -> fetchPath(agent, path, staging))
                .toArray(CompletableFuture<?>[]::new)),
        fetchPath(agent, "logs", files.directory()).exceptionally(_ -> 0L));
  }

  private CompletableFuture<Long> fetchPath(AgentSession agent, String path, Path directory) {
    return agent.fetchFiles(
        cell.runId(), CoordinatorState.DIRECTORY + "/" + path, directory.resolve(path));
  }

  /** Applies {@link FetchedResults#installResults} to the last {@link #fetchFiles}. */
  void installResults(boolean proofsOnly) throws IOException {
    new FetchedResults(files.directory()).installResults(proofsOnly);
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
        outcome == null ? status.sweep() : null,
        status.faults(),
        status.anomalyTypes(),
        outcome == null ? status.anomalyCounts() : Map.of(),
        outcome,
        List.of());
  }
}
