package io.isoproof.coordinator.host;

import io.isoproof.agent.config.RunSecretFile;
import io.isoproof.agent.protocol.AgentProtocols;
import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.coordinator.run.CoordinatorHost;
import io.isoproof.coordinator.status.PrivateSettings;
import io.isoproof.coordinator.status.StatusRequest;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.state.RunDescription;
import io.isoproof.run.state.RunFiles;
import io.isoproof.run.state.RunManifest;
import io.isoproof.run.state.RunStatus;
import io.isoproof.transport.Addresses;
import io.isoproof.transport.Connection;
import io.isoproof.transport.ConnectionHandler;
import io.isoproof.transport.Listener;
import io.isoproof.transport.Protocol;
import io.isoproof.transport.Request;
import io.isoproof.transport.Transport;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Publishes a run's status, and shares the listening socket with the fleet. Thread-safe. */
final class StatusServer implements CoordinatorHost.Server, ConnectionHandler {
  private static final Protocol PROTOCOL =
      new Protocol(
          AgentProtocols.SCOPE,
          List.of(CoordinatorRequest.class, StatusRequest.class, AgentRequest.RelayStop.class),
          AgentProtocols.IDLE_TIMEOUT);

  private final RunFiles files;
  private final FleetEndpoint fleet;
  private final Listener listener;
  private volatile RunStatus status;
  private volatile @Nullable RunDescription description;

  /** Accepts agents and status clients on {@code address}. */
  StatusServer(
      RunFiles files,
      FleetEndpoint fleet,
      RunStatus initialStatus,
      Transport transport,
      String address) {
    this.files = files;
    this.fleet = fleet;
    this.status = initialStatus;
    try {
      listener = transport.listen(Addresses.parse(address), PROTOCOL, this);
    } catch (IOException e) {
      throw new ConfigurationException(
          e.getMessage()
              + ". The address must be this machine's, and no other run may be using it.",
          e);
    }
  }

  @Override
  public void close() {
    listener.close();
  }

  @Override
  public void publishStatus(RunStatus newStatus) {
    status = newStatus;
  }

  @Override
  public void publishDescription(RunDescription newDescription) {
    description = newDescription;
  }

  @Override
  public @Nullable Object onRequest(Connection connection, Request<?> request) throws IOException {
    return switch (request) {
      case StatusRequest.GetRunStatus _ -> status;
      case StatusRequest.DescribeRun _ ->
          Optional.ofNullable(description)
              .orElseThrow(() -> new IOException("The run is not placed yet"));
      case StatusRequest.GetPrivateSettings(String runId) -> {
        requireRun(runId);
        yield readPrivateSettings();
      }
      case StatusRequest.StopRun _ -> {
        files.requestStop();
        yield status;
      }
      case StatusRequest.StopCell(String runId, boolean byUser) -> {
        stopCell(runId, byUser);
        yield status;
      }
      case AgentRequest.RelayStop(String runId, boolean byUser) -> {
        stopCell(runId, byUser);
        yield null;
      }
      case CoordinatorRequest.Register register when register.cellRunId() != null -> {
        requireRun(register.cellRunId());
        yield fleet.onRequest(connection, request);
      }
      default -> fleet.onRequest(connection, request);
    };
  }

  private PrivateSettings readPrivateSettings() throws IOException {
    RunManifest manifest = files.readManifest();
    if (manifest.listOtherCoordinators().isEmpty()) {
      throw new IOException("Run " + manifest.runId() + " has no standby");
    }
    return PrivateSettings.readSettings(
        manifest.localSettings(), new RunSecretFile(files.directory()).readSecret().orElse(null));
  }

  private void stopCell(String runId, boolean byUser) throws IOException {
    requireRun(runId);
    if (byUser) {
      files.requestStop();
    } else {
      files.requestFinish();
    }
  }

  private void requireRun(String runId) throws IOException {
    if (!runId.equals(status.runId())) {
      throw new IOException("This address serves run " + status.runId() + ", not " + runId);
    }
  }

  @Override
  public void onClose(Connection connection) {
    fleet.onClose(connection);
  }
}
