package io.isoproof.coordinator.fleet;

import java.util.function.LongSupplier;

/**
 * A monotonic clock that excludes the stalls of its thread, so that a timeout on it does not blame
 * another process for them. Owned by that thread.
 */
public final class RunningClock {
  private final LongSupplier clockMillis;
  private final long maxTickMillis;
  private long lastTickMillis;
  private long runningMillis;

  /** Between two ticks, the clock advances by at most {@code maxTickMillis}. */
  public RunningClock(LongSupplier clockMillis, long maxTickMillis) {
    this.clockMillis = clockMillis;
    this.maxTickMillis = maxTickMillis;
    lastTickMillis = clockMillis.getAsLong();
  }

  public long getMillis() {
    return runningMillis + Math.min(maxTickMillis, clockMillis.getAsLong() - lastTickMillis);
  }

  /** Returns by how much the clock has advanced since the previous tick. */
  public long recordTick() {
    long nowMillis = clockMillis.getAsLong();
    long intervalMillis = Math.min(maxTickMillis, nowMillis - lastTickMillis);
    lastTickMillis = nowMillis;
    runningMillis += intervalMillis;
    return intervalMillis;
  }
}
