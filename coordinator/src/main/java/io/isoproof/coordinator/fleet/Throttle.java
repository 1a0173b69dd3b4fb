package io.isoproof.coordinator.fleet;

import java.time.Duration;

/** Permits an action at once, and then at most once in each interval. Owned by the event loop. */
public final class Throttle {
  private final long intervalMillis;
  private long nextPermitMillis = Long.MIN_VALUE;

  public Throttle(Duration interval) {
    intervalMillis = interval.toMillis();
  }

  public boolean tryAcquire() {
    long nowMillis = EventLoop.getClockMillis();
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
