package io.isoproof.coordinator.sweep;

import static java.util.Objects.requireNonNull;

import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.RecorderSupervisor;
import io.isoproof.coordinator.supervisor.WorkerSlot;
import io.isoproof.coordinator.supervisor.WorkerSupervisor;
import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/**
 * Runs tasks on the worker processes, one at a time on each. A task also goes to another process
 * when its holder dies or makes no progress. Owned by the event loop.
 */
public final class WorkerTasks {
  private static final int MAX_STALL_TIMEOUT_FACTOR = 6;

  /** Bounds the database's load in a run with many worker processes. */
  private static final int MAX_PARALLELISM = 64;

  private final RunContext context;
  private final WorkerSupervisor workers;
  private final RecorderSupervisor recorders;
  private final Map<Long, Task> pendingTasks = new LinkedHashMap<>();
  private final Map<WorkerSlot, Assignment> assignments = new LinkedHashMap<>();
  private int finishedRoundCount;

  private record Task(
      int clusterIndex, WorkerRequest request, Consumer<TaskResult> resultListener) {}

  private record Assignment(long taskId, long startMillis, long stallTimeoutMillis) {}

  public WorkerTasks(RunContext context, WorkerSupervisor workers, RecorderSupervisor recorders) {
    this.context = context;
    this.workers = workers;
    this.recorders = recorders;
  }

  /** Returns the number of tasks into which a cluster's bulk reads should be split. */
  int getParallelism(int clusterIndex) {
    return Math.clamp(
        workers.listClusterProcesses(clusterIndex).stream().filter(WorkerSlot::isAvailable).count(),
        1,
        MAX_PARALLELISM);
  }

  int countPendingTasks() {
    return pendingTasks.size();
  }

  /** Adds the request that {@code requestFactory} creates for a new task ID. */
  void addTask(
      int clusterIndex,
      LongFunction<WorkerRequest> requestFactory,
      Consumer<TaskResult> resultListener) {
    long taskId = context.log().allocateRequestId();
    pendingTasks.put(taskId, new Task(clusterIndex, requestFactory.apply(taskId), resultListener));
  }

  /** Runs the added tasks. Returns why they did not all complete, if they did not. */
  Optional<String> runTasks(Duration timeout, Supplier<String> timeoutReason) {
    context
        .loop()
        .runUntil(
            () -> {
              releaseAssignments();
              assignTasks();
              return pendingTasks.isEmpty() || recorders.findRecordingFailure().isPresent();
            },
            timeout);
    finishedRoundCount++;
    return pendingTasks.isEmpty()
        ? Optional.empty()
        : Optional.of(recorders.findRecordingFailure().orElseGet(timeoutReason));
  }

  /** Drops the tasks that have not completed, and returns the indexes of their clusters. */
  SortedSet<Integer> cancelPendingTasks() {
    SortedSet<Integer> clusterIndexes = new TreeSet<>();
    pendingTasks.values().forEach(task -> clusterIndexes.add(task.clusterIndex()));
    pendingTasks.clear();
    return clusterIndexes;
  }

  private void releaseAssignments() {
    assignments.forEach(
        (process, assignment) ->
            process.findResult(assignment.taskId()).ifPresent(this::completeTask));
    assignments.entrySet().removeIf(entry -> !pendingTasks.containsKey(entry.getValue().taskId()));
  }

  private void completeTask(TaskResult result) {
    Task task = pendingTasks.remove(result.taskId());
    if (task != null) {
      task.resultListener().accept(result);
    }
  }

  private void assignTasks() {
    Set<Long> unattendedTasks = new LinkedHashSet<>(pendingTasks.keySet());
    assignments.forEach(
        (process, assignment) -> {
          // A holder that was only late keeps its task, and with it its progress.
          if (process.isAvailable()
              && context.getClockMillis()
                      - Math.max(assignment.startMillis(), process.getProgressMillis())
                  < assignment.stallTimeoutMillis()) {
            unattendedTasks.remove(assignment.taskId());
          }
        });
    Map<Integer, Deque<Long>> taskIdsByCluster = new HashMap<>();
    for (long taskId : unattendedTasks) {
      taskIdsByCluster
          .computeIfAbsent(
              requireNonNull(pendingTasks.get(taskId)).clusterIndex(), _ -> new ArrayDeque<>())
          .add(taskId);
    }
    for (WorkerSlot process : listProcessesInTurn(taskIdsByCluster.keySet())) {
      Deque<Long> taskIds = taskIdsByCluster.get(process.getClusterIndex());
      if (taskIds != null
          && !taskIds.isEmpty()
          && !assignments.containsKey(process)
          && process.isAvailable()) {
        assignments.put(process, createAssignment(taskIds.remove()));
      }
    }
    assignments.forEach(
        (process, assignment) ->
            process.sendRequest(requireNonNull(pendingTasks.get(assignment.taskId())).request()));
  }

  /**
   * A repeated task goes to another process, because only its last one may lack a route to a node.
   */
  private List<WorkerSlot> listProcessesInTurn(Set<Integer> clusterIndexes) {
    List<WorkerSlot> processes = new ArrayList<>();
    for (int clusterIndex : clusterIndexes) {
      List<WorkerSlot> clusterProcesses =
          new ArrayList<>(workers.listClusterProcesses(clusterIndex));
      Collections.rotate(clusterProcesses, -finishedRoundCount);
      processes.addAll(clusterProcesses);
    }
    return processes;
  }

  /** Each further holder gets more time, because a slow database stalls a task on every process. */
  private Assignment createAssignment(long taskId) {
    long holderCount =
        assignments.entrySet().stream()
            .filter(entry -> entry.getValue().taskId() == taskId && entry.getKey().isAvailable())
            .count();
    return new Assignment(
        taskId,
        context.getClockMillis(),
        WorkerSlot.STALL_TIMEOUT_MILLIS * Math.min(holderCount + 1, MAX_STALL_TIMEOUT_FACTOR)
            + context.fleet().getReportDelayMillis());
  }
}
