package io.isoproof.coordinator.launch;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.protocol.AgentProtocols;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.coordinator.host.FleetEndpoint;
import io.isoproof.coordinator.host.SystemScheduler;
import io.isoproof.coordinator.run.AgentRelease;
import io.isoproof.coordinator.status.StatusClient;
import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.config.LocalSettings;
import io.isoproof.run.config.Quantities;
import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Placement;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Addresses;
import io.isoproof.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Operations on the fleet of a run whose coordinator has exited. Agents keep dialling the
 * coordinator's address, so this process listens there in its place. Owned by one thread.
 */
public final class FleetMaintenance implements AutoCloseable {
  private static final Duration TRANSFER_TIMEOUT = Duration.ofHours(24);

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
    transport = manifest.openTransport();
    try {
      transport.listen(
          Addresses.parse(requireNonNull(manifest.listenAddress())),
          AgentProtocols.COORDINATOR,
          new FleetEndpoint(fleet));
    } catch (IOException e) {
      transport.close();
      throw new ConfigurationException(
          e.getMessage()
              + ". Run this command on the coordinator's machine, while no run is active.",
          e);
    }
  }

  /** Runs {@link AgentRelease}, unless another coordinator is active. */
  public List<String> releaseAgents() throws IOException, InterruptedException {
    rejectActiveCoordinator();
    return new AgentRelease(loop, fleet, manifest)
        .releaseAgents(files.readStatus().map(RunStatus::faults).orElse(List.of()));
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

  /** Copies one recorder's files if it holds the whole history, and otherwise every recorder's. */
  public void fetchHistory(boolean allCopies) throws IOException {
    List<String> completeRecorders =
        allCopies
            ? List.of()
            : files.readOutcome().map(RunOutcome::completeRecorders).orElse(List.of());
    Predicate<Placement.Location> isComplete =
        recorder -> completeRecorders.contains(recorder.name());
    List<Placement.Location> recorders =
        Stream.ofNullable(manifest.placement())
            .flatMap(placement -> placement.recorders().stream())
            .collect(Collectors.toCollection(ArrayList::new));
    Predicate<Placement.Location> isReachable = recorder -> isConnected(recorder.agent());
    loop.runUntil(
        () ->
            recorders.stream().allMatch(isReachable)
                || recorders.stream().anyMatch(isComplete.and(isReachable)),
        section.joinTimeout());
    recorders.sort(
        Comparator.comparing(isComplete.negate()::test).thenComparing(isReachable.negate()::test));
    int copyCount = 0;
    for (Placement.Location recorder : recorders) {
      if (fetchRecorder(recorder)) {
        copyCount++;
        if (isComplete.test(recorder)) {
          return;
        }
      }
    }
    if (copyCount == 0) {
      throw new ConfigurationException(
          "no reachable agent holds the history of run " + manifest.runId() + ".");
    }
  }

  private boolean fetchRecorder(Placement.Location recorder) {
    String path = "recorders/" + recorder.name();
    try {
      AgentSession agent =
          fleet
              .findConnectedAgent(recorder.agent())
              .orElseThrow(() -> new IOException("the agent is not connected"));
      long byteCount =
          loop.awaitResult(
              agent.fetchFiles(manifest.runId(), path, files.directory().resolve(path)),
              TRANSFER_TIMEOUT);
      if (byteCount == 0) {
        throw new IOException("the agent no longer has its files");
      }
      messageSink.accept(
          "fetched %s from %s: %s"
              .formatted(path, recorder.agent(), Quantities.formatSize(byteCount)));
      return true;
    } catch (ExecutionException | IOException e) {
      messageSink.accept(
          "cannot fetch %s from %s: %s"
              .formatted(path, recorder.agent(), EventLoop.describeError(e)));
      return false;
    }
  }

  private boolean isConnected(String agent) {
    return fleet.findConnectedAgent(agent).isPresent();
  }

  @Override
  public void close() {
    transport.close();
  }
}
