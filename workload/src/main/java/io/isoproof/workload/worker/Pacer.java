package io.isoproof.workload.worker;

import java.util.random.RandomGenerator;

/**
 * Spaces one worker's transactions at random intervals around a mean. A worker that fell behind
 * catches up at twice the target rate at most. Owned by that worker.
 */
final class Pacer {
  private static final long BASE_TICK_NANOS = 1_000_000;
  private static final long MAX_TICK_NANOS = 8 * BASE_TICK_NANOS;
  private static final int MIN_TICKS_PER_INTERVAL = 8;

  /** Transactions outlast a tick, so a fault still finds some in flight at any time. */
  private static final int MIN_TICKS_PER_TRANSACTION = 2;

  private final LatencyEstimator latency = new LatencyEstimator();
  private final double meanIntervalNanos;
  private final RandomGenerator random;
  private long scheduledNanos;
  private long previousStartNanos;

  /**
   * Creates a pacer for {@code rate} transactions a second; 0 means no limit.
   *
   * @param originNanos the start of the schedule, which may be in the past
   */
  Pacer(double rate, RandomGenerator random, long originNanos) {
    this.random = random;
    meanIntervalNanos = rate > 0 ? 1e9 / rate : 0;
    // Intervals start at half the mean, which would otherwise pass without any transaction.
    scheduledNanos = originNanos - (long) (meanIntervalNanos / 2);
    previousStartNanos = scheduledNanos;
  }

  /** Returns the mean interval of a worker that is behind its schedule, or 0 without a limit. */
  long getCatchUpIntervalNanos() {
    return (long) (meanIntervalNanos / 2);
  }

  /** Reports how long a transaction took. Longer ones allow longer ticks. */
  void addLatency(long nanos) {
    latency.addSample(nanos);
  }

  /** Returns the time at which the next transaction starts: {@code nowNanos} or later. */
  long scheduleNextStart(long nowNanos) {
    long intervalNanos = (long) (meanIntervalNanos * (0.5 + random.nextDouble()));
    scheduledNanos += intervalNanos;
    previousStartNanos =
        Math.max(nowNanos, Math.max(scheduledNanos, previousStartNanos + intervalNanos / 2));
    // Workers that wait for the same tick share one wake-up of the timer and of a carrier thread.
    long tickNanos = chooseTickNanos();
    return previousStartNanos == nowNanos
        ? nowNanos
        : Math.ceilDiv(previousStartNanos, tickNanos) * tickNanos;
  }

  /** Longer ticks are powers of two times the base, so workers with different ones share some. */
  private long chooseTickNanos() {
    long limitNanos =
        Math.min(
            (long) meanIntervalNanos / MIN_TICKS_PER_INTERVAL,
            Math.clamp(
                latency.getMeanNanos() / MIN_TICKS_PER_TRANSACTION,
                BASE_TICK_NANOS,
                MAX_TICK_NANOS));
    return limitNanos < BASE_TICK_NANOS
        ? Math.max(1, limitNanos)
        : Long.highestOneBit(limitNanos / BASE_TICK_NANOS) * BASE_TICK_NANOS;
  }
}
