package io.isoproof.recorder.simulation;

import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.MessageCodec;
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
  private final long delayMillis;
  private double faultProbability;

  /** The first {@code recorderCount} processes that are added must be the recorders. */
  SimulatedNetwork(Scheduler scheduler, int recorderCount) {
    this.scheduler = scheduler;
    this.recorderCount = recorderCount;
    delayMillis = scheduler.drawElement(List.of(2, 10, 40));
    faultProbability = scheduler.drawElement(List.of(0.0, 0.02, 0.15));
  }

  SimulatedProcess addProcess(Consumer<RuntimeException> onStorageFailure) {
    processes.add(new SimulatedProcess(processes.size(), scheduler, onStorageFailure));
    return processes.getLast();
  }

  SimulatedProcess drawProcess() {
    return scheduler.drawElement(processes);
  }

  List<Endpoint> getRecorderEndpoints(SimulatedProcess source) {
    return IntStream.range(0, recorderCount)
        .<Endpoint>mapToObj(index -> new LinkEndpoint(this, new Link(source.id, index)))
        .toList();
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
