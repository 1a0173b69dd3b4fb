package io.isoproof.recorder.relay;

import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.protocol.Message.Acknowledgement;
import io.isoproof.recorder.protocol.Quorums;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * The next frame to one writer. It leaves when it probably completes a majority, and the slower
 * recorders' replies join the following frame. That only sets the timing: the writer counts the
 * majority itself. Owned by the relay's thread.
 */
final class ReplyQueue {
  /** Exceeds the interval between a busy writer's batches. */
  private static final long MAX_DELAY_NANOS = Duration.ofMillis(15).toNanos();

  private static final long EXPIRY_NANOS = Duration.ofSeconds(10).toNanos();

  private final LongSupplier timer;
  private final long[] lengths;
  private final List<Acknowledgement> acknowledgements = new ArrayList<>();
  private Endpoint writer = _ -> {};
  private int route;
  private long requestNanos;
  private long oldestReplyNanos;
  private long majorityLength;
  private boolean ready;

  ReplyQueue(int recorderCount, LongSupplier timer) {
    this.timer = timer;
    lengths = new long[recorderCount];
  }

  void setWriter(Endpoint sender, int senderRoute) {
    writer = sender;
    route = senderRoute;
    requestNanos = timer.getAsLong();
  }

  void addAcknowledgement(Acknowledgement acknowledgement) {
    if (acknowledgements.isEmpty()) {
      oldestReplyNanos = timer.getAsLong();
    }
    acknowledgements.add(acknowledgement);
    lengths[acknowledgement.recorder()] = acknowledgement.length();
    long[] sortedLengths = lengths.clone();
    Arrays.sort(sortedLengths);
    long previousLength = majorityLength;
    majorityLength = sortedLengths[lengths.length - Quorums.getMajoritySize(lengths.length)];
    ready |= majorityLength > previousLength || acknowledgements.size() >= lengths.length;
  }

  void sendIfOverdue() {
    ready |= !acknowledgements.isEmpty() && timer.getAsLong() - oldestReplyNanos >= MAX_DELAY_NANOS;
    sendIfReady();
  }

  void sendIfReady() {
    if (ready) {
      ready = false;
      writer.send(new Message.RelayReply(route, List.copyOf(acknowledgements)));
      acknowledgements.clear();
    }
  }

  boolean isExpired() {
    return timer.getAsLong() - requestNanos > EXPIRY_NANOS;
  }
}
