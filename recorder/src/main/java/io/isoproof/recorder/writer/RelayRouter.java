package io.isoproof.recorder.writer;

import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.Message.Acknowledgement;
import io.isoproof.recorder.protocol.Message.Append;
import io.isoproof.recorder.protocol.Message.RelayRequest;
import io.isoproof.recorder.protocol.Quorums;
import io.isoproof.recorder.protocol.StateMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * Carries the messages of a {@link QuorumWriter} over its first route that works: three relays in
 * order of preference, and then the direct connections. Owned by one thread.
 */
public final class RelayRouter implements StateMachine {
  public static final int RELAY_ROUTE_COUNT = 3;
  private static final int DIRECT_ROUTE = RELAY_ROUTE_COUNT;

  /** Three silent relays in a row cost less than 500 ms, including the tick interval. */
  private static final long RELAY_TIMEOUT_NANOS = Duration.ofMillis(120).toNanos();

  private static final long DIRECT_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** The connections to a writer's relays, by route. A route's relay may change at any time. */
  public interface Relays {
    boolean isConnected(int route);

    /** Sends as {@link Endpoint#send} does, to the relay of {@code request}'s route. */
    void sendRequest(RelayRequest request);
  }

  private final List<? extends Endpoint> recorders;
  private final Relays relays;
  private final long directIntervalNanos;
  private final LongSupplier timer;
  private final QuorumWriter writer;
  private final List<RelayRequest> requests = new ArrayList<>();

  /** The time of the first message that each recorder was sent since its last reply. */
  private final Map<Integer, Long> unansweredNanosByRecorder = new HashMap<>();

  private final Map<Integer, BitSet> probeRepliesByRoute = new HashMap<>();
  private int route;
  private long probeNanos;
  private long directSendNanos;

  /**
   * Creates a router and its writer.
   *
   * @param directInterval the least time between direct messages to one recorder
   * @param timer monotonic nanoseconds
   */
  public RelayRouter(
      List<? extends Endpoint> recorders,
      Relays relays,
      Duration directInterval,
      LongSupplier timer,
      Function<List<? extends Endpoint>, QuorumWriter> writerFactory) {
    this.recorders = recorders;
    this.relays = relays;
    this.timer = timer;
    directIntervalNanos = directInterval.toNanos();
    probeNanos = timer.getAsLong();
    directSendNanos = probeNanos - directIntervalNanos;
    writer =
        writerFactory.apply(
            IntStream.range(0, recorders.size())
                .<Endpoint>mapToObj(recorder -> message -> sendAppend(recorder, (Append) message))
                .toList());
    writer.disableProbeBackOff();
  }

  public QuorumWriter getWriter() {
    return writer;
  }

  @Override
  public void onMessage(Message message, Endpoint sender) {
    if (message instanceof Acknowledgement acknowledgement) {
      unansweredNanosByRecorder.remove(acknowledgement.recorder());
      writer.onMessage(acknowledgement, sender);
    } else if (message instanceof Message.RelayReply reply) {
      reply.acknowledgements().forEach(acknowledgement -> onMessage(acknowledgement, sender));
      if (reply.route() < route && timer.getAsLong() - probeNanos < RELAY_TIMEOUT_NANOS) {
        BitSet answered = probeRepliesByRoute.computeIfAbsent(reply.route(), _ -> new BitSet());
        reply.acknowledgements().forEach(each -> answered.set(each.recorder()));
        if (answered.cardinality() >= Quorums.getMajoritySize(recorders.size())) {
          selectRoute(reply.route());
        }
      }
    }
  }

  @Override
  public void onTick() {
    if (!isUsable(route) || isMajorityOverdue()) {
      selectRoute(route == DIRECT_ROUTE ? 0 : route + 1);
    }
    if (canSend()) {
      writer.onTick();
      writer.flush();
    }
  }

  @Override
  public void flush() {
    if (canSend()) {
      writer.flush();
    }
    requests.forEach(relays::sendRequest);
    requests.clear();
  }

  private boolean canSend() {
    return route != DIRECT_ROUTE || timer.getAsLong() - directSendNanos >= directIntervalNanos;
  }

  private boolean isUsable(int candidate) {
    return candidate == DIRECT_ROUTE || relays.isConnected(candidate);
  }

  private boolean isMajorityOverdue() {
    long timeoutNanos = route == DIRECT_ROUTE ? DIRECT_TIMEOUT_NANOS : RELAY_TIMEOUT_NANOS;
    long overdueCount =
        unansweredNanosByRecorder.values().stream()
            .filter(sendNanos -> timer.getAsLong() - sendNanos >= timeoutNanos)
            .count();
    return recorders.size() - overdueCount < Quorums.getMajoritySize(recorders.size());
  }

  private void selectRoute(int firstCandidate) {
    int previousRoute = route;
    route = firstCandidate;
    while (!isUsable(route)) {
      route++;
    }
    unansweredNanosByRecorder.clear();
    if (route != previousRoute) {
      writer.resendUnrecorded();
    }
  }

  private void sendAppend(int recorder, Append append) {
    unansweredNanosByRecorder.putIfAbsent(recorder, timer.getAsLong());
    if (route == DIRECT_ROUTE) {
      directSendNanos = timer.getAsLong();
      recorders.get(recorder).send(append);
    } else {
      getOrAddRequest(append).targets().add(new RelayRequest.Target(recorder, append.attempt()));
    }
    if (timer.getAsLong() - probeNanos >= PROBE_INTERVAL_NANOS) {
      probePreferredRoutes(append);
    }
  }

  /** Appends of the same batches share the earliest send stamp, which precedes them all. */
  private RelayRequest getOrAddRequest(Append append) {
    for (RelayRequest request : requests) {
      if (request.route() == route
          && request.append().firstSequence() == append.firstSequence()
          && request.append().batches().size() == append.batches().size()) {
        return request;
      }
    }
    requests.add(new RelayRequest(route, append, new ArrayList<>()));
    return requests.getLast();
  }

  /** The probe starts at sequence number 0, so that no recorder reports a gap. */
  private void probePreferredRoutes(Append latest) {
    probeNanos = timer.getAsLong();
    probeRepliesByRoute.clear();
    Append probe =
        new Append(latest.vector(), latest.stream(), 0, List.of(), 0, 0, latest.sendStamp());
    List<RelayRequest.Target> targets =
        IntStream.range(0, recorders.size())
            .mapToObj(recorder -> new RelayRequest.Target(recorder, 0))
            .toList();
    for (int preferred = 0; preferred < route; preferred++) {
      relays.sendRequest(new RelayRequest(preferred, probe, targets));
    }
  }
}
