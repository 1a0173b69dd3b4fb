package io.isoproof.recorder.network;

import static io.isoproof.recorder.relay.RelayDirectory.ANNOUNCEMENT_INTERVAL;

import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.RelayPlan;
import io.isoproof.recorder.protocol.StateMachine;
import io.isoproof.recorder.relay.Relay;
import io.isoproof.transport.Addresses;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link Relay} on an event loop of its own. It listens on the address from which it reaches the
 * recorders, and announces that to them. If it fails, writers use other relays.
 */
final class RelayServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RelayServer.class);

  private final ProtocolLoop loop;
  private final CompletableFuture<InetAddress> localAddress = new CompletableFuture<>();

  RelayServer(RecorderGroup group, RelayPlan plan) {
    loop = new ProtocolLoop(group);
    Relay relay = new Relay(loop.getLinks(), System::nanoTime);
    var _ = loop.getFailure().thenAccept(this::stopAfterFailure);
    // Binding blocks, so it must not run on the event loop.
    var _ =
        localAddress.thenAcceptAsync(
            host -> startListening(host, plan.port()), Thread::startVirtualThread);
    loop.start(relay);
    loop.scheduleRepeatedly(plan.getForwardInterval(), relay::forwardAppends);
    loop.scheduleRepeatedly(StateMachine.TICK_INTERVAL, this::detectLocalAddress);
  }

  @Override
  public void close() {
    loop.close();
  }

  private void detectLocalAddress() {
    if (!localAddress.isDone()) {
      loop.getLinks().forEach(link -> link.findLocalAddress().ifPresent(localAddress::complete));
    }
  }

  private void startListening(InetAddress host, int port) {
    try {
      String address =
          Addresses.format(
              host.getHostAddress(), loop.listenForFrames(new InetSocketAddress(host, port)));
      LOGGER.info("The relay listens on {}", address);
      loop.execute(() -> announceAddress(address));
      loop.execute(
          () -> loop.scheduleRepeatedly(ANNOUNCEMENT_INTERVAL, () -> announceAddress(address)));
    } catch (IOException e) {
      if (port == 0) {
        loop.getFailure().complete(e);
      } else {
        // Another relay of the same agent has the port.
        startListening(host, 0);
      }
    }
  }

  private void announceAddress(String address) {
    for (RecorderLink link : loop.getLinks()) {
      var _ = link.sendRequest(new ListRelays(address), ANNOUNCEMENT_INTERVAL);
    }
  }

  private void stopAfterFailure(Throwable cause) {
    if (!(cause instanceof RecordingException)) {
      LOGGER.error("The relay failed", cause);
      loop.close();
    }
  }
}
