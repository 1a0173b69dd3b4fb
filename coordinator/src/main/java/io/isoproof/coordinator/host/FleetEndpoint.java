package io.isoproof.coordinator.host;

import io.isoproof.agent.protocol.AgentRequest;
import io.isoproof.agent.protocol.CoordinatorRequest;
import io.isoproof.coordinator.fleet.AgentConnection;
import io.isoproof.coordinator.fleet.AgentSession;
import io.isoproof.coordinator.fleet.Fleet;
import io.isoproof.transport.Connection;
import io.isoproof.transport.ConnectionHandler;
import io.isoproof.transport.Request;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Passes the events of agents' network connections to {@code fleet}. Thread-safe. */
public record FleetEndpoint(Fleet fleet) implements ConnectionHandler {
  @Override
  public @Nullable Object onRequest(Connection connection, Request<?> request) {
    fleet.receiveRequest(new NetworkConnection(connection), (CoordinatorRequest) request);
    return null;
  }

  @Override
  public void onClose(Connection connection) {
    fleet.removeConnection(new NetworkConnection(connection));
  }

  private record NetworkConnection(Connection connection) implements AgentConnection {
    @Override
    public boolean isOpen() {
      return connection.isOpen();
    }

    @Override
    public <R> CompletableFuture<R> sendRequest(AgentRequest<R> request) {
      return connection.sendRequest(request, AgentSession.selectTimeout(request));
    }

    @Override
    public CompletableFuture<Long> fetchFiles(String runId, String remotePath, Path localPath) {
      return SystemScheduler.startBlockingCall(
          new FileFetcher(connection, runId, remotePath, localPath)::fetchFiles);
    }

    @Override
    public void close() {
      connection.close();
    }
  }
}
