package io.isoproof.recorder.replica;

import io.isoproof.history.segment.Segments;
import io.isoproof.history.segment.StreamRange;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.Message.Fetch;
import io.isoproof.recorder.protocol.Message.FetchReply;
import io.isoproof.recorder.protocol.Message.Summary;
import io.isoproof.recorder.protocol.StreamCounts;
import io.isoproof.recorder.protocol.StreamIds;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Copies from peers the batches that this recorder lacks, whether it restarted, was slow or cannot
 * be reached by a writer. One request is outstanding at a time, and the source's compaction backlog
 * spaces them, so that the source has CPU time left for its writers. The next segment is
 * transferred while the previous one is stored. The source changes only when necessary, because
 * consecutive segments of one peer can be stored without decoding. Owned by the replica's thread.
 */
final class CatchUp {
  private static final long MIN_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_TIMEOUT_NANOS = Duration.ofSeconds(8).toNanos();

  /** Limits the wait for a source that still sends summaries, but whose replies have been slow. */
  private static final long MAX_TRANSFER_TIMEOUT_NANOS = Duration.ofSeconds(60).toNanos();

  /** How long a source may reply that it has no segment, before another peer is asked. */
  private static final long COMPACTION_TIMEOUT_NANOS = Duration.ofSeconds(4).toNanos();

  private static final int MAX_ABANDONED_REQUEST_COUNT = 64;
  private static final long MAX_SILENCE_NANOS = 4 * Replica.SUMMARY_INTERVAL_NANOS;

  /** Covers the probe interval of 1,000 writers. */
  private static final long WRITER_TIMEOUT_NANOS = Duration.ofMillis(1200).toNanos();

  /** A peer's last two summaries. Batches newer than {@code previous} are probably in transit. */
  private record PeerLengths(
      StreamCounts previous,
      StreamCounts latest,
      long previousTotal,
      int fetchIntervalMillis,
      long receiveNanos) {}

  private final List<? extends Endpoint> recorders;
  private final Storage storage;
  private final Environment environment;
  private final Map<Integer, PeerLengths> peers = new TreeMap<>();
  private final Int2LongMap deliveryNanosByStream = new Int2LongOpenHashMap();

  /** When each request that has timed out was sent, oldest first. Its reply may still arrive. */
  private final SequencedMap<Long, Long> abandonedRequestNanosById = new LinkedHashMap<>();

  /** Whether a restart or the seal depends on the catch-up, which may then use reserved space. */
  private boolean urgent;

  private boolean fetching;
  private boolean segmentsOnly;
  private boolean installing;

  /** Whether a request awaits the end of its source's request interval. */
  private boolean throttled;

  /** Handles a reply that arrived while the previous one was being installed. */
  private @Nullable Runnable deferredReply;

  private int source;
  private long requestId;
  private long requestNanos;
  private long timeoutNanos = MIN_TIMEOUT_NANOS;

  /** The longest time that a recent reply took. It decays with each reply. */
  private long transferNanos;

  /** When the source last changed, or sent batches. */
  private long progressNanos;

  CatchUp(int index, List<? extends Endpoint> recorders, Storage storage, Environment environment) {
    this.source = index;
    this.recorders = recorders;
    this.storage = storage;
    this.environment = environment;
    requestNanos = environment.readTimerNanos() - MAX_TIMEOUT_NANOS;
    progressNanos = environment.readTimerNanos();
  }

  /**
   * Notes what a peer holds.
   *
   * @param urgent whether to fetch without first giving writers one summary interval to deliver,
   *     and even into reserved space
   */
  void onSummary(Summary summary, boolean urgent) {
    this.urgent = urgent;
    if (urgent) {
      deliveryNanosByStream.clear();
    }
    PeerLengths known = peers.get(summary.recorder());
    StreamCounts previous = urgent || known == null ? summary.lengths() : known.latest();
    peers.put(
        summary.recorder(),
        new PeerLengths(
            previous,
            summary.lengths(),
            known == null ? 0 : known.latest().getTotal(),
            summary.fetchIntervalMillis(),
            environment.readTimerNanos()));
    requestMissingBatches();
  }

