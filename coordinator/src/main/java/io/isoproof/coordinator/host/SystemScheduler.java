package io.isoproof.coordinator.host;

import io.isoproof.coordinator.fleet.Scheduler;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Schedules an event loop's tasks by the machine's clocks. */
public final class SystemScheduler implements Scheduler {
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

  /** Returns the monotonic clock's reading. */
  public static long readClockMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  /** Starts {@code call} on a virtual thread, so that it cannot block an event loop. */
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

  @Override
  public long getClockMillis() {
    return readClockMillis();
  }

  @Override
  public long getWallTimeMillis() {
    return System.currentTimeMillis();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void runTasks(long durationMillis) {
    long endMillis = getClockMillis() + durationMillis;
    // Otherwise slow periodic tasks would act on ever older reports (journal/placement.md).
    for (int count = tasks.size(); count > 0 && !tasks.isEmpty(); count--) {
      tasks.remove().run();
    }
    try {
      for (long remainingMillis = endMillis - getClockMillis();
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
