package io.isoproof.recorder.network;

import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.RecordingException.Reason;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.MessageCodec;
import io.isoproof.recorder.protocol.PlacementTracker;
import io.isoproof.recorder.protocol.RecorderPlacement;
import io.isoproof.recorder.protocol.StateMachine;
import io.isoproof.transport.Addresses;
import io.isoproof.transport.Connection;
import io.isoproof.transport.ConnectionHandler;
import io.isoproof.transport.Protocol;
import io.isoproof.transport.Request;
import io.isoproof.transport.Transport;
import io.netty.buffer.ByteBuf;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs one {@link StateMachine} on one event loop, with a link to each recorder that follows its
 * replacements. The machine is flushed once after all ready sockets have been read, which is what
 * batches writes.
 */
final class ProtocolLoop implements ConnectionHandler, AutoCloseable {
  /** Detects a peer that lost power, whose connection would otherwise stay open for minutes. */
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(5);

  private final Transport transport;
  private final EventLoop eventLoop;
  private final Protocol protocol;
  private final List<RecorderLink> links;
  private final PlacementTracker placementTracker;
  private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
  private @Nullable StateMachine machine;
  private boolean flushScheduled;

  /** Creates the loop of a client. */
  ProtocolLoop(RecorderGroup group) {
    this(group, PlacementTracker.CLIENT);
  }

  /** Creates the loop of recorder {@code ownIndex}, which fails once that is replaced. */
  ProtocolLoop(RecorderGroup group, int ownIndex) {
    String credentials = group.credentialsDirectory();
    try {
      transport = new Transport(1, credentials == null ? null : Path.of(credentials));
    } catch (IOException e) {
      throw new UncheckedIOException(e.getMessage(), e);
    }
    eventLoop = transport.getEventLoops().next();
    protocol =
        new Protocol(
            "recorder/" + group.runId(),
            List.of(
                GetStatus.class,
                GetWorkerStreamLengths.class,
                CountMissingBatches.class,
                GetStoredSamples.class,
                ListRelays.class),
            IDLE_TIMEOUT);
    RecorderPlacement placement = group.parsePlacement();
    links =
        placement.locations().stream()
            .map(location -> new RecorderLink(location.address(), eventLoop, this::connect))
            .toList();
    placementTracker = new PlacementTracker(ownIndex, placement, links, System::nanoTime);
  }

  /** Adopts the greater locations of {@code placement}, and returns all. Runs on the event loop. */
  RecorderPlacement mergePlacement(RecorderPlacement placement) {
    placementTracker.announcePlacement(placement);
    updateLinks();
    return placementTracker.getPlacement();
  }

  private void updateLinks() {
    List<Integer> connectedRecorders = new ArrayList<>();
    for (int index = 0; index < links.size(); index++) {
      RecorderLink link = links.get(index);
      link.setAddress(placementTracker.getPlacement().getLocation(index).address());
      link.reconnectIfLost();
      if (link.isConnected()) {
        connectedRecorders.add(index);
      }
    }
    placementTracker.onTick(connectedRecorders);
  }

  /** Only the event loop may use the tracker. */
  PlacementTracker getPlacementTracker() {
    return placementTracker;
  }

  List<RecorderLink> getLinks() {
    return links;
  }

  /** Connects to a relay, whose messages go to the machine. Runs on the event loop. */
  RecorderLink openLink(String address) {
    RecorderLink link = new RecorderLink(address, eventLoop, this::connect);
    link.connect();
    return link;
  }

  /** Completes with the first exception that the machine throws, after which it is not called. */
  CompletableFuture<Throwable> getFailure() {
    return failure;
  }

  void start(StateMachine startedMachine) {
    execute(
        () -> {
          machine = startedMachine;
          links.forEach(RecorderLink::connect);
        });
    scheduleRepeatedly(
        StateMachine.TICK_INTERVAL,
        () -> {
          updateLinks();
          startedMachine.onTick();
        });
  }

  /** Accepts connections whose messages go to the machine, until this loop is closed. */
  void listen(String address, Function<Request<?>, Object> requestHandler) throws IOException {
    transport.listen(
        Addresses.parse(address),
        protocol,
        new ConnectionHandler() {
          @Override
          public void onOpen(Connection connection) {
            ProtocolLoop.this.onOpen(connection);
          }

          @Override
          public void onFrame(Connection connection, ByteBuf payload) {
            ProtocolLoop.this.onFrame(connection, payload);
          }

          @Override
          public Object onRequest(Connection connection, Request<?> request) {
            return CompletableFuture.supplyAsync(() -> requestHandler.apply(request), eventLoop)
                .join();
          }
        });
  }

  /** Like {@link #listen}, but serves no requests. Returns the bound port. */
  int listenForFrames(InetSocketAddress address) throws IOException {
    return transport.listen(address, protocol, this).getAddress().getPort();
  }

  /** Runs {@code event} on the event loop, unless it is closed. Any thread may call this. */
  void execute(Runnable event) {
    try {
      eventLoop.execute(() -> runEvent(event));
    } catch (RejectedExecutionException e) {
      failure.complete(e);
    }
  }

  void schedule(Duration delay, Runnable event) {
    var _ = startTimer(delay, event);
  }

  /** As {@link #schedule}. Cancelling the returned future releases {@code event}. */
  Future<?> startTimer(Duration delay, Runnable event) {
    return eventLoop.schedule(() -> runEvent(event), delay.toNanos(), TimeUnit.NANOSECONDS);
  }

  void scheduleRepeatedly(Duration interval, Runnable event) {
    long nanos = interval.toNanos();
    var _ =
        eventLoop.scheduleWithFixedDelay(() -> runEvent(event), nanos, nanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void onOpen(Connection connection) {
    connection.getChannel().config().setWriteBufferWaterMark(ConnectionEndpoint.BUFFER_LIMITS);
  }

  /** A malformed message throws before it reaches the machine, which closes its connection only. */
  @Override
  public void onFrame(Connection connection, ByteBuf payload) {
    Message message = MessageCodec.decode(payload, links.size());
    ConnectionEndpoint sender = new ConnectionEndpoint(connection);
    if (message instanceof Message.PlacementGossip gossip) {
      runEvent(() -> placementTracker.onGossip(gossip, sender));
    } else {
      runEvent(() -> getMachine().onMessage(message, sender));
    }
  }

  /** Stops the machine with {@link Reason#CLOSED}, and closes all sockets. */
  @Override
  public void close() {
    failure.complete(
        new RecordingException(Reason.CLOSED, "the connections to the recorders are closed"));
    if (eventLoop.inEventLoop()) {
      Thread.startVirtualThread(transport::close);
    } else {
      transport.close();
    }
  }

  private CompletableFuture<Connection> connect(InetSocketAddress address) {
    return transport.connect(address, protocol, this);
  }

  private void runEvent(Runnable event) {
    runUnlessFailed(event);
    if (!flushScheduled && !failure.isDone()) {
      flushScheduled = true;
      eventLoop.execute(this::flushMachine);
    }
  }

  private void flushMachine() {
    flushScheduled = false;
    if (machine != null) {
      runUnlessFailed(machine::flush);
    }
  }

  private void runUnlessFailed(Runnable action) {
    if (failure.isDone()) {
      return;
    }
    try {
      action.run();
    } catch (RuntimeException | Error e) {
      failure.complete(e);
    }
  }

  private StateMachine getMachine() {
    return Objects.requireNonNull(machine);
  }
}
