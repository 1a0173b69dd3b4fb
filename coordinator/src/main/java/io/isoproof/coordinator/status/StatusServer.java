package io.isoproof.coordinator.status;

import io.isoproof.agent.protocol.AgentProtocols;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.run.config.ConfigurationException;
import io.isoproof.run.state.RunDescription;
import io.isoproof.run.state.RunFiles;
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
public final class StatusServer implements ConnectionHandler {
  private static final Protocol PROTOCOL =
      new Protocol(
          AgentProtocols.SCOPE,
          List.of(CoordinatorRequest.class, StatusRequest.class),
          AgentProtocols.IDLE_TIMEOUT);

  private final RunFiles files;
  private final Fleet fleet;
  private volatile RunStatus status;
  private volatile @Nullable RunDescription description;

  public StatusServer(RunFiles files, Fleet fleet, RunStatus initialStatus) {
    this.files = files;
    this.fleet = fleet;
    this.status = initialStatus;
  }

  /** Accepts agents and status clients on {@code address}. */
  public Listener openListener(Transport transport, String address) {
    try {
      return transport.listen(Addresses.parse(address), PROTOCOL, this);
    } catch (IOException e) {
      throw new ConfigurationException(
          e.getMessage()
              + ". The address must be this machine's, and no other run may be using it.",
          e);
    }
  }

  public RunStatus getStatus() {
    return status;
  }

  public void publishStatus(RunStatus newStatus) {
    status = newStatus;
    CoordinatorOutput.printStatus(newStatus);
  }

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
      case StatusRequest.StopRun _ -> {
        files.requestStop();
        yield status;
      }
      default -> fleet.onRequest(connection, request);
    };
  }

  @Override
  public void onClose(Connection connection) {
    fleet.onClose(connection);
  }
}
