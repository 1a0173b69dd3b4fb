package io.isoproof.coordinator.run;

import static java.util.Objects.requireNonNull;

import io.isoproof.coordinator.config.Quantities;
import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.workload.WorkerRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Reads every key after the last heal, once the database commits again. A task moves to another
 * worker process when its holder dies or makes no progress. Owned by the event loop.
 */
final class FinalSweep {
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(15);
  private static final long TASK_IDS_PER_EPOCH = 1_000_000;

  private final RunContext context;
  private final WorkerSupervisor workers;
  private final RecorderSupervisor recorders;

  private final long probeTaskId;
  private final Map<Long, WorkerRequest> pendingTasks = new LinkedHashMap<>();
  private final Map<WorkerSlot, Assignment> assignments = new HashMap<>();

  private record Assignment(long taskId, long startMillis) {}

  FinalSweep(RunContext context, WorkerSupervisor workers, RecorderSupervisor recorders) {
    this.context = context;
    this.workers = workers;
    this.recorders = recorders;

    probeTaskId = context.log().getEpoch() * TASK_IDS_PER_EPOCH;
  }

  /** Waits until an append commits, and then lets the database settle. Returns any failure. */
  Optional<String> awaitRecovery() {
    Duration timeout = context.getTimeouts().recovery();
    pendingTasks.put(probeTaskId, new WorkerRequest.Probe(probeTaskId));
    Optional<String> failure =
        runTasks(
            timeout,
            () ->
                "no append committed within "
                    + Quantities.formatDuration(timeout)
                    + " of the last heal");
    workers.stopWorkload();
    if (failure.isEmpty()) {
      context.printMessage(
          "the database commits; waiting "
              + Quantities.formatDuration(context.getTimeouts().settle())
              + " for it to settle");
      context.loop().runUntil(() -> false, context.getTimeouts().settle());
      context.loop().runUntil(workers::areAllIdle, STALL_TIMEOUT);
    }
    return failure;
  }

  /** Reads every key. Returns why that did not finish, if it did not. */
  Optional<String> sweepKeys() {
    OptionalLong invocationTotal = readInvocationTotal();
    if (invocationTotal.isEmpty()) {
      return Optional.of("no majority of the recorders answered");
    }
    int shareCount = workers.getProcesses().size();
    for (int share = 0; share < shareCount; share++) {
      long taskId = probeTaskId + 1 + share;
      pendingTasks.put(
          taskId, new WorkerRequest.Sweep(taskId, share, shareCount, invocationTotal.getAsLong()));
    }
    Duration timeout = context.getTimeouts().sweep();
    return runTasks(
        timeout,
        () ->
            "%d of %d shares were unread after %s"
                .formatted(pendingTasks.size(), shareCount, Quantities.formatDuration(timeout)));
  }

  /**
   * Returns a total that bounds every worker's, and with it the keys that the run can have used.
   */
  private OptionalLong readInvocationTotal() {
    return recorders.awaitInvocationTotal().stream()
        .map(total -> Math.max(total, workers.getInvocationTotal()))
        .findFirst();
  }

  private Optional<String> runTasks(Duration timeout, Supplier<String> timeoutReason) {
    context
        .loop()
        .runUntil(
            () -> {
              releaseAssignments();
              assignTasks();
              return pendingTasks.isEmpty() || recorders.findRecordingFailure().isPresent();
            },
            timeout);
    return pendingTasks.isEmpty()
        ? Optional.empty()
        : Optional.of(recorders.findRecordingFailure().orElseGet(timeoutReason));
  }

  private void releaseAssignments() {
    assignments.forEach(
        (process, assignment) -> {
          if (process.hasCompletedTask(assignment.taskId())) {
            pendingTasks.remove(assignment.taskId());
          }
        });
    assignments
        .entrySet()
        .removeIf(
            entry ->
                !entry.getKey().isResponsive()
                    || !pendingTasks.containsKey(entry.getValue().taskId()));
  }

  private void assignTasks() {
    Set<Long> unattendedTasks = new LinkedHashSet<>(pendingTasks.keySet());
    assignments.forEach(
        (process, assignment) -> {
          if (EventLoop.getClockMillis()
                  - Math.max(assignment.startMillis(), process.getProgressMillis())
              < STALL_TIMEOUT.toMillis()) {
            unattendedTasks.remove(assignment.taskId());
          }
        });
    Iterator<Long> taskIds = unattendedTasks.iterator();
    for (WorkerSlot process : workers.getProcesses()) {
      if (taskIds.hasNext() && !assignments.containsKey(process) && process.isResponsive()) {
        assignments.put(process, new Assignment(taskIds.next(), EventLoop.getClockMillis()));
      }
    }
    assignments.forEach(
        (process, assignment) ->
            process.sendRequest(requireNonNull(pendingTasks.get(assignment.taskId()))));
  }
}
