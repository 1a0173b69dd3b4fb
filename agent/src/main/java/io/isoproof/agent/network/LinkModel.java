package io.isoproof.agent.network;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;

/**
 * Decides when the packets of one directed link arrive. It keeps them in order. Times are
 * nonnegative nanoseconds since any origin. Owned by the thread of a {@link PacketQueue}.
 */
interface LinkModel {
  /** Returns when to release a packet that is queued at {@code nowNanos}, or empty to drop it. */
  OptionalLong schedulePacket(long nowNanos, int byteCount);

  /** Adds a latency that is drawn uniformly from {@code latency} plus or minus {@code jitter}. */
  final class Delay implements LinkModel {
    /** A draw for each packet would raise the mean, because no packet overtakes another. */
    private static final long DRAW_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

    private final long minNanos;
    private final long maxNanos;
    private final RandomGenerator random;
    private long latencyNanos;
    private long nextDrawNanos;
    private long lastReleaseNanos;

    Delay(Duration latency, Duration jitter, RandomGenerator random) {
      minNanos = latency.minus(jitter).toNanos();
      maxNanos = latency.plus(jitter).toNanos();
      this.random = random;
    }

    @Override
    public OptionalLong schedulePacket(long nowNanos, int byteCount) {
      if (nowNanos >= nextDrawNanos) {
        latencyNanos = random.nextLong(minNanos, maxNanos + 1);
        nextDrawNanos = nowNanos + DRAW_INTERVAL_NANOS;
      }
      lastReleaseNanos = Math.max(lastReleaseNanos, nowNanos + latencyNanos);
      return OptionalLong.of(lastReleaseNanos);
    }
  }

  /** Transmits one packet at a time, and drops those that would wait too long for their turn. */
  final class BandwidthLimit implements LinkModel {
    private static final long MAX_BACKLOG_NANOS = Duration.ofSeconds(1).toNanos();

    private final long bitsPerSecond;
    private long lastReleaseNanos;

    BandwidthLimit(long bitsPerSecond) {
      this.bitsPerSecond = bitsPerSecond;
    }

    @Override
    public OptionalLong schedulePacket(long nowNanos, int byteCount) {
      if (lastReleaseNanos - nowNanos > MAX_BACKLOG_NANOS) {
        return OptionalLong.empty();
      }
      long transmissionNanos = Math.ceilDiv(byteCount * 8_000_000_000L, bitsPerSecond);
      lastReleaseNanos = Math.max(lastReleaseNanos, nowNanos) + transmissionNanos;
      return OptionalLong.of(lastReleaseNanos);
    }
  }
}
