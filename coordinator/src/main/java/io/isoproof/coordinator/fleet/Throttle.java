package io.isoproof.coordinator.fleet;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Permits an action at once, and then at most once in each interval. Owned by the event loop. */
public final class Throttle {
  private final LongSupplier clockMillis;
  private final long intervalMillis;
  private long nextPermitMillis = Long.MIN_VALUE;

  public Throttle(LongSupplier clockMillis, Duration interval) {
    this.clockMillis = clockMillis;
    intervalMillis = interval.toMillis();
  }

  public boolean tryAcquire() {
    long nowMillis = clockMillis.getAsLong();
    if (nowMillis < nextPermitMillis) {
      return false;
    }
    nextPermitMillis = nowMillis + intervalMillis;
    return true;
  }

  /** Permits the next action at once. */
  public void resetInterval() {
    nextPermitMillis = Long.MIN_VALUE;
  }
}
