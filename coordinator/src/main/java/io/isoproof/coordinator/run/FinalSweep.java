package io.isoproof.coordinator.run;

import io.isoproof.run.config.Quantities;
import io.isoproof.workload.WorkerRequest;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Reads every key after the last heal, once the database commits again. Owned by the event loop.
 */
final class FinalSweep {
  private final RunContext context;
  private final WorkerSupervisor workers;
  private final RecorderSupervisor recorders;
  private final WorkerTasks tasks;

  FinalSweep(RunContext context, WorkerSupervisor workers, RecorderSupervisor recorders) {
    this.context = context;
    this.workers = workers;
    this.recorders = recorders;
    tasks = new WorkerTasks(context, workers, recorders);
  }

  /** Waits until an append commits, and then lets the database settle. Returns any failure. */
  Optional<String> awaitRecovery() {
    Duration timeout = context.getTimeouts().recovery();
    tasks.addTask(WorkerRequest.Probe::new);
    Optional<String> failure =
        tasks.runTasks(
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
      context.loop().runUntil(workers::areAllIdle, WorkerTasks.STALL_TIMEOUT);
    }
    return failure;
  }

  /** Reads every key. Returns why that did not finish, if it did not. */
  Optional<String> sweepKeys() {
    OptionalLong invocationTotal = readInvocationTotal();
    if (invocationTotal.isEmpty()) {
      return Optional.of("no majority of the recorders answered");
    }
    int shareCount = tasks.getParallelism();
    for (int index = 0; index < shareCount; index++) {
      int shareIndex = index;
      tasks.addTask(
          taskId ->
              new WorkerRequest.Sweep(taskId, shareIndex, shareCount, invocationTotal.getAsLong()));
    }
    Duration timeout = context.getTimeouts().sweep();
    return tasks.runTasks(
        timeout,
        () ->
            "%d of %d shares were unread after %s"
                .formatted(
                    tasks.countPendingTasks(), shareCount, Quantities.formatDuration(timeout)));
  }

  /**
   * Returns a total that bounds every worker's, and with it the keys that the run can have used.
   */
  private OptionalLong readInvocationTotal() {
    return recorders.awaitInvocationTotal().stream()
        .map(total -> Math.max(total, workers.getInvocationTotal()))
        .findFirst();
  }
}