  /**
   * Notes whether the writer of {@code stream} can send what this recorder lacks. Fetching that as
   * well would double the load of a recorder that is merely slow.
   */
  void onWriterMessage(int stream, long firstRetainedSequence) {
    if (firstRetainedSequence <= storage.getLength(stream)) {
      deliveryNanosByStream.put(stream, environment.readTimerNanos());
    } else {
      deliveryNanosByStream.remove(stream);
    }
  }

  void onReply(FetchReply reply, Runnable onInstalled) {
    if (!fetching || reply.requestId() != requestId) {
      onLateReply(reply, onInstalled);
      return;
    }
    if (installing) {
      deferredReply = () -> onReply(reply, onInstalled);
      return;
    }
    timeoutNanos = MIN_TIMEOUT_NANOS;
    if (isEmpty(reply)) {
      if (segmentsOnly && environment.readTimerNanos() - progressNanos < COMPACTION_TIMEOUT_NANOS) {
        // The source has yet to compact the next log, so the next tick asks again.
        fetching = false;
        throttled = true;
      } else {
        abandonSource();
      }
      return;
    }
    fetching = false;
    recordTransfer(requestNanos);
    if (reply.segment().length > 0) {
      requestBatchesAfter(predictLengths(reply.segment()));
    }
    installReply(reply, onInstalled);
  }

  /** The batches of a request that has timed out are as valid as any, and have used the link. */
  private void onLateReply(FetchReply reply, Runnable onInstalled) {
    Long sendNanos = abandonedRequestNanosById.remove(reply.requestId());
    if (sendNanos != null && !isEmpty(reply)) {
      recordTransfer(sendNanos);
      if (!installing) {
        installReply(reply, onInstalled);
      }
    }
  }

  private static boolean isEmpty(FetchReply reply) {
    return reply.batches().isEmpty() && reply.segment().length == 0;
  }

  private void recordTransfer(long sendNanos) {
    progressNanos = environment.readTimerNanos();
    transferNanos = Math.max(transferNanos - transferNanos / 4, progressNanos - sendNanos);
  }

  private void installReply(FetchReply reply, Runnable onInstalled) {
    installing = true;
    storage.install(
        reply,
        () -> {
          installing = false;
          Runnable next = deferredReply == null ? this::requestMissingBatches : deferredReply;
          deferredReply = null;
          next.run();
          onInstalled.run();
        });
  }

  /** Returns each stream's length once {@code segment} is installed. */
  private IntToLongFunction predictLengths(byte[] segment) {
    Int2LongMap endSequences = new Int2LongOpenHashMap();
    for (StreamRange range : Segments.readRanges(segment)) {
      if (range.from() <= storage.getLength(range.stream())) {
        endSequences.put(range.stream(), range.to());
      }
    }
    return stream -> Math.max(storage.getLength(stream), endSequences.get(stream));
  }

  void onTick() {
    if (fetching
        && !installing
        && environment.readTimerNanos() - requestNanos > getTimeoutNanos()) {
      abandonedRequestNanosById.put(requestId, requestNanos);
      if (abandonedRequestNanosById.size() > MAX_ABANDONED_REQUEST_COUNT) {
        abandonedRequestNanosById.pollFirstEntry();
      }
      timeoutNanos = Math.min(2 * timeoutNanos, MAX_TIMEOUT_NANOS);
      abandonSource();
    } else if (throttled) {
      requestMissingBatches();
    }
  }

  /** A second request would only queue behind a reply that is in transit on a slow link. */
  private long getTimeoutNanos() {
    PeerLengths peer = peers.get(source);
    return peer != null && isReachable(peer)
        ? Math.clamp(3 * transferNanos, timeoutNanos, MAX_TRANSFER_TIMEOUT_NANOS)
        : timeoutNanos;
  }

  /**
   * Returns the number of batches by which this recorder trails the peer that is furthest ahead.
   */
  long countMissing() {
    return peers.values().stream()
        .filter(this::isReachable)
        .mapToLong(peer -> storage.countMissing(peer.previous()))
        .max()
        .orElse(0);
  }

