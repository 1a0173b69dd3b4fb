package io.isoproof.workload.worker;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Runs actions when the machine's monotonic clock is a multiple of their interval. The worker
 * processes of one machine thus send their batches together, and share the recorders' fsyncs.
 * Thread-safe.
 */
final class AlignedTimer implements AutoCloseable {
  private final ScheduledExecutorService executor =
      new ScheduledThreadPoolExecutor(
          2,
          Thread.ofPlatform().name("timer").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());
  private final Consumer<Throwable> failureHandler;

  AlignedTimer(Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
  }

  /** Runs {@code action} now, then until it throws or this timer closes. Skips missed times. */
  void schedulePeriodically(Runnable action, Duration interval) {
    schedulePeriodically(action, interval::toNanos);
  }

  /** Like the other form, with an interval that is read again after each run. */
  void schedulePeriodically(Runnable action, LongSupplier intervalNanos) {
    executor.execute(() -> runAction(action, intervalNanos));
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void runAction(Runnable action, LongSupplier intervalNanos) {
    try {
      action.run();
      long periodNanos = intervalNanos.getAsLong();
      long delayNanos = periodNanos - Math.floorMod(System.nanoTime(), periodNanos);
      var _ =
          executor.schedule(
              () -> runAction(action, intervalNanos), delayNanos, TimeUnit.NANOSECONDS);
    } catch (RuntimeException | Error e) {
      failureHandler.accept(e);
    }
  }
}
