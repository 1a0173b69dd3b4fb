package io.isoproof.workload.worker;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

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
    executor.execute(() -> runAction(action, interval.toNanos()));
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void runAction(Runnable action, long intervalNanos) {
    try {
      action.run();
      long delayNanos = intervalNanos - Math.floorMod(System.nanoTime(), intervalNanos);
      var _ =
          executor.schedule(
              () -> runAction(action, intervalNanos), delayNanos, TimeUnit.NANOSECONDS);
    } catch (RuntimeException | Error e) {
      failureHandler.accept(e);
    }
  }
}
