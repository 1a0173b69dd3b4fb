package io.isoproof.recorder.writer;

import io.isoproof.history.batch.InvocationCounts;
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
import org.jspecify.annotations.Nullable;

/**
 * Carries the messages of a {@link QuorumWriter} over its first route that works: three relays in
 * order of preference, and then the direct connections. Owned by one thread.
 *
 * <p>A timeout sends only probes, and batches move to a route that answers them. Resending at each
 * timeout would multiply the load of recorders that are merely slow (journal/relays.md).
 */
public final class RelayRouter implements StateMachine {
  public static final int RELAY_ROUTE_COUNT = 3;
  private static final int DIRECT_ROUTE = RELAY_ROUTE_COUNT;

  private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(120).toNanos();
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  /** What each writer can send in one direct interval, if all share 16 MB a second. */
  private static final int BYTES_PER_DIRECT_INTERVAL = 16_000;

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

  /** The deadline of the first message that each recorder was sent since its last reply. */
  private final Map<Integer, Long> deadlineNanosByRecorder = new HashMap<>();

  private final Map<Integer, BitSet> probeRepliesByRoute = new HashMap<>();
  private int route;
  private @Nullable Append probe;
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
    probeNanos = timer.getAsLong() - directIntervalNanos;
    directSendNanos = probeNanos;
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
      onAcknowledgement(DIRECT_ROUTE, acknowledgement, sender);
    } else if (message instanceof Message.RelayReply reply) {
      reply.acknowledgements().forEach(each -> onAcknowledgement(reply.route(), each, sender));
    }
  }

  @Override
  public void onTick() {
    if (!isUsable(route)) {
      selectRoute(0);
    }
    if (probe != null && timer.getAsLong() - probeNanos >= PROBE_INTERVAL_NANOS) {
      probeOtherRoutes(probe);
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
    return route != DIRECT_ROUTE || isDirectSendDue();
  }

  private boolean isDirectSendDue() {
    return timer.getAsLong() - directSendNanos >= directIntervalNanos;
  }

  private boolean isUsable(int candidate) {
    return candidate == DIRECT_ROUTE || relays.isConnected(candidate);
  }

  private void onAcknowledgement(int source, Acknowledgement acknowledgement, Endpoint sender) {
    writer.onMessage(acknowledgement, sender);
    if (source == route) {
      deadlineNanosByRecorder.remove(acknowledgement.recorder());
      return;
    }
    BitSet answered = probeRepliesByRoute.computeIfAbsent(source, _ -> new BitSet());
    answered.set(acknowledgement.recorder());
    boolean isPreferred = source < route && timer.getAsLong() - probeNanos < MIN_TIMEOUT_NANOS;
    if (answered.cardinality() >= Quorums.getMajoritySize(recorders.size())
        && (isPreferred || isOverdueSince(probeNanos))) {
      selectRoute(source);
    }
  }

  /** Returns whether the route still lacks a majority of replies that were due at {@code nanos}. */
  private boolean isOverdueSince(long nanos) {
    long overdueCount =
        deadlineNanosByRecorder.values().stream()
            .filter(deadlineNanos -> nanos - deadlineNanos >= 0)
            .count();
    return recorders.size() - overdueCount < Quorums.getMajoritySize(recorders.size());
  }

  private void selectRoute(int firstCandidate) {
    route = firstCandidate;
    while (!isUsable(route)) {
      route++;
    }
    deadlineNanosByRecorder.clear();
    probeRepliesByRoute.clear();
    writer.resendUnrecorded();
  }

  private void sendAppend(int recorder, Append append) {
    long timeoutNanos =
        MIN_TIMEOUT_NANOS
            + directIntervalNanos / BYTES_PER_DIRECT_INTERVAL * writer.countUnrecordedBytes();
    deadlineNanosByRecorder.putIfAbsent(recorder, timer.getAsLong() + timeoutNanos);
    if (route == DIRECT_ROUTE) {
      directSendNanos = timer.getAsLong();
      recorders.get(recorder).send(append);
    } else {
      getOrAddRequest(append).targets().add(new RelayRequest.Target(recorder, append.attempt()));
    }
    // At sequence number 0, no recorder reports a gap.
    probe =
        new Append(
            append.vector(),
            append.stream(),
            0,
            List.of(),
            append.firstRetainedSequence(),
            0,
            InvocationCounts.ZERO,
            append.sendStamp());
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

  /** Probes the preferred relays; after a timeout all relays; and then the recorders too. */
  private void probeOtherRoutes(Append append) {
    long nowNanos = timer.getAsLong();
    int endRoute = isOverdueSince(nowNanos) ? RELAY_ROUTE_COUNT : route;
    if (endRoute == 0) {
      return;
    }
    if (route != DIRECT_ROUTE && isOverdueSince(probeNanos) && isDirectSendDue()) {
      directSendNanos = nowNanos;
      recorders.forEach(recorder -> recorder.send(append));
    }
    probeNanos = nowNanos;
    probeRepliesByRoute.clear();
    List<RelayRequest.Target> targets =
        IntStream.range(0, recorders.size())
            .mapToObj(recorder -> new RelayRequest.Target(recorder, 0))
            .toList();
    IntStream.range(0, endRoute)
        .filter(other -> other != route)
        .forEach(other -> relays.sendRequest(new RelayRequest(other, append, targets)));
  }
}
