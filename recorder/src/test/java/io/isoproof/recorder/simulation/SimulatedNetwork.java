package io.isoproof.recorder.simulation;

import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.MessageCodec;
import io.isoproof.recorder.protocol.PlacementTracker;
import io.isoproof.recorder.protocol.RecorderPlacement;
import io.isoproof.recorder.writer.RelayRouter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Carries encoded messages, and loses, delays, reorders and duplicates them. */
final class SimulatedNetwork {
  private static final long LONG_DELAY_MILLIS = 2000;

  private record Link(int source, int destination) {}

  private final Scheduler scheduler;
  private final int recorderCount;
  private final List<SimulatedProcess> processes = new ArrayList<>();
  private final Set<Link> cutLinks = new HashSet<>();
  private final Set<Link> slowLinks = new HashSet<>();
  private final List<RecorderPlacement> placements = new ArrayList<>();
  private final long delayMillis;
  private double faultProbability;

  /** The first {@code recorderCount} processes that are added must be the recorders. */
  SimulatedNetwork(Scheduler scheduler, int recorderCount) {
    this.scheduler = scheduler;
    this.recorderCount = recorderCount;
    placements.add(
        RecorderPlacement.parseAddresses(
            IntStream.range(0, recorderCount).mapToObj(Integer::toString).toList()));
    delayMillis = scheduler.drawElement(List.of(2, 10, 40));
    faultProbability = scheduler.drawElement(List.of(0.0, 0.02, 0.15));
  }

  SimulatedProcess addProcess(Consumer<RuntimeException> onFailure) {
    processes.add(new SimulatedProcess(processes.size(), scheduler, onFailure));
    return processes.getLast();
  }

  SimulatedProcess getProcess(int processId) {
    return processes.get(processId);
  }

  SimulatedProcess drawProcess() {
    return scheduler.drawElement(processes);
  }

  /** Returns the address of the next process that is added. */
  String getNextAddress() {
    return Integer.toString(processes.size());
  }

  void addPlacement(RecorderPlacement placement) {
    placements.add(getLatestPlacement().merge(placement));
  }

  RecorderPlacement getLatestPlacement() {
    return placements.getLast();
  }

  /** Returns the latest placement, or one of the two before it. */
  RecorderPlacement drawPlacement() {
    return scheduler.drawElement(
        placements.subList(Math.max(0, placements.size() - 3), placements.size()));
  }

  /** Returns the endpoints of a client, which may start with a stale placement. */
  List<Endpoint> getRecorderEndpoints(SimulatedProcess source) {
    return getRecorderEndpoints(source, PlacementTracker.CLIENT, drawPlacement());
  }

  List<Endpoint> getRecorderEndpoints(
      SimulatedProcess source, int ownIndex, RecorderPlacement placement) {
    List<Endpoint> endpoints =
        IntStream.range(0, recorderCount)
            .<Endpoint>mapToObj(index -> message -> send(getLink(source, index), message))
            .toList();
    source.setPlacementTracker(
        new PlacementTracker(ownIndex, placement, endpoints, scheduler::getNanos),
        () ->
            IntStream.range(0, recorderCount)
                .filter(index -> isConnected(getLink(source, index)))
                .boxed()
                .toList());
    return endpoints;
  }

  /** Acts as the coordinator does for a process that knows no current recorder but itself. */
  void updateObsoletePlacements() {
    RecorderPlacement latest = getLatestPlacement();
    for (SimulatedProcess process : processes) {
      if (process.isRunning()
          && IntStream.range(0, recorderCount)
              .noneMatch(
                  index ->
                      getLink(process, index).destination() != process.id
                          && process
                              .getPlacementTracker()
                              .getPlacement()
                              .getLocation(index)
                              .equals(latest.getLocation(index)))) {
        process.scheduleWithin(1, () -> process.getPlacementTracker().announcePlacement(latest));
      }
    }
  }

  /** Returns a writer's routes. A relay behind a cut link still seems connected. */
  RelayRouter.Relays connectRelays(SimulatedProcess source, List<SimulatedRelay> relays) {
    return new RelayRouter.Relays() {
      @Override
      public boolean isConnected(int route) {
        return getProcess(route).isRunning();
      }

      @Override
      public void sendRequest(Message.RelayRequest request) {
        send(new Link(source.id, getProcess(request.route()).id), request);
      }

      private SimulatedProcess getProcess(int route) {
        return relays.get((source.id + route) % relays.size()).process;
      }
    };
  }

  void cutBothWays(int firstId, int secondId) {
    cutLink(firstId, secondId);
    cutLink(secondId, firstId);
  }

  void cutLink(int sourceId, int destinationId) {
    cutLinks.add(new Link(sourceId, destinationId));
  }

  private static Link getLink(SimulatedProcess source, int recorder) {
    RecorderPlacement placement = source.getPlacementTracker().getPlacement();
    return new Link(source.id, Integer.parseInt(placement.getLocation(recorder).address()));
  }

  private boolean isConnected(Link link) {
    return processes.get(link.destination()).isListening() && !cutLinks.contains(link);
  }

  void cutRandomLinks() {
    addRandomLinksTemporarily(cutLinks);
  }

  void slowRandomLinks() {
    addRandomLinksTemporarily(slowLinks);
  }

  /** Cuts every link except those among {@code processIds}. */
  void connectOnly(Set<Integer> processIds) {
    cutLinks.clear();
    for (int source = 0; source < processes.size(); source++) {
      for (int destination = 0; destination < processes.size(); destination++) {
        if (!processIds.contains(source) || !processIds.contains(destination)) {
          cutLinks.add(new Link(source, destination));
        }
      }
    }
  }

  void heal() {
    cutLinks.clear();
    slowLinks.clear();
    faultProbability = 0;
  }

  /** Draws each direction of each link of one process separately. */
  private void addRandomLinksTemporarily(Set<Link> target) {
    int center = drawProcess().id;
    double probability = scheduler.drawElement(List.of(0.4, 0.7, 1.0));
    List<Link> links =
        processes.stream()
            .flatMap(other -> Stream.of(new Link(center, other.id), new Link(other.id, center)))
            .filter(_ -> scheduler.drawChance(probability))
            .toList();
    target.addAll(links);
    scheduler.scheduleWithin(LONG_DELAY_MILLIS, () -> links.forEach(target::remove));
  }

  private void send(Link link, Message message) {
    if (cutLinks.contains(link) || scheduler.drawChance(faultProbability)) {
      return;
    }
    ByteBuf frame = Unpooled.buffer();
    MessageCodec.encode(message, frame);
    Message received = MessageCodec.decode(frame, recorderCount);
    Endpoint sender =
        new LinkEndpoint(
            this, new Link(/* source= */ link.destination(), /* destination= */ link.source()));
    do {
      boolean isSlow = slowLinks.contains(link) || scheduler.drawChance(faultProbability);
      scheduler.scheduleWithin(
          isSlow ? LONG_DELAY_MILLIS : delayMillis,
          () -> processes.get(link.destination()).deliver(received, sender));
    } while (scheduler.drawChance(faultProbability));
  }

  private record LinkEndpoint(SimulatedNetwork network, Link link) implements Endpoint {
    @Override
    public void send(Message message) {
      network.send(link, message);
    }
  }
}
