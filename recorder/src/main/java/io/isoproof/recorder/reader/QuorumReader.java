package io.isoproof.recorder.reader;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.run.HistoryChunk;
import io.isoproof.history.segment.Segments;
import io.isoproof.history.segment.StreamRange;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.Fence;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.Message.Fetch;
import io.isoproof.recorder.protocol.Message.FetchReply;
import io.isoproof.recorder.protocol.Message.Summary;
import io.isoproof.recorder.protocol.SealedLengths;
import io.isoproof.recorder.protocol.StateMachine;
import io.isoproof.recorder.protocol.StreamCounts;
import io.isoproof.recorder.protocol.StreamIds;
import io.isoproof.recorder.protocol.Votes;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers each batch that a majority of the recorders holds, once and in its stream's order. It
 * stays with one source, whose segments need no decoding at either end, and asks for batches from
 * logs only when they are overdue or required. Its only position is the length of each stream, so
 * any recorder can be the next source. Owned by one thread.
 */
public final class QuorumReader implements StateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuorumReader.class);
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
  private static final long URGENT_POLL_INTERVAL_NANOS = Duration.ofMillis(30).toNanos();

  /** Above the 1.3 s in which 50,000 transactions a second fill a segment. */
  private static final long SEGMENT_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long SOURCE_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** How long a segment waits for a majority to hold all of it, before a part is delivered. */
  private static final long MAJORITY_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  private final List<? extends Endpoint> recorders;
  private final Environment environment;
  private final Sink sink;
  private final Votes votes;
  private final ReadLimits limits = new ReadLimits();
  private final Int2LongOpenHashMap deliveredLengths = new Int2LongOpenHashMap();
  private final Map<Integer, StoredLengths> storedByRecorder = new TreeMap<>();

  /** The recorders whose next summary raises the limits without a majority. */
  private final Set<Integer> recordersAwaitingFinalSummary = new TreeSet<>();

  private boolean recordingEnded;
  private volatile boolean cutOff;
  private StreamCounts requiredLengths = StreamCounts.EMPTY;

  /** The limits at {@code dueSinceNanos}. */
  private StreamCounts dueLengths = StreamCounts.EMPTY;

  private long dueSinceNanos;
  private long pollNanos;
  private int source;
  private @Nullable Fetch pendingFetch;
  private long fetchNanos;

  /** Set by a reply without progress, so that the next fetch follows the next poll. */
  private boolean awaitsPoll;

  private @Nullable HistoryChunk heldChunk;
  private long heldSinceNanos;

  /** Receives the batches. */
  public interface Sink {
    /** Returns false to pause the reader. */
    boolean hasCapacity();

    void addChunk(HistoryChunk chunk);
  }

  private record StoredLengths(StreamCounts lengths, long receiveNanos) {}

  public QuorumReader(List<? extends Endpoint> recorders, Environment environment, Sink sink) {
    this.recorders = recorders;
    this.environment = environment;
    this.sink = sink;
    votes = new Votes(recorders);
    source = environment.random().nextInt(recorders.size());
    pollNanos = environment.readTimerNanos() - POLL_INTERVAL_NANOS;
  }

  /** Returns whether no majority has answered recently. Any thread may call this. */
  public boolean isCutOff() {
    return cutOff;
  }

  /**
   * Reads up to {@code lengths} as soon as a majority holds them. Replaces the previous call. The
   * verdict is then near, so later batches wait for their segment for only one poll interval.
   */
  public void requireLengths(StreamCounts lengths) {
    requiredLengths = lengths;
  }

  /** Reads up to the lengths of a seal that a majority has stored, and no further. */
  public void finishSealedRun(StreamCounts sealedLengths) {
    recordingEnded = true;
    limits.raiseLimits(sealedLengths);
    requiredLengths = sealedLengths;
  }

  /** Reads whatever each recorder holds now, for a run that will have no seal. */
  public void finishUnsealedRun() {
    if (!recordingEnded) {
      recordingEnded = true;
      IntStream.range(0, recorders.size()).forEach(recordersAwaitingFinalSummary::add);
    }
  }

  @Override
  public void onMessage(Message message, Endpoint sender) {
    if (message instanceof Summary summary) {
      onSummary(summary);
    } else if (message instanceof FetchReply reply) {
      onReply(reply);
    }
  }

  @Override
  public void onTick() {
    cutOff =
        storedByRecorder.values().stream()
                .filter(stored -> !hasElapsed(stored.receiveNanos(), SOURCE_TIMEOUT_NANOS))
                .count()
            <= recorders.size() / 2;
    if (pendingFetch != null && hasElapsed(fetchNanos, SOURCE_TIMEOUT_NANOS)) {
      abandonSource();
    }
  }

  @Override
  public void flush() {
    if (heldChunk != null) {
      tryDeliverChunk(heldChunk);
    }
    boolean urgent = heldChunk != null || !isDelivered(requiredLengths);
    if (hasElapsed(pollNanos, urgent ? URGENT_POLL_INTERVAL_NANOS : POLL_INTERVAL_NANOS)) {
      pollRecorders();
    }
    if (pendingFetch == null && heldChunk == null && !awaitsPoll && sink.hasCapacity()) {
      fetchNextChunk();
    }
  }

  private void pollRecorders() {
    pollNanos = environment.readTimerNanos();
    awaitsPoll = false;
    votes.requestVotes(Fence.NONE, SealedLengths.NONE);
    if (isDelivered(dueLengths)) {
      dueLengths = limits.getLimits();
      dueSinceNanos = pollNanos;
    }
  }

  private void onSummary(Summary summary) {
    votes.add(summary);
    storedByRecorder.put(
        summary.recorder(), new StoredLengths(summary.lengths(), environment.readTimerNanos()));
    if (!recordingEnded) {
      limits.addVotes(summary, votes);
    } else if (recordersAwaitingFinalSummary.remove(summary.recorder())) {
      limits.raiseLimits(summary.lengths());
      requiredLengths = limits.getLimits();
    }
  }

  /** Batches identify themselves, so the late reply of an abandoned source is useful too. */
  private void onReply(FetchReply reply) {
    List<StreamRange> ranges = readVerifiedRanges(reply);
    if (pendingFetch != null && pendingFetch.requestId() == reply.requestId()) {
      awaitsPoll = true;
      if (ranges.isEmpty() && !pendingFetch.segmentsOnly()) {
        abandonSource();
      }
      pendingFetch = null;
    }
    if (!ranges.isEmpty() && heldChunk == null) {
      heldChunk = new HistoryChunk(ranges, reply.batches(), reply.segment());
      heldSinceNanos = environment.readTimerNanos();
    }
  }

  /** Returns the batches that {@code reply} holds, or none if it is damaged. */
  private static List<StreamRange> readVerifiedRanges(FetchReply reply) {
    try {
      if (reply.segment().length > 0) {
        Segments.verify(reply.segment());
        return Segments.readRanges(reply.segment());
      }
      Map<Integer, StreamRange> ranges = new TreeMap<>();
      for (Batch batch : reply.batches()) {
        batch.validate();
        ranges.merge(
            batch.stream(),
            new StreamRange(batch.stream(), batch.sequence(), batch.sequence() + 1),
            (known, next) ->
                known.to() == next.from()
                    ? new StreamRange(known.stream(), known.from(), next.to())
                    : known);
      }
      return List.copyOf(ranges.values());
    } catch (HistoryFormatException e) {
      LOGGER.warn("Ignoring a damaged reply of a recorder: {}", e.getMessage());
      return List.of();
    }
  }

  private void tryDeliverChunk(HistoryChunk chunk) {
    if (chunk.segment().length > 0
        && !recordingEnded
        && !hasElapsed(heldSinceNanos, MAJORITY_TIMEOUT_NANOS)
        && chunk.ranges().stream()
            .anyMatch(range -> range.to() > limits.getLimit(range.stream()))) {
      return;
    }
    heldChunk = null;
    List<StreamRange> ranges = new ArrayList<>();
    for (StreamRange range : chunk.ranges()) {
      long from = deliveredLengths.get(range.stream());
      long to = Math.min(range.to(), limits.getLimit(range.stream()));
      if (range.from() <= from && from < to) {
        ranges.add(new StreamRange(range.stream(), from, to));
        deliveredLengths.put(range.stream(), to);
      }
    }
    if (!ranges.isEmpty()) {
      awaitsPoll = false;
      sink.addChunk(new HistoryChunk(ranges, chunk.batches(), chunk.segment()));
    }
  }

  private void fetchNextChunk() {
    List<Integer> overdueStreams = listUndeliveredStreams(requiredLengths);
    if (hasElapsed(
        dueSinceNanos, requiredLengths.size() == 0 ? SEGMENT_TIMEOUT_NANOS : POLL_INTERVAL_NANOS)) {
      overdueStreams.addAll(listUndeliveredStreams(dueLengths));
    }
    for (int offset = 0; offset < recorders.size(); offset++) {
      int candidate = (source + offset) % recorders.size();
      List<Integer> offered =
          overdueStreams.stream().filter(stream -> hasNextBatch(candidate, stream)).toList();
      if (!offered.isEmpty()) {
        source = candidate;
        // Control batches are always read from a log, which must not cut the workers' segments.
        boolean controlOnly = offered.stream().allMatch(StreamIds::isControl);
        sendFetch(stream -> !controlOnly || StreamIds.isControl(stream), false);
        return;
      }
    }
    sendFetch(stream -> !StreamIds.isControl(stream), true);
  }

  private void sendFetch(IntPredicate isSelected, boolean segmentsOnly) {
    Map<Integer, Long> firstSequences = new TreeMap<>();
    for (int stream : listUndeliveredStreams(limits.getLimits())) {
      if (isSelected.test(stream) && hasNextBatch(source, stream)) {
        firstSequences.put(stream, deliveredLengths.get(stream));
      }
    }
    if (!firstSequences.isEmpty()) {
      pendingFetch =
          new Fetch(
              environment.random().nextLong(), segmentsOnly, StreamCounts.copyOf(firstSequences));
      fetchNanos = environment.readTimerNanos();
      recorders.get(source).send(pendingFetch);
    }
  }

  /** Returns whether a stream's next batch may be read, and a responsive recorder has it. */
  private boolean hasNextBatch(int recorder, int stream) {
    StoredLengths stored = storedByRecorder.get(recorder);
    return stored != null
        && !hasElapsed(stored.receiveNanos(), SOURCE_TIMEOUT_NANOS)
        && deliveredLengths.get(stream)
            < Math.min(limits.getLimit(stream), stored.lengths().getCount(stream));
  }

  private void abandonSource() {
    pendingFetch = null;
    source = (source + 1) % recorders.size();
  }

  private boolean isDelivered(StreamCounts lengths) {
    return listUndeliveredStreams(lengths).isEmpty();
  }

  private List<Integer> listUndeliveredStreams(StreamCounts lengths) {
    List<Integer> streams = new ArrayList<>();
    for (int index = 0; index < lengths.size(); index++) {
      if (deliveredLengths.get(lengths.getStreamAt(index)) < lengths.getCountAt(index)) {
        streams.add(lengths.getStreamAt(index));
      }
    }
    return streams;
  }

  private boolean hasElapsed(long startNanos, long durationNanos) {
    return environment.readTimerNanos() - startNanos >= durationNanos;
  }
}
