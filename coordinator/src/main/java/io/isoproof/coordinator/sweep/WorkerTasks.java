package io.isoproof.coordinator.sweep;

import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RunContext;
import io.isoproof.coordinator.supervisor.NodeReaders;
import io.isoproof.coordinator.supervisor.WorkerSlot;
import io.isoproof.coordinator.supervisor.WorkerSupervisor;
import io.isoproof.workload.TaskResult;
import io.isoproof.workload.WorkerRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks on the worker processes of one cluster, one at a time on each. A task also goes to
 * another process when its processes die or make no progress. Owned by the event loop.
 */
final class WorkerTasks {
  private static final int MAX_STALL_TIMEOUT_FACTOR = 6;

  /** A move restarts the process, so it waits longer than an election usually takes. */
  private static final long MAX_MOVE_DELAY_MILLIS = 10_000;

  private final RunContext context;
  private final WorkerSupervisor workers;
  private final List<WorkerSlot> processes;
  private final NodeReaders readers;
  private final long moveDelayMillis;
  private final Throttle moveThrottle;
  private final List<Task> tasks = new ArrayList<>();
  private final Set<WorkerSlot> busyProcesses = new HashSet<>();

  /** The assignments of the last removed task that gave no result. */
  private final List<Assignment> cancelledAssignments = new ArrayList<>();

  private long cancellationMillis;

  private record Task(
      long id,
      WorkerRequest request,
      Set<String> avoidedHosts,
      @Nullable WorkerSlot reader,
      BiConsumer<TaskResult, Origin> listener,
      List<Assignment> assignments,
      Set<Integer> streamIds) {}

  /**
   * The process that returned a task's result.
   *
   * @param isOnlyProcess false if another process or incarnation may have run the task too
   */
  record Origin(String host, boolean isOnlyProcess) {}

  private record Assignment(WorkerSlot process, long startMillis) {}

  WorkerTasks(RunContext context, WorkerSupervisor workers, int clusterIndex) {
    this.context = context;
    this.workers = workers;
    processes = workers.listClusterProcesses(clusterIndex);
    readers = workers.getReaders();
    moveDelayMillis =
        Math.min(MAX_MOVE_DELAY_MILLIS, context.getTimeouts().recovery().toMillis() / 3);
    moveThrottle = context.createThrottle(Duration.ofMillis(moveDelayMillis));
  }

  List<WorkerSlot> listAvailableProcesses() {
    return processes.stream().filter(WorkerSlot::isAvailable).toList();
  }

  /** Returns whether an available process is on none of {@code hosts}. */
  boolean hasProcessOutside(List<String> hosts) {
    return listAvailableProcesses().stream().anyMatch(process -> !hosts.contains(getHost(process)));
  }

  /** Returns whether no process is available, and no move explains that. */
  boolean lacksProcess() {
    return listAvailableProcesses().isEmpty() && processes.stream().noneMatch(WorkerSlot::isMoving);
  }

  /**
   * Returns whether every process that is available or silent has reported that it is idle, and no
   * replaced one reports that it runs the workload.
   */
  boolean haveProcessesStopped() {
    return processes.stream()
            .filter(process -> process.isAvailable() || process.isSilent())
            .allMatch(WorkerSlot::isIdle)
        && processes.stream().noneMatch(WorkerSlot::hasRunningFormerIncarnation);
  }

  Optional<WorkerSlot> findAvailableReader(SweptNode node) {
    return readers.findAvailableReader(node.name);
  }

  boolean isReaderStarting(SweptNode node) {
    return readers.isStarting(node.name);
  }

  /** Returns how many keys the cluster's processes and the readers of {@code nodes} have read. */
  long countSweptKeys(List<SweptNode> nodes) {
    return Stream.concat(
            processes.stream(), nodes.stream().map(node -> readers.getReader(node.name)))
        .mapToLong(WorkerSlot::getSweptKeyCount)
        .sum();
  }

  boolean hasTasks() {
    return !tasks.isEmpty();
  }

  long countTasksWithoutReader() {
    return tasks.stream().filter(task -> task.reader() == null).count();
  }

  /**
   * Adds the request that {@code requestFactory} creates for a new task ID.
   *
   * @param avoidedHosts get the task first only if no other host can
   * @param listener receives the first result
   */
  void addTask(
      LongFunction<WorkerRequest> requestFactory,
      Set<String> avoidedHosts,
      BiConsumer<TaskResult, Origin> listener) {
    addTask(requestFactory, avoidedHosts, null, listener);
  }

  /**
   * As {@link #addTask}, but the task goes first to {@code reader}, unless that is null. Returns
   * the task's ID.
   */
  long addTask(
      LongFunction<WorkerRequest> requestFactory,
      Set<String> avoidedHosts,
      @Nullable WorkerSlot reader,
      BiConsumer<TaskResult, Origin> listener) {
    long id = context.log().allocateRequestId();
    tasks.add(
        new Task(
            id,
            requestFactory.apply(id),
            avoidedHosts,
            reader,
            listener,
            new ArrayList<>(),
            new HashSet<>()));
    return id;
  }

