package io.isoproof.coordinator.fleet;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.api.support.ErrorMessages;
import io.isoproof.run.config.Quantities;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Runs all of a coordinator's logic on one thread: the one that calls {@link #runUntil}. A run
 * reads as a sequence of waits, each with a deadline, during which replies and periodic tasks are
 * processed. An exception in a task ends the current wait. Only {@link #execute} is thread-safe.
 */
public final class EventLoop implements Executor {
  /** For a wait whose condition has timeouts of its own. */
  public static final Duration NO_TIMEOUT = Duration.ofDays(365);

  private static final long DEFAULT_TICK_MILLIS = 20;
  private static final long SHORT_TICK_MILLIS = 2;

  /** The rest of a longer tick is a stall. */
  private static final long MAX_TICK_MILLIS = 500;

  private final Scheduler scheduler;
  private final RunningClock runningClock;
  private final List<Runnable> periodicTasks = new CopyOnWriteArrayList<>();
  private long tickMillis = DEFAULT_TICK_MILLIS;

  public EventLoop(Scheduler scheduler) {
    this.scheduler = scheduler;
    runningClock = new RunningClock(scheduler::getClockMillis, MAX_TICK_MILLIS);
  }

  /** Returns a monotonic clock's reading. */
  public long getClockMillis() {
    return scheduler.getClockMillis();
  }

  /** Returns the reading of a monotonic clock that excludes this loop's stalls. */
  public long getRunningMillis() {
    return runningClock.getMillis();
  }

  public long getWallTimeMillis() {
    return scheduler.getWallTimeMillis();
  }

  public Throttle createThrottle(Duration interval) {
    return new Throttle(scheduler::getClockMillis, interval);
  }

  @Override
  public void execute(Runnable task) {
    scheduler.execute(task);
  }

  public void addPeriodicTask(Duration period, Runnable task) {
    Throttle throttle = createThrottle(period);
    periodicTasks.add(
        () -> {
          if (throttle.tryAcquire()) {
            task.run();
          }
        });
  }

  /** From now on, spends more CPU time to end each wait sooner after its condition holds. */
  public void shortenTicks() {
    tickMillis = SHORT_TICK_MILLIS;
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
      scheduler.runTasks(tickMillis);
      runningClock.recordTick();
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

  /** Returns the message of {@code error}, or of its cause if it only wraps one. */
  public static String describeError(Throwable error) {
    Throwable cause =
        error instanceof ExecutionException ? requireNonNullElse(error.getCause(), error) : error;
    return ErrorMessages.describeError(cause);
  }
}
