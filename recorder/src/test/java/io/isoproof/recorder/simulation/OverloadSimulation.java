package io.isoproof.recorder.simulation;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.storage.LogFormat;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.RoundTrip;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.recorder.TestBatches;
import io.isoproof.recorder.protocol.Endpoint;
import io.isoproof.recorder.protocol.Environment;
import io.isoproof.recorder.protocol.Message;
import io.isoproof.recorder.writer.BufferLimits;
import io.isoproof.recorder.writer.QuorumWriter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Real writers and five {@link OneCoreRecorder}s on a network that loses nothing. */
final class OverloadSimulation {
  private static final int RECORDER_COUNT = 5;
  private static final long NETWORK_DELAY_MICROS = 600;

  /** The workers' lookahead, summed over all writers. */
  private static final int MAX_UNACKNOWLEDGED_BATCH_COUNT = 400;

  private static final Batch TYPICAL_BATCH = TestBatches.createBatch(1, 1000);

  /**
   * The measurements of one period.
   *
   * @param batchCounts the batches recorded in each second
   * @param copiesPerBatch the batches that the busiest recorder received, for each recorded one
   * @param longestStallMillis the longest time for which a writer awaited any acknowledgement
   * @param longestSilenceMillis the longest time for which a writer lacked replies of a majority
   * @param maxLogCount the most uncompacted logs that a recorder had
   */
  record Measurement(
      List<Long> batchCounts,
      double copiesPerBatch,
      long longestStallMillis,
      long longestSilenceMillis,
      long maxLogCount) {
    double computeRate() {
      return batchCounts.stream().mapToLong(Long::longValue).average().orElseThrow();
    }
  }

  private final Scheduler scheduler;
  private final OneCoreRecorder[] recorders = new OneCoreRecorder[RECORDER_COUNT];
  private final List<Writer> writers = new ArrayList<>();
  private long longestStallNanos;
  private long longestSilenceNanos;

  /** Starts {@code writerCount} writers that together offer {@code batchesPerSecond}. */
  OverloadSimulation(long seed, int writerCount, double batchesPerSecond) {
    scheduler = new Scheduler(seed);
    IntStream.range(0, RECORDER_COUNT).forEach(this::startRecorder);
    scheduler.runFor(2000);
    for (int stream = 0; stream < writerCount; stream++) {
      Writer writer = new Writer(stream, MAX_UNACKNOWLEDGED_BATCH_COUNT / writerCount);
      writers.add(writer);
      scheduler.scheduleRepeatedly((long) (1e6 * writerCount / batchesPerSecond), writer::append);
      scheduler.scheduleRepeatedly(20_000, writer::onTick);
    }
  }

  OneCoreRecorder getRecorder(int index) {
    return recorders[index];
  }

  /** Starts recorder {@code index} with an empty disk. */
  void startRecorder(int index) {
    long logBytes =
        OneCoreRecorder.BATCHES_PER_LOG * (LogFormat.HEADER_BYTES + TYPICAL_BATCH.getWeight());
    List<Endpoint> peers =
        IntStream.range(0, RECORDER_COUNT).mapToObj(peer -> connectPeers(index, peer)).toList();
    recorders[index] = new OneCoreRecorder(index, peers, (int) logBytes, scheduler);
  }

  Measurement runFor(int seconds) {
    longestStallNanos = 0;
    longestSilenceNanos = 0;
    long[] receivedCounts =
        Arrays.stream(recorders).mapToLong(OneCoreRecorder::getReceivedBatchCount).toArray();
    long startCount = countRecorded();
    List<Long> batchCounts = new ArrayList<>();
    long maxLogCount = 0;
    while (batchCounts.size() < seconds) {
      long previousCount = countRecorded();
      scheduler.runFor(1000);
      batchCounts.add(countRecorded() - previousCount);
      for (OneCoreRecorder recorder : recorders) {
        maxLogCount = Math.max(maxLogCount, recorder.countLogs());
      }
    }
    long receivedCount =
        IntStream.range(0, RECORDER_COUNT)
            .mapToLong(index -> recorders[index].getReceivedBatchCount() - receivedCounts[index])
            .max()
            .orElseThrow();
    return new Measurement(
        batchCounts,
        (double) receivedCount / (countRecorded() - startCount),
        longestStallNanos / 1_000_000,
        longestSilenceNanos / 1_000_000,
        maxLogCount);
  }

