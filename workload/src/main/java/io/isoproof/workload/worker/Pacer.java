package io.isoproof.workload.worker;

import java.util.random.RandomGenerator;

/**
 * Spaces one worker's transactions at random intervals around a mean. A worker that fell behind
 * catches up at twice the target rate at most. Owned by that worker.
 */
final class Pacer {
  private final double meanIntervalNanos;
  private final RandomGenerator random;
  private long scheduledNanos;
  private long previousStartNanos;

  /** Creates a pacer for {@code rate} transactions a second; 0 means no limit. */
  Pacer(double rate, RandomGenerator random, long nowNanos) {
    this.random = random;
    meanIntervalNanos = rate > 0 ? 1e9 / rate : 0;
    scheduledNanos = nowNanos;
    previousStartNanos = nowNanos;
  }

  /** Returns the time at which the next transaction starts: {@code nowNanos} or later. */
  long scheduleNextStart(long nowNanos) {
    long intervalNanos = (long) (meanIntervalNanos * (0.5 + random.nextDouble()));
    scheduledNanos += intervalNanos;
    previousStartNanos =
        Math.max(nowNanos, Math.max(scheduledNanos, previousStartNanos + intervalNanos / 2));
    return previousStartNanos;
  }
}