  /** Returns false if the task has already ended. */
  boolean cancelTask(long id) {
    Optional<Task> running = tasks.stream().filter(task -> task.id() == id).findAny();
    running.ifPresent(this::removeTask);
    return running.isPresent();
  }

  void cancelTasks() {
    List.copyOf(tasks).forEach(this::removeTask);
  }

  /**
   * Returns whether an available or silent process may still run the last removed task, whose
   * current transaction no request can end. Returns false from {@code timeoutMillis} after the
   * removal.
   */
  boolean mayRunCancelledTask(long timeoutMillis) {
    long nowMillis = context.getClockMillis();
    // The status of an available process is at most this old, so it may predate the last resend.
    long statusAgeMillis = WorkerSlot.STALL_TIMEOUT_MILLIS + context.fleet().getReportDelayMillis();
    return nowMillis - cancellationMillis < timeoutMillis
        && cancelledAssignments.stream()
            .anyMatch(
                assignment ->
                    assignment.process().isAvailable()
                        ? !assignment.process().isIdle()
                            || nowMillis - cancellationMillis < statusAgeMillis
                        : assignment.process().isSilent());
  }

  /**
   * Returns the streams whose processes may record an append at any time: the replaced ones, those
   * that have stopped reporting in the workload or in the last removed task, and those that have
   * not finished a task because they cannot record.
   */
  Set<Integer> listUnstoppedStreamIds() {
    Set<Integer> streamIds = new HashSet<>();
    for (WorkerSlot process : processes) {
      streamIds.addAll(process.listFormerStreamIds());
      if (process.getStreamId() >= 0
          && (process.isIdle()
              ? process.isStatusOverdue()
                  && cancelledAssignments.stream()
                      .map(Assignment::process)
                      .anyMatch(process::equals)
              : process.isStatusOverdue() || process.isRecordingStalled())) {
        streamIds.add(process.getStreamId());
      }
    }
    return streamIds;
  }

  /** Passes each result to its listener, and keeps the other tasks running. */
  void pollTasks() {
    for (Task task : List.copyOf(tasks)) {
      Optional<WorkerSlot> finisher =
          task.assignments().stream()
              .map(Assignment::process)
              .filter(process -> process.findResult(task.id()).isPresent())
              .findFirst();
      if (finisher.isPresent()) {
        removeTask(task);
        task.listener()
            .accept(
                finisher.get().findResult(task.id()).orElseThrow(),
                new Origin(getHost(finisher.get()), task.streamIds().size() == 1));
      } else {
        assignTask(task);
        for (Assignment assignment : task.assignments()) {
          task.streamIds().add(assignment.process().getStreamId());
          assignment.process().sendRequest(task.request());
        }
      }
    }
  }

  /**
   * Moves a process if all are on {@code host}, which has had no answer since {@code sinceMillis}.
   */
  void provideOtherHost(String host, long sinceMillis) {
    List<WorkerSlot> available = listAvailableProcesses();
    if (context.getClockMillis() - sinceMillis >= moveDelayMillis
        && available.stream().map(WorkerTasks::getHost).distinct().toList().equals(List.of(host))
        && moveThrottle.tryAcquire()) {
      workers.moveProcess(available.getFirst());
    }
  }

  private void assignTask(Task task) {
    if (task.reader() != null && task.assignments().isEmpty()) {
      task.assignments().add(new Assignment(task.reader(), context.getClockMillis()));
      return;
    }
    int stalledCount = 0;
    for (Assignment assignment : task.assignments()) {
      if (assignment.process().isAvailable()) {
        long progressMillis =
            Math.max(assignment.startMillis(), assignment.process().getProgressMillis());
        // Each further assignment gets more time, because a slow database stalls a task on every
        // process.
        if (context.getClockMillis() - progressMillis
            < WorkerSlot.STALL_TIMEOUT_MILLIS * Math.min(++stalledCount, MAX_STALL_TIMEOUT_FACTOR)
                + context.fleet().getReportDelayMillis()) {
          return;
        }
        provideOtherHost(getHost(assignment.process()), progressMillis);
      }
    }
    List<WorkerSlot> available = listAvailableProcesses();
    List<WorkerSlot> preferred =
        available.stream()
            .filter(process -> !task.avoidedHosts().contains(getHost(process)))
            .toList();
    for (WorkerSlot process : stalledCount > 0 || preferred.isEmpty() ? available : preferred) {
      if (busyProcesses.add(process)) {
        task.assignments().add(new Assignment(process, context.getClockMillis()));
        return;
      }
    }
  }

  private void removeTask(Task task) {
    tasks.remove(task);
    cancelledAssignments.clear();
    cancellationMillis = context.getClockMillis();
    for (Assignment assignment : task.assignments()) {
      busyProcesses.remove(assignment.process());
      // A needless Stop could arrive after the next task, and cancel it until it is resent.
      if (assignment.process().findResult(task.id()).isEmpty()) {
        assignment.process().sendRequest(new WorkerRequest.Stop());
        cancelledAssignments.add(assignment);
      }
    }
  }

  private static String getHost(WorkerSlot process) {
    return process.findHost().orElse("");
  }
}
