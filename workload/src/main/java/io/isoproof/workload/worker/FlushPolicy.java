package io.isoproof.workload.worker;

import io.isoproof.history.batch.ClockSampler;
import java.time.Duration;

/** How often one worker process sends batches. */
final class FlushPolicy {
  /** The time between batches that have only clock samples. */
  static final Duration CLOCK_SAMPLE_INTERVAL = Duration.ofMillis(500);

  /**
   * The sweep's reads of ranges wait for no batch, and the time to the verdict only for the last.
   */
  static final Duration SWEEP_INTERVAL = Duration.ofMillis(25);

  /** Further events wait for an acknowledgement, so overload does not raise the message rate. */
  static final int MAX_UNACKNOWLEDGED_BATCH_COUNT = 4;

  /**
   * Each batch yields a clock sample, so a longer interval would widen real-time intervals. The
   * additional 1 ms keeps timer jitter from making the sampler skip a batch.
   */
  private static final long MAX_INTERVAL_NANOS =
      1_000 * ClockSampler.SAMPLE_INTERVAL_MICROS + 1_000_000;

  /** A deeper lookahead hides a longer wait, and so allows fewer and larger batches. */
  private static final long INTERVAL_NANOS_PER_LOOKAHEAD = 1_000_000;

  /** Keeps a run without relays near 2,200 timer-driven batches a second. */
  private static final long INTERVAL_NANOS_PER_PROCESS = 450_000;

  private static final int LARGE_RUN_WORKER_COUNT = 10_000;
  private static final long MAX_LARGE_RUN_INTERVAL_NANOS = 25_000_000;
  private static final int BATCHES_PER_TRANSACTION = 4;

  private FlushPolicy() {}

  /**
   * Returns the least time between the batches of a large paced run, or zero for another run. Its
   * batches would otherwise need more packets than its transactions. The clock-skew bound widens by
   * half the additional time (journal/packed-machines.md).
   */
  static Duration computePacedInterval(int totalWorkerCount, double totalRate) {
    if (totalWorkerCount < LARGE_RUN_WORKER_COUNT || totalRate <= 0) {
      return Duration.ZERO;
    }
    double transactionIntervalNanos = 1e9 * totalWorkerCount / totalRate;
    return Duration.ofNanos(
        Math.min(
            MAX_LARGE_RUN_INTERVAL_NANOS,
            (long) (transactionIntervalNanos / BATCHES_PER_TRANSACTION)));
  }

  /** Returns the interval that the recorders ask for, as far as clock samples allow it. */
  static long limitRequestedInterval(Duration interval) {
    return Math.min(interval.toNanos(), MAX_INTERVAL_NANOS);
  }

  /** Returns the time between batches that no worker waits for. */
  static Duration computeInterval(int processCount, int minLookahead) {
    return Duration.ofNanos(
        Math.max(
            INTERVAL_NANOS_PER_LOOKAHEAD * Math.max(1, minLookahead),
            Math.min(INTERVAL_NANOS_PER_PROCESS * processCount, MAX_INTERVAL_NANOS)));
  }
}
