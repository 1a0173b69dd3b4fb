package io.isoproof.agent.service;

import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Tracks until when a starting node has not listened on its port. Thread-safe. */
final class PortObserver {
  private static final long POLL_INTERVAL_MILLIS = 200;

  /** After a longer interval between polls, the node may have listened in between. */
  private static final long MAX_POLL_INTERVAL_MILLIS = 2_000;

  private final LongSupplier clockMillis;
  private final BooleanSupplier isPortClosed;
  private long closedMillis;
  private boolean mayHaveListened;

  /** Starts to observe one incarnation. */
  PortObserver(LongSupplier clockMillis, BooleanSupplier isPortClosed) {
    this.clockMillis = clockMillis;
    this.isPortClosed = isPortClosed;
    closedMillis = clockMillis.getAsLong();
  }

  /** Call it periodically until the node is ready. */
  synchronized void pollPort() {
    long nowMillis = clockMillis.getAsLong();
    if (mayHaveListened || nowMillis - closedMillis < POLL_INTERVAL_MILLIS) {
      return;
    }
    if (nowMillis - closedMillis <= MAX_POLL_INTERVAL_MILLIS && isPortClosed.getAsBoolean()) {
      closedMillis = nowMillis;
    } else {
      mayHaveListened = true;
    }
  }

  synchronized long getClosedMillis() {
    return closedMillis;
  }
}
