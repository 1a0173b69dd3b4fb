package io.isoproof.workload.worker;

import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus.Phase;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Turns requests, which may be repeated, into a sequence of tasks that each run once. Thread-safe.
 */
final class TaskQueue {
  /** The workload, or a step of the sweep. */
  static final class Task {
    private final WorkerRequest request;
    private final Phase phase;
    private final @Nullable Long id;
    private volatile boolean cancelled;

    private Task(WorkerRequest request, Phase phase, @Nullable Long id) {
      this.request = request;
      this.phase = phase;
      this.id = id;
    }

    WorkerRequest getRequest() {
      return request;
    }

    boolean isCancelled() {
      return cancelled;
    }
  }

  /** The unfinished tasks. The first is running. */
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();

  private @Nullable TaskResult lastResult;
  private boolean hasReceivedRequest;
  private boolean exitRequested;

  synchronized void submitRequest(WorkerRequest request) {
    switch (request) {
      case WorkerRequest.Start _ -> {
        if (!hasReceivedRequest) {
          tasks.add(new Task(request, Phase.RUNNING, null));
        }
      }
      case WorkerRequest.Read read -> addTask(request, Phase.SWEEPING, read.taskId());
      case WorkerRequest.AppendAndRead append -> addTask(request, Phase.SWEEPING, append.taskId());
      case WorkerRequest.Stop _ -> cancelTasks(Phase.values());
      case WorkerRequest.Exit _ -> {
        exitRequested = true;
        cancelTasks(Phase.values());
      }
    }
    hasReceivedRequest = true;
    notifyAll();
  }

  /** Blocks until there is a task to run. Returns null when the process should exit. */
  synchronized @Nullable Task awaitTask() throws InterruptedException {
    while (tasks.isEmpty() && !exitRequested) {
      wait();
    }
    return exitRequested ? null : tasks.getFirst();
  }

  /** Ends the running task. The {@code result} of a cancelled task is partial, and is discarded. */
  synchronized void finishTask(@Nullable TaskResult result) {
    if (!tasks.removeFirst().cancelled) {
      lastResult = result;
    }
  }

  synchronized boolean hasReceivedRequest() {
    return hasReceivedRequest;
  }

  synchronized Phase getPhase() {
    return tasks.isEmpty() ? Phase.IDLE : tasks.getFirst().phase;
  }

  synchronized @Nullable Long findPendingTaskId() {
    return tasks.isEmpty() || tasks.getLast().cancelled ? null : tasks.getLast().id;
  }

  synchronized @Nullable TaskResult getLastResult() {
    return lastResult;
  }

  private void addTask(WorkerRequest request, Phase phase, long id) {
    if ((lastResult == null || lastResult.taskId() != id)
        && tasks.stream().noneMatch(task -> !task.cancelled && Objects.equals(task.id, id))) {
      cancelTasks(Phase.values());
      tasks.add(new Task(request, phase, id));
    }
  }

  synchronized void cancelTasks(Phase... phases) {
    for (Task task : tasks) {
      if (List.of(phases).contains(task.phase)) {
        task.cancelled = true;
      }
    }
  }
}
