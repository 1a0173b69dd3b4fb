package io.isoproof.workload.worker;

import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus.Phase;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Turns requests, which may be repeated, into a sequence of tasks that each run once. Thread-safe.
 */
final class TaskQueue {
  /** The workload, a probe, a sweep or a reread. */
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

  private final Set<Long> requestedTaskIds = new HashSet<>();
  private final List<Long> completedTaskIds = new ArrayList<>();
  private boolean hasReceivedRequest;
  private boolean exitRequested;

  synchronized void submitRequest(WorkerRequest request) {
    switch (request) {
      case WorkerRequest.Start _ -> {
        if (!hasReceivedRequest) {
          tasks.add(new Task(request, Phase.RUNNING, null));
        }
      }
      case WorkerRequest.Probe probe -> addTask(request, Phase.PROBING, probe.taskId());
      case WorkerRequest.Sweep sweep -> addTask(request, Phase.SWEEPING, sweep.taskId());
      case WorkerRequest.Reread reread -> addTask(request, Phase.SWEEPING, reread.taskId());
      case WorkerRequest.Stop _ -> cancelTasks(Phase.RUNNING, Phase.PROBING);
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

  /** Ends the running task. */
  synchronized void finishTask(boolean completed) {
    Task task = tasks.removeFirst();
    if (completed && task.id != null) {
      completedTaskIds.add(task.id);
    }
  }

  synchronized Phase getPhase() {
    return tasks.isEmpty() ? Phase.IDLE : tasks.getFirst().phase;
  }

  synchronized List<Long> getCompletedTaskIds() {
    return List.copyOf(completedTaskIds);
  }

  private void addTask(WorkerRequest request, Phase phase, long id) {
    cancelTasks(Phase.RUNNING);
    if (requestedTaskIds.add(id)) {
      tasks.add(new Task(request, phase, id));
    }
  }

  private void cancelTasks(Phase... phases) {
    for (Task task : tasks) {
      if (List.of(phases).contains(task.phase)) {
        task.cancelled = true;
      }
    }
  }
}
