package io.isoproof.databases.reference.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Parks a thread with a deadline. A timed park of a virtual thread schedules and cancels a timer,
 * which wakes the JVM's timer thread. This class instead leaves an earlier timer running, so a
 * worker schedules one for each timeout period, not for each transaction. Owned by one thread at a
 * time.
 */
final class Alarm {
  private @Nullable Thread thread;
  private long alarmNanos;

  /** Parks until {@code deadlineNanos} at the latest. Returns false if that time has passed. */
  boolean parkUntil(long deadlineNanos) {
    Thread currentThread = Thread.currentThread();
    long nowNanos = System.nanoTime();
    if (deadlineNanos - nowNanos <= 0) {
      return false;
    }
    if (!currentThread.equals(thread)
        || alarmNanos - nowNanos <= 0
        || alarmNanos - deadlineNanos > 0) {
      thread = currentThread;
      alarmNanos = deadlineNanos;
      CompletableFuture.delayedExecutor(
              deadlineNanos - nowNanos, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(() -> LockSupport.unpark(currentThread));
    }
    LockSupport.park();
    return true;
  }
}