  /** Returns whether, for each stream of {@code lengths}, a reachable peer holds that length. */
  boolean canCopyFromPeers(StreamCounts lengths) {
    return lengths.toMap().entrySet().stream()
        .allMatch(
            entry ->
                peers.values().stream()
                    .filter(this::isReachable)
                    .anyMatch(peer -> peer.latest().getCount(entry.getKey()) >= entry.getValue()));
  }

  private void abandonSource() {
    peers.remove(source);
    source = (source + 1) % recorders.size();
    progressNanos = environment.readTimerNanos();
    fetching = false;
    requestMissingBatches();
  }

  private void requestMissingBatches() {
    if (!installing) {
      requestBatchesAfter(storage::getLength);
    }
  }

  private void requestBatchesAfter(IntToLongFunction localLengths) {
    throttled = false;
    PeerLengths peer = fetching ? null : selectSource(localLengths);
    if (peer == null) {
      return;
    }
    throttled =
        environment.readTimerNanos() - requestNanos
            < TimeUnit.MILLISECONDS.toNanos(peer.fetchIntervalMillis());
    if (!throttled) {
      fetching = true;
      requestId = environment.random().nextLong();
      requestNanos = environment.readTimerNanos();
      Fetch fetch = createFetch(findMissing(localLengths, peer.latest()), peer);
      segmentsOnly = fetch.segmentsOnly();
      recorders.get(source).send(fetch);
    }
  }

  /** Moves on to the first peer that has missing batches, if possible to one that does not lag. */
  private @Nullable PeerLengths selectSource(IntToLongFunction localLengths) {
    PeerLengths selected = null;
    int firstCandidate = source;
    for (int i = 0; i < recorders.size() && (selected == null || isLagging(selected)); i++) {
      int candidate = (firstCandidate + i) % recorders.size();
      PeerLengths peer = peers.get(candidate);
      if (peer != null
          && isReachable(peer)
          && (selected == null || !isLagging(peer))
          && findMissing(localLengths, peer.previous()).size() > 0) {
        selected = peer;
        source = candidate;
      }
    }
    return selected;
  }

  /** Returns whether {@code peer} holds fewer batches than another did one summary earlier. */
  private boolean isLagging(PeerLengths peer) {
    long total = peer.latest().getTotal();
    return peers.values().stream().anyMatch(other -> other.previousTotal() > total);
  }

  /**
   * Control streams go first, because a peer serves its open logs only after its closed files. A
   * peer whose compaction lags is not asked for worker logs, which cost both ends far more.
   */
  private Fetch createFetch(StreamCounts firstSequences, PeerLengths peer) {
    Map<Integer, Long> controlSequences = firstSequences.toMap();
    controlSequences.keySet().removeIf(stream -> !StreamIds.isControl(stream));
    return controlSequences.isEmpty()
        ? new Fetch(requestId, peer.fetchIntervalMillis() > 0, firstSequences)
        : new Fetch(requestId, StreamCounts.copyOf(controlSequences));
  }

  private boolean isWriterDelivering(int stream) {
    return deliveryNanosByStream.containsKey(stream)
        && environment.readTimerNanos() - deliveryNanosByStream.get(stream) < WRITER_TIMEOUT_NANOS;
  }

  private boolean isReachable(PeerLengths peer) {
    return environment.readTimerNanos() - peer.receiveNanos() < MAX_SILENCE_NANOS;
  }

  /** Returns the local length of each stream that is shorter than in {@code peerLengths}. */
  private StreamCounts findMissing(IntToLongFunction localLengths, StreamCounts peerLengths) {
    Map<Integer, Long> firstSequences = new TreeMap<>();
    for (int i = 0; i < peerLengths.size(); i++) {
      int stream = peerLengths.getStreamAt(i);
      long length = localLengths.applyAsLong(stream);
      if (length < peerLengths.getCountAt(i)
          && storage.hasSpaceToCatchUp(stream)
          && (urgent || storage.hasSpaceFor(stream))
          && !isWriterDelivering(stream)) {
        firstSequences.put(stream, length);
      }
    }
    return StreamCounts.copyOf(firstSequences);
  }
}
