package io.isoproof.agent.os;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for kernel state that has no notification. */
public final class Polling {
  private static final long INTERVAL_MILLIS = 10;

  /** A test that may read from the system. */
  public interface Condition {
    boolean isSatisfied() throws IOException;
  }

  private Polling() {}

  /** Returns whether {@code condition} was satisfied within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, Condition condition) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.isSatisfied()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      try {
        Thread.sleep(INTERVAL_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while polling");
      }
    }
    return true;
  }
}
