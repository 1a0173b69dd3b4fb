package io.isoproof.coordinator.fleet;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.run.config.Quantities;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs all of a coordinator's logic on one thread: the one that calls {@link #runUntil}. A run
 * reads as a sequence of waits, each with a deadline, during which replies and periodic tasks are
 * processed. An exception in a task ends the current wait. Only {@link #execute} is thread-safe.
 */
public final class EventLoop implements Executor {
  private static final long TICK_MILLIS = 20;

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final List<Runnable> periodicTasks = new CopyOnWriteArrayList<>();

  /** Returns a monotonic clock's reading. */
  public static long getClockMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  public void addPeriodicTask(Duration period, Runnable task) {
    Throttle throttle = new Throttle(period);
    periodicTasks.add(
        () -> {
          if (throttle.tryAcquire()) {
            task.run();
          }
        });
  }

  /**
   * Runs tasks until {@code condition} holds, and returns false if {@code timeout} passes first.
   */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineMillis = getClockMillis() + timeout.toMillis();
    while (!condition.getAsBoolean()) {
      if (getClockMillis() >= deadlineMillis) {
        return false;
      }
      runQueuedTasks(getClockMillis() + TICK_MILLIS);
      periodicTasks.forEach(Runnable::run);
    }
    return true;
  }

  /**
   * Runs tasks until {@code future} completes.
   *
   * @throws ExecutionException if it fails, or if {@code timeout} passes first
   */
  public <T> T awaitResult(CompletableFuture<T> future, Duration timeout)
      throws ExecutionException {
    if (!runUntil(future::isDone, timeout)) {
      throw new ExecutionException(
          new TimeoutException("no result within " + Quantities.formatDuration(timeout)));
    }
    if (future.isCompletedExceptionally()) {
      throw new ExecutionException(future.exceptionNow());
    }
    return future.resultNow();
  }

  /** Runs one of the callbacks on the loop when {@code future} completes. */
  public <T> void handleCompletion(
      CompletableFuture<T> future, Consumer<T> onSuccess, Consumer<Throwable> onFailure) {
    var _ =
        future.whenComplete(
            (result, error) ->
                execute(
                    error == null
                        ? () -> onSuccess.accept(result)
                        : () -> onFailure.accept(future.exceptionNow())));
  }

  /** Starts {@code call} on a virtual thread, so that it cannot block the loop. */
  public static <T> CompletableFuture<T> startBlockingCall(Callable<T> call) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return call.call();
          } catch (Exception e) {
            throw new CompletionException(e);
          }
        },
        Thread::startVirtualThread);
  }

  /** Returns the message of {@code error}, or of its cause if it only wraps one. */
  public static String describeError(Throwable error) {
    Throwable cause =
        error instanceof ExecutionException ? requireNonNullElse(error.getCause(), error) : error;
    return requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
  }

  private void runQueuedTasks(long endMillis) {
    try {
      for (long remainingMillis = TICK_MILLIS;
          remainingMillis > 0;
          remainingMillis = endMillis - getClockMillis()) {
        Runnable task = tasks.poll(remainingMillis, TimeUnit.MILLISECONDS);
        if (task != null) {
          task.run();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("The event loop was interrupted", e);
    }
  }
}
