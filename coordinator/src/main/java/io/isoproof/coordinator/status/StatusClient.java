package io.isoproof.coordinator.status;

import io.isoproof.agent.protocol.AgentProtocols;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.transport.Addresses;
import io.isoproof.transport.Connection;
import io.isoproof.transport.ConnectionHandler;
import io.isoproof.transport.Protocol;
import io.isoproof.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Sends {@link StatusRequest}s to one coordinator, reconnecting as needed. Owned by one thread. */
public final class StatusClient {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final Protocol PROTOCOL =
      new Protocol(AgentProtocols.SCOPE, List.of(), AgentProtocols.IDLE_TIMEOUT);

  private final Transport transport;
  private final String address;
  private @Nullable Connection connection;

  public StatusClient(Transport transport, String address) {
    this.transport = transport;
    this.address = address;
  }

  public <R> R sendRequest(StatusRequest<R> request) throws IOException, InterruptedException {
    if (connection == null || !connection.isOpen()) {
      try {
        connection =
            transport
                .connect(Addresses.parse(address), PROTOCOL, new ConnectionHandler() {})
                .get(REQUEST_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      } catch (ExecutionException | TimeoutException e) {
        throw new IOException(
            "no coordinator answers at " + address + ": " + EventLoop.describeError(e), e);
      }
    }
    return connection.call(request, REQUEST_TIMEOUT);
  }
}
