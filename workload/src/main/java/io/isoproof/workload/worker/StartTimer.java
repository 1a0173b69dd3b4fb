package io.isoproof.workload.worker;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Parks paced workers until their next start. The JVM's own timer thread wakes for each timed park
 * of a virtual thread, and this one only for the earliest (journal/transaction-cost.md).
 * Thread-safe.
 */
final class StartTimer implements AutoCloseable {
  private final ScheduledExecutorService executor =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("pacer").daemon().factory());

  void parkUntil(long deadlineNanos) {
    Thread worker = Thread.currentThread();
    var _ =
        executor.schedule(
            () -> LockSupport.unpark(worker),
            deadlineNanos - System.nanoTime(),
            TimeUnit.NANOSECONDS);
    while (deadlineNanos - System.nanoTime() > 0) {
      LockSupport.park();
    }
  }

  /** Workers that are parked still resume at their deadlines. */
  @Override
  public void close() {
    executor.shutdown();
  }
}
