package io.isoproof.run.state;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.isoproof.core.config.LocalCredentials;
import io.isoproof.recorder.protocol.RecorderPlacement;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.placement.Cell;
import io.isoproof.run.placement.Placement;
import io.isoproof.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a coordinator process needs in order to start or to resume a run.
 *
 * @param listenAddress this coordinator's entry in the fleet's list; null for a local run
 * @param placement null until the run has been placed
 * @param standby whether the run is to be learned from another coordinator first
 * @param plannedPlacement for a cell's first coordinator, the placement that the root has planned
 */
public record RunManifest(
    String runId,
    TestConfiguration configuration,
    LocalSettings localSettings,
    @Nullable String listenAddress,
    @Nullable Placement placement,
    boolean standby,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Placement plannedPlacement) {

  public RunManifest(
      String runId,
      TestConfiguration configuration,
      LocalSettings localSettings,
      @Nullable String listenAddress,
      @Nullable Placement placement,
      boolean standby) {
    this(runId, configuration, localSettings, listenAddress, placement, standby, null);
  }

  public RunManifest withRun(RunDescription run) {
    return new RunManifest(
        run.runId(), run.configuration(), localSettings, listenAddress, run.placement(), false);
  }

  public RunManifest withConfiguration(TestConfiguration newConfiguration) {
    return new RunManifest(
        runId,
        newConfiguration,
        localSettings,
        listenAddress,
        placement,
        standby,
        plannedPlacement);
  }

  /** Returns this manifest with the replacements that {@code known} adds to its placement. */
  public RunManifest mergeRecorders(RecorderPlacement known) {
    return placement == null
        ? this
        : withRun(new RunDescription(runId, configuration, placement.mergeRecorders(known)));
  }

  /** Returns the cells of the run, or none unless it has been divided. */
  public List<Cell> listCells() {
    return placement == null ? List.of() : placement.cells();
  }

  public boolean usesFleet() {
    return localSettings.fleet() != null;
  }

  /** Returns the fleet's credentials, or those that a local run has in {@code runDirectory}. */
  public Optional<Path> findCredentialsDirectory(Path runDirectory) {
    LocalSettings.FleetSection fleet = localSettings.fleet();
    return fleet == null
        ? new LocalCredentials(runDirectory).findDirectory()
        : Optional.ofNullable(fleet.credentialsDirectory()).map(Path::of);
  }

  public List<String> listOtherCoordinators() {
    return Optional.ofNullable(localSettings.fleet()).stream()
        .flatMap(fleet -> fleet.coordinators().stream())
        .filter(address -> !address.equals(listenAddress))
        .toList();
  }

  /** Opens a transport with the run's credentials. */
  public Transport openTransport(Path runDirectory) {
    try {
      return new Transport(
          Math.min(4, Runtime.getRuntime().availableProcessors()),
          findCredentialsDirectory(runDirectory).orElse(null));
    } catch (IOException e) {
      throw new ConfigurationException(String.valueOf(e.getMessage()), e);
    }
  }
}
