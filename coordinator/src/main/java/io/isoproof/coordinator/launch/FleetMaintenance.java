package io.isoproof.coordinator.launch;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.protocol.AgentProtocols;
import io.isoproof.api.support.ErrorMessages;
import io.isoproof.coordinator.cell.CellPlacementQuery;
import io.isoproof.coordinator.cell.CellRelease;
import io.isoproof.coordinator.cell.RootCoordinator;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.host.FleetEndpoint;
import io.isoproof.coordinator.host.SystemScheduler;
import io.isoproof.coordinator.phase.AgentRelease;
import io.isoproof.coordinator.status.StatusClient;
import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Addresses;
import io.isoproof.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Operations on the fleet of a run whose coordinator has exited. Agents keep dialling the
 * coordinator's address, so this process listens there in its place. Owned by one thread.
 */
public final class FleetMaintenance implements AutoCloseable {

  private final RunFiles files;
  private final RunManifest manifest;
  private final LocalSettings.FleetSection section;
  private final Consumer<String> messageSink = System.err::println;
  private final EventLoop loop = new EventLoop(new SystemScheduler());
  private final Fleet fleet;
  private final Transport transport;

  public FleetMaintenance(RunFiles files) throws IOException {
    this.files = files;

    manifest = files.readManifest();
    section = requireNonNull(manifest.localSettings().fleet());
    fleet = new Fleet(loop, messageSink);
    transport = manifest.openTransport(files.directory());
    try {
      transport.listen(
          Addresses.parse(requireNonNull(manifest.listenAddress())),
          AgentProtocols.COORDINATOR,
          new FleetEndpoint(fleet));
    } catch (IOException e) {
      transport.close();
      throw new ConfigurationException(
          ErrorMessages.describeError(e)
              + ". Run this command on the coordinator's machine, while no run is active.",
          e);
    }
  }

  /** Runs {@link AgentRelease}, unless another coordinator is active. */
  public List<String> releaseAgents() throws IOException, InterruptedException {
    rejectActiveCoordinator();
    if (!manifest.listCells().isEmpty()) {
      return new CellRelease(loop, fleet, files).releaseAgents(readSecrets());
    }
    return new AgentRelease(loop, fleet, manifest, readSecrets())
        .releaseAgents(files.readStatus().map(RunStatus::faults).orElse(List.of()));
  }

  private Map<String, String> readSecrets() {
    try {
      return RootCoordinator.readSecrets(manifest);
    } catch (ConfigurationException e) {
      messageSink.accept(
          "isoproof: warning: agents delete the node logs that they cannot redact: "
              + ErrorMessages.describeError(e));
      return Map.of();
    }
  }

  private void rejectActiveCoordinator() throws InterruptedException {
    for (String address : manifest.listOtherCoordinators()) {
      try {
        RunStatus status =
            new StatusClient(transport, address).sendRequest(new StatusRequest.GetRunStatus());
        throw new ConfigurationException(
            "run %s is active under the coordinator at %s. End it with 'isoproof stop' first."
                .formatted(status.runId(), address));
      } catch (IOException _) {
        // No coordinator is active at this address.
      }
    }
  }

  /** Precedes {@link #fetchHistory} for the cells of this run, if it has any. */
  public void locateCellRecorders() throws IOException {
    new CellPlacementQuery(loop, fleet, files).updatePlacements();
  }

  /**
   * Copies the files of as many recorders as a whole history needs, or of all.
   *
   * @param run this run, or one of its cells
   */
  public void fetchHistory(RunFiles run, boolean allCopies) throws IOException {
    RunManifest runManifest = run.readManifest();
    List<String> completeRecorders =
        allCopies
            ? List.of()
            : run.readOutcome().map(RunOutcome::completeRecorders).orElse(List.of());
    Placement placement = runManifest.placement();
    new HistoryFetch(loop, fleet, runManifest.runId(), run.directory(), messageSink)
        .fetchHistory(
            placement == null ? List.of() : placement.recorders(),
            completeRecorders,
            section.joinTimeout());
  }

  @Override
  public void close() {
    transport.close();
  }
}
