package io.isoproof.databases.reference.client;

import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Counts a process's clients, and delays a request while most of them are idle. Their rate is then
 * limited by the workload and not by the latency, and a log entry costs the nodes as much as a
 * hundred transactions (journal/transaction-cost.md). With many clients, those whose request is
 * sent count as idle, so that slow replies do not cause more requests (journal/packed-machines.md).
 * Thread-safe.
 */
final class ClientActivity {
  private static final int CLIENTS_PER_BUSY_CLIENT = 4;
  private static final int MANY_CLIENTS = 250;
  private static final long DELAY_NANOS_PER_CLIENT = 40_000;
  private static final long MIN_DELAY_NANOS = 2_000_000;
  private static final long MAX_DELAY_NANOS = 25_000_000;

  private final AtomicInteger openCount = new AtomicInteger();
  private final AtomicInteger busyCount = new AtomicInteger();
  private final AtomicInteger queuedCount = new AtomicInteger();
  private volatile @Nullable Thread delayedThread;

  void addClient() {
    openCount.incrementAndGet();
  }

  void removeClient() {
    openCount.decrementAndGet();
  }

  void beginStep() {
    busyCount.incrementAndGet();
  }

  void addQueuedStep() {
    queuedCount.incrementAndGet();
    Thread thread = delayedThread;
    if (thread != null && !isMostlyIdle()) {
      LockSupport.unpark(thread);
    }
  }

  void removeQueuedSteps(int stepCount) {
    queuedCount.addAndGet(-stepCount);
  }

  void endStep() {
    busyCount.decrementAndGet();
  }

  /** Returns the longest delay of a request, which is 0 for few clients. */
  long computeMaxDelayNanos() {
    long delayNanos = DELAY_NANOS_PER_CLIENT * openCount.get();
    return delayNanos < MIN_DELAY_NANOS ? 0 : Math.min(MAX_DELAY_NANOS, delayNanos);
  }

  /** Waits until a quarter of the clients are busy, or for {@code maxDelayNanos}. */
  void awaitBusyClients(long maxDelayNanos) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + maxDelayNanos;
    delayedThread = Thread.currentThread();
    for (long remainingNanos = maxDelayNanos;
        remainingNanos > 0 && isMostlyIdle();
        remainingNanos = deadlineNanos - System.nanoTime()) {
      LockSupport.parkNanos(remainingNanos);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
    delayedThread = null;
  }

  private boolean isMostlyIdle() {
    int clientCount = openCount.get();
    AtomicInteger count = clientCount < MANY_CLIENTS ? busyCount : queuedCount;
    return CLIENTS_PER_BUSY_CLIENT * count.get() < clientCount;
  }
}
