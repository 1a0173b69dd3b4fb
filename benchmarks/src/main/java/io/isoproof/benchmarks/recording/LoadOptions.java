package io.isoproof.benchmarks.recording;

import java.time.Duration;

/**
 * The size of a {@link RecordingLoad}.
 *
 * @param rate transactions a second over all streams, or {@link #UNLIMITED_RATE}
 * @param initialCount transactions that are recorded as fast as possible before {@code rate}
 *     applies
 */
public record LoadOptions(int streamCount, long rate, long initialCount) {
  public static final long UNLIMITED_RATE = 0;
  private static final int WORKER_COUNT = 400;
  private static final int LIVE_KEYS_PER_WORKER = 25;

  public LoadOptions {
    if (streamCount < 1 || rate < 0) {
      throw new IllegalArgumentException(
          "expected streamCount >= 1 and rate >= 0, got " + streamCount + " and " + rate);
    }
  }

  public LoadOptions(int streamCount, long rate) {
    this(streamCount, rate, 0);
  }

  int getWorkersPerStream() {
    return Math.ceilDiv(WORKER_COUNT, streamCount);
  }

  int getLiveKeysPerStream() {
    return LIVE_KEYS_PER_WORKER * getWorkersPerStream();
  }

  /** Like worker processes: a batch every 6 ms, and at most 4,000 a second over all streams. */
  Duration getBatchInterval() {
    return Duration.ofNanos(Math.max(6_000_000, 250_000L * streamCount));
  }
}
