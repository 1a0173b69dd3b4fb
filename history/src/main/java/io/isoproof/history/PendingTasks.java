package io.isoproof.history;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Lets a producer bound its number of background tasks. One thread owns an instance. */
public final class PendingTasks {
  private final Deque<CompletableFuture<?>> tasks = new ArrayDeque<>();

  /** Returns the result of {@code task}, or throws what the task threw. */
  public static <T> T awaitResult(CompletableFuture<T> task) {
    try {
      return task.join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  public void addTask(CompletableFuture<?> task) {
    tasks.addLast(task);
  }

  /** Waits for all but the newest tasks. A failed task stays, so later calls throw too. */
  public void awaitTasks(int maxPendingCount) {
    while (tasks.size() > maxPendingCount) {
      awaitResult(tasks.getFirst());
      tasks.removeFirst();
    }
  }
}
