package io.isoproof.recorder.network;

import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.transport.Addresses;
import io.isoproof.transport.Connection;
import io.isoproof.transport.Request;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection to one recorder or relay that is reopened whenever it is lost. Owned by the event
 * loop.
 */
final class RecorderLink implements Endpoint {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecorderLink.class);
  private static final long MIN_RECONNECT_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** Without a back-off, a thousand writers would flood the machine of a restarting recorder. */
  private static final long MAX_RECONNECT_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private final EventLoop eventLoop;
  private final Function<InetSocketAddress, CompletableFuture<Connection>> connector;
  private String address;
  private @Nullable Connection connection;
  private CompletableFuture<Connection> attempt = new CompletableFuture<>();
  private long attemptNanos;
  private long reconnectIntervalNanos = MIN_RECONNECT_INTERVAL_NANOS;
  private boolean refusalLogged;

  RecorderLink(
      String address,
      EventLoop eventLoop,
      Function<InetSocketAddress, CompletableFuture<Connection>> connector) {
    this.address = address;
    this.eventLoop = eventLoop;
    this.connector = connector;
  }

  @Override
  public void send(Message message) {
    if (connection != null) {
      new ConnectionEndpoint(connection).send(message);
    }
  }

  /** Sends {@code request} when the latest connection attempt has succeeded. */
  <R> CompletableFuture<R> sendRequest(Request<R> request, Duration timeout) {
    return attempt
        .thenCompose(opened -> opened.sendRequest(request, timeout))
        .orTimeout(timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  boolean isConnected() {
    return connection != null && connection.isOpen();
  }

  Optional<InetAddress> findLocalAddress() {
    return Optional.ofNullable(connection)
        .filter(Connection::isOpen)
        .map(open -> ((InetSocketAddress) open.getChannel().localAddress()).getAddress());
  }

  /** Closes the connection, or the one being opened. The link must not be used afterwards. */
  void close() {
    var _ = attempt.thenAccept(Connection::close);
  }

  /** Leads to {@code newAddress} from now on. */
  void setAddress(String newAddress) {
    if (!newAddress.equals(address)) {
      LOGGER.info("The recorder at {} was replaced by the one at {}", address, newAddress);
      address = newAddress;
      if (connection != null) {
        connection.close();
      }
      connection = null;
      reconnectIntervalNanos = MIN_RECONNECT_INTERVAL_NANOS;
      refusalLogged = false;
      connect();
    }
  }

  void reconnectIfLost() {
    if (!isConnected()
        && attempt.isDone()
        && System.nanoTime() - attemptNanos >= reconnectIntervalNanos) {
      connect();
    }
  }

  void connect() {
    String target = address;
    attemptNanos = System.nanoTime();
    // Name resolution blocks, so it must not run on the event loop.
    attempt =
        CompletableFuture.supplyAsync(() -> Addresses.parse(target), Thread::startVirtualThread)
            .thenComposeAsync(connector, eventLoop)
            .whenCompleteAsync(
                (opened, failure) -> finishAttempt(target, opened, failure), eventLoop);
  }

  private void finishAttempt(
      String target, @Nullable Connection opened, @Nullable Throwable failure) {
    if (!target.equals(address)) {
      if (opened != null) {
        opened.close();
      }
      return;
    }
    connection = opened;
    reconnectIntervalNanos =
        failure == null
            ? MIN_RECONNECT_INTERVAL_NANOS
            : Math.min(MAX_RECONNECT_INTERVAL_NANOS, reconnectIntervalNanos * 5 / 4);
    if (failure != null && !(failure.getCause() instanceof SocketException) && !refusalLogged) {
      refusalLogged = true;
      LOGGER.warn(
          "Cannot connect to the recorder or relay at {}: {}", address, failure.getMessage());
    }
  }
}
