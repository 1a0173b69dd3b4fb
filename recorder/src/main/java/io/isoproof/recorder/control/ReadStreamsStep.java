package io.isoproof.recorder.control;

import io.isoproof.history.batch.Batch;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.Message.Fetch;
import io.isoproof.recorder.protocol.Message.FetchReply;
import io.isoproof.recorder.protocol.StreamCounts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Reads closed streams up to their final lengths, from any recorders that hold them. */
final class ReadStreamsStep implements Step {
  private static final long RETRY_INTERVAL_NANOS = Duration.ofMillis(300).toNanos();

  private final List<? extends Endpoint> recorders;
  private final Environment environment;
  private final StreamCounts lengths;
  private final Consumer<List<Batch>> onRead;
  private final Map<Integer, Long> nextSequences = new TreeMap<>();
  private final List<Batch> batches = new ArrayList<>();
  private int source = -1;
  private long requestNanos;

  ReadStreamsStep(
      List<? extends Endpoint> recorders,
      Environment environment,
      StreamCounts lengths,
      Consumer<List<Batch>> onRead) {
    this.recorders = recorders;
    this.environment = environment;
    this.lengths = lengths;
    this.onRead = onRead;
    requestNanos = environment.readTimerNanos() - RETRY_INTERVAL_NANOS;
    lengths.toMap().keySet().forEach(stream -> nextSequences.put(stream, 0L));
  }

  @Override
  public void sendRequests() {
    if (environment.readTimerNanos() - requestNanos >= RETRY_INTERVAL_NANOS) {
      source = (source + 1) % recorders.size();
      requestRemainder();
    }
  }

  /** Batches identify themselves, so a reply to any request is useful and no ID is checked. */
  @Override
  public void onReply(Message reply) {
    int previousCount = batches.size();
    if (reply instanceof FetchReply fetched) {
      fetched.batches().forEach(this::addIfNext);
    }
    if (batches.size() > previousCount) {
      requestRemainder();
    }
  }

  private void addIfNext(Batch batch) {
    if (nextSequences.remove(batch.stream(), batch.sequence())) {
      batches.add(batch);
      if (batch.sequence() + 1 < lengths.getCount(batch.stream())) {
        nextSequences.put(batch.stream(), batch.sequence() + 1);
      }
    }
  }

  private void requestRemainder() {
    if (nextSequences.isEmpty()) {
      onRead.accept(batches);
    } else {
      requestNanos = environment.readTimerNanos();
      recorders.get(source).send(new Fetch(0, StreamCounts.copyOf(nextSequences)));
    }
  }
}
