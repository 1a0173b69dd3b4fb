package io.isoproof.recorder;

import io.isoproof.history.ClockSample;
import io.isoproof.history.batch.InvocationCounts;
import java.time.Duration;
import java.util.List;

/**
 * The only writer of one append-only stream. It sends each batch to every recorder and retries
 * until a majority has it on disk; it never drops one. Thread-safe.
 */
public interface StreamWriter extends AutoCloseable {
  /** Receives events on the writer's network thread. Methods must not block; they may append. */
  interface Listener {
    /**
     * The batches with a sequence number below {@code batchCount} are recorded.
     *
     * @param invocationCounts the highest counts of the run's recorded invocations that a recorder
     *     reported
     */
    void onAcknowledged(long batchCount, InvocationCounts invocationCounts);

    /**
     * A recorder replied. Called for every reply, before the acknowledgement that it completes. An
     * idle writer probes each recorder every 100 ms, or less often among many without relays.
     */
    default void onRoundTrip(RoundTrip roundTrip) {}

    /**
     * A recorder sent the last sample of each clock that its disk held when it started. Called once
     * for each recorder that answers.
     *
     * @param localReceiveNanos the writer's clock after the samples arrived
     */
    default void onStoredSamples(
        int recorderIndex, List<ClockSample> samples, long localReceiveNanos) {}

    /**
     * The recorders ask for at least {@code interval} between batches, because their cost is mostly
     * for each message. Called when the interval changes. It is zero at first.
     */
    default void onBatchInterval(Duration interval) {}

    /** A reply says that the workload has ended. Precedes the acknowledgement that it completes. */
    default void onWorkloadEnded() {}

    /** No further batch will be acknowledged. A missing majority is not a failure. */
    void onFailed(RecordingException exception);
  }

  /**
   * Appends an encoded batch without blocking. The caller must not modify {@code batch} afterwards,
   * and bounds memory by not invoking further operations while batches are unacknowledged.
   *
   * @param invocationCounts the invocations in {@code batch}
   * @return the batch's sequence number: 0, 1, 2 and so on, in call order
   */
  long append(byte[] batch, InvocationCounts invocationCounts);

  /** Waits until every batch appended so far is recorded; returns false on timeout or failure. */
  boolean awaitAcknowledged(Duration timeout) throws InterruptedException;

  WriterStatistics takeStatistics();

  /** Disconnects without waiting for acknowledgements. */
  @Override
  void close();
}
