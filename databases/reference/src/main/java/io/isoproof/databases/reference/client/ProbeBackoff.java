package io.isoproof.databases.reference.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Jittered exponential backoff between rounds of probes. The low growth factor keeps the delay
 * short relative to the outage. Owned by the client's event loop.
 */
final class ProbeBackoff {
  private static final long INITIAL_DELAY_NANOS = Duration.ofMillis(100).toNanos();
  private static final double GROWTH_FACTOR = 1.25;

  private long delayNanos;
  private long nextProbeTime;

  /** Returns whether a round is due at {@code nanoTime}, and if so schedules the next one. */
  boolean tryStartRound(long nanoTime, Duration minDelay, Duration maxDelay) {
    if (delayNanos > 0 && nanoTime - nextProbeTime < 0) {
      return false;
    }
    delayNanos =
        Math.clamp(
            Math.max((long) (delayNanos * GROWTH_FACTOR), minDelay.toNanos()),
            INITIAL_DELAY_NANOS,
            maxDelay.toNanos());
    nextProbeTime = nanoTime + ThreadLocalRandom.current().nextLong(delayNanos / 2, delayNanos);
    return true;
  }

  void resetDelay() {
    delayNanos = 0;
  }
}