  private long countRecorded() {
    return writers.stream().mapToLong(writer -> writer.acknowledgedCount).sum();
  }

  private Endpoint connectPeers(int source, int destination) {
    return message -> {
      recorders[source].chargeTransfer(message);
      Endpoint replyEndpoint = connectPeers(/* source= */ destination, /* destination= */ source);
      sendToRecorder(destination, message, replyEndpoint);
    };
  }

  private void sendToRecorder(int index, Message message, Endpoint sender) {
    scheduler.scheduleAfter(NETWORK_DELAY_MICROS, () -> recorders[index].receive(message, sender));
  }

  /** Offers batches on a timer, and skips those that would exceed its lookahead. */
  private final class Writer implements StreamWriter.Listener {
    private final int stream;
    private final int maxUnacknowledgedCount;
    private final QuorumWriter writer;
    private final long[] replyNanos = new long[RECORDER_COUNT];
    private long appendedCount;
    private long acknowledgedCount;
    private long progressNanos;

    Writer(int stream, int maxUnacknowledgedCount) {
      this.stream = stream;
      this.maxUnacknowledgedCount = maxUnacknowledgedCount;
      Arrays.fill(replyNanos, scheduler.getNanos());
      // The default limits hold 20 and 320 batches of 50 kB.
      int batchBytes = TYPICAL_BATCH.payload().length + 48;
      writer =
          new QuorumWriter(
              stream,
              IntStream.range(0, RECORDER_COUNT).mapToObj(this::connectRecorder).toList(),
              new BufferLimits(20 * batchBytes, 320 * batchBytes),
              new Environment(scheduler::getNanos, scheduler::getNanos, scheduler.random.split()),
              this);
    }

    void append() {
      if (appendedCount == acknowledgedCount) {
        progressNanos = scheduler.getNanos();
      }
      if (appendedCount - acknowledgedCount < maxUnacknowledgedCount) {
        writer.append(
            TestBatches.createBatch(stream, appendedCount++).payload(), InvocationCounts.of(1));
        writer.flush();
      }
    }

    void onTick() {
      if (appendedCount > acknowledgedCount) {
        longestStallNanos = Math.max(longestStallNanos, scheduler.getNanos() - progressNanos);
      }
      long majorityReplyNanos = Arrays.stream(replyNanos).sorted().toArray()[RECORDER_COUNT / 2];
      longestSilenceNanos =
          Math.max(longestSilenceNanos, scheduler.getNanos() - majorityReplyNanos);
      writer.onTick();
      writer.flush();
    }

    @Override
    public void onAcknowledged(long batchCount, InvocationCounts counts) {
      acknowledgedCount = batchCount;
      progressNanos = scheduler.getNanos();
    }

    @Override
    public void onRoundTrip(RoundTrip trip) {
      replyNanos[trip.recorderIndex()] = scheduler.getNanos();
    }

    @Override
    public void onFailed(RecordingException exception) {
      throw new AssertionError(exception);
    }

    private Endpoint connectRecorder(int index) {
      return message -> sendToRecorder(index, message, reply -> receiveReply(index, reply));
    }

    private void receiveReply(int index, Message reply) {
      recorders[index].chargeTransfer(reply);
      scheduler.scheduleAfter(
          NETWORK_DELAY_MICROS,
          () -> {
            writer.onMessage(reply, connectRecorder(index));
            writer.flush();
          });
    }
  }
}
