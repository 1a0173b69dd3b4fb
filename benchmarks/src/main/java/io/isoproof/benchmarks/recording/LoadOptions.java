package io.isoproof.benchmarks.recording;

import io.isoproof.recorder.RelayPlan;

/**
 * The size of a {@link RecordingLoad}.
 *
 * @param rate transactions a second over all streams, or {@link #UNLIMITED_RATE}
 * @param initialCount transactions that are recorded as fast as possible before {@code rate}
 *     applies
 * @param direct whether even a large number of streams uses no relays
 */
public record LoadOptions(int streamCount, long rate, long initialCount, boolean direct) {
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
    this(streamCount, rate, 0, false);
  }

  int getWorkersPerStream() {
    return Math.ceilDiv(WORKER_COUNT, streamCount);
  }

  int getLiveKeysPerStream() {
    return LIVE_KEYS_PER_WORKER * getWorkersPerStream();
  }

  RelayPlan createRelayPlan(int stream) {
    return direct ? RelayPlan.NONE : new RelayPlan(stream, streamCount, 0);
  }

  /** Like worker processes with a lookahead of 6: a batch every 6 to 11 ms. */
  long computeBatchIntervalNanos(long requestedNanos) {
    return Math.clamp(Math.max(450_000L * streamCount, requestedNanos), 6_000_000, 11_000_000);
  }
}
