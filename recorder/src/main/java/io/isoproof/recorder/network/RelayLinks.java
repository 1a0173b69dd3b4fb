package io.isoproof.recorder.network;

import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.StateMachine;
import io.isoproof.recorder.relay.RelayDirectory;
import io.isoproof.recorder.writer.RelayRouter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One writer's connections to its relays, which the recorders name. Owned by the event loop. */
final class RelayLinks implements RelayRouter.Relays {
  /** A thousand writers cost each of five recorders 100 requests a second. */
  private static final Duration QUERY_INTERVAL = Duration.ofSeconds(2);

  private final ProtocolLoop loop;
  private final int stream;
  private final Map<String, RecorderLink> linksByAddress = new HashMap<>();
  private List<RecorderLink> routes = List.of();
  private long queryNanos = System.nanoTime() - QUERY_INTERVAL.toNanos();
  private int queryCount;

  RelayLinks(ProtocolLoop loop, int stream) {
    this.loop = loop;
    this.stream = stream;
    loop.scheduleRepeatedly(StateMachine.TICK_INTERVAL, this::maintainLinks);
  }

  @Override
  public boolean isConnected(int route) {
    return route < routes.size() && routes.get(route).isConnected();
  }

  @Override
  public void sendRequest(Message.RelayRequest request) {
    if (isConnected(request.route())) {
      routes.get(request.route()).send(request);
    }
  }

  private void maintainLinks() {
    routes.forEach(RecorderLink::reconnectIfLost);
    if (System.nanoTime() - queryNanos < QUERY_INTERVAL.toNanos()) {
      return;
    }
    RecorderLink recorder =
        loop.getLinks().get(Math.floorMod(stream + queryCount++, loop.getLinks().size()));
    if (recorder.isConnected()) {
      queryNanos = System.nanoTime();
      var _ =
          recorder
              .sendRequest(new ListRelays(null), QUERY_INTERVAL)
              .thenAccept(reply -> loop.execute(() -> updateRoutes(reply.addresses())));
    }
  }

  private void updateRoutes(List<String> addresses) {
    if (addresses.isEmpty()) {
      return;
    }
    List<RecorderLink> previousRoutes = routes;
    routes =
        RelayDirectory.rankAddresses(addresses, stream).stream()
            .limit(RelayRouter.RELAY_ROUTE_COUNT)
            .map(address -> linksByAddress.computeIfAbsent(address, loop::openLink))
            .toList();
    previousRoutes.stream().filter(link -> !routes.contains(link)).forEach(RecorderLink::close);
    linksByAddress.values().retainAll(routes);
  }
}
