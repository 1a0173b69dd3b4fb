package io.isoproof.workload.worker;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Interrupts plugin calls that overrun their timeout, and abandons those that go on. Thread-safe.
 */
final class Watchdog {
  /** A count instead of a time, so that a pause of the whole process abandons no call. */
  private static final int MAX_INTERRUPT_COUNT = 3;

  /** Ends the thread of a call that returned after it was abandoned. */
  static final class AbandonedCallError extends Error {}

  private final Set<Guard> guards = ConcurrentHashMap.newKeySet();
  private final long timeoutNanos;

  Watchdog(Duration timeout) {
    timeoutNanos = timeout.toNanos();
  }

  Guard openGuard() {
    Guard guard = new Guard();
    guards.add(guard);
    return guard;
  }

  void interruptOverdueCalls() {
    guards.forEach(Guard::interruptIfOverdue);
  }

  /** Watches one call at a time. */
  final class Guard implements AutoCloseable {
    private Runnable abandonmentListener = () -> {};
    private @Nullable Thread caller;
    private long extensionNanos;
    private long startNanos;
    private int interruptCount;

    /** When {@code listener} runs, the caller has lost the ownership of all its state. */
    synchronized void setAbandonmentListener(Runnable listener) {
      abandonmentListener = listener;
    }

    /** Gives each later call {@code extension} more time. */
    synchronized void extendTimeout(Duration extension) {
      extensionNanos = extension.toNanos();
    }

    /**
     * Runs {@code call}. No interrupt of the watchdog outlasts it.
     *
     * @throws AbandonedCallError if the call was abandoned
     */
    <T> T callWithTimeout(Callable<T> call) throws Exception {
      beginCall();
      try {
        return call.call();
      } finally {
        endCall();
      }
    }

    @Override
    public void close() {
      guards.remove(this);
    }

    private synchronized void beginCall() {
      caller = Thread.currentThread();
      startNanos = System.nanoTime();
      interruptCount = 0;
    }

    private synchronized void endCall() {
      if (!Thread.currentThread().equals(caller)) {
        throw new AbandonedCallError();
      }
      caller = null;
      Thread.interrupted();
    }

    private synchronized void interruptIfOverdue() {
      if (caller != null && System.nanoTime() - startNanos > timeoutNanos + extensionNanos) {
        caller.interrupt();
        if (++interruptCount > MAX_INTERRUPT_COUNT) {
          caller = null;
          abandonmentListener.run();
        }
      }
    }
  }
}
