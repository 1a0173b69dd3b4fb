package io.isoproof.workload.worker;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Interrupts plugin calls that overrun their timeout. Thread-safe. */
final class Watchdog {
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
    private @Nullable Thread caller;
    private long startNanos;

    /** Runs {@code call}. No interrupt of the watchdog outlasts it. */
    <T> T callWithTimeout(Callable<T> call) throws Exception {
      setCaller(Thread.currentThread());
      try {
        return call.call();
      } finally {
        setCaller(null);
        Thread.interrupted();
      }
    }

    @Override
    public void close() {
      guards.remove(this);
    }

    private synchronized void setCaller(@Nullable Thread thread) {
      caller = thread;
      startNanos = System.nanoTime();
    }

    private synchronized void interruptIfOverdue() {
      if (caller != null && System.nanoTime() - startNanos > timeoutNanos) {
        caller.interrupt();
      }
    }
  }
}
