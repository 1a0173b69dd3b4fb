package io.isoproof.workload.worker;

import java.time.Duration;

/**
 * How often one worker process sends batches. Recorders are limited by the run's message rate, not
 * by its bytes, so each process sends less often in a run with more processes.
 *
 * @param interval the time between batches that no worker waits for
 * @param maxUnacknowledgedBatchCount further events wait for an acknowledgement
 */
record FlushPolicy(Duration interval, int maxUnacknowledgedBatchCount) {
  private static final Duration MAX_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MIN_CLOCK_SAMPLE_INTERVAL = Duration.ofMillis(500);

  /** A deeper lookahead hides a longer wait, and so allows fewer and larger batches. */
  private static final long INTERVAL_NANOS_PER_LOOKAHEAD = 1_000_000;

  /** Keeps the run near 2,200 timer-driven batches a second. */
  private static final long INTERVAL_NANOS_PER_PROCESS = 450_000;

  /** Keeps a large run near 1,000 a second (journal/fleet-scale.md). */
  private static final long LARGE_RUN_INTERVAL_NANOS_PER_PROCESS = 1_000_000;

  private static final int LARGE_RUN_PROCESS_COUNT = 50;

  /**
   * Slow recorders make workers wait, and each waiting worker requests a batch. Without a run-wide
   * bound, overload would thus raise the message rate.
   */
  private static final int RUN_WIDE_UNACKNOWLEDGED_BATCH_COUNT = 64;

  private static final int MAX_UNACKNOWLEDGED_BATCH_COUNT = 4;
  private static final int INTERVALS_PER_CLOCK_FLUSH = 8;

  static FlushPolicy forRun(int processCount, int lookahead) {
    long nanosPerProcess =
        processCount < LARGE_RUN_PROCESS_COUNT
            ? INTERVAL_NANOS_PER_PROCESS
            : LARGE_RUN_INTERVAL_NANOS_PER_PROCESS;
    long intervalNanos =
        Math.clamp(
            nanosPerProcess * processCount,
            INTERVAL_NANOS_PER_LOOKAHEAD * Math.max(1, lookahead),
            MAX_INTERVAL.toNanos());
    return new FlushPolicy(
        Duration.ofNanos(intervalNanos),
        Math.clamp(
            RUN_WIDE_UNACKNOWLEDGED_BATCH_COUNT / processCount, 1, MAX_UNACKNOWLEDGED_BATCH_COUNT));
  }

  /** Returns the time between batches that have only clock samples. */
  Duration getClockSampleInterval() {
    return MIN_CLOCK_SAMPLE_INTERVAL.plus(interval.multipliedBy(INTERVALS_PER_CLOCK_FLUSH));
  }
}
