package io.isoproof.coordinator.run;

import io.isoproof.coordinator.fleet.EventLoop;
import io.isoproof.coordinator.fleet.Throttle;
import io.isoproof.coordinator.run.RereadSchedule.KeyDigest;
import io.isoproof.coordinator.run.RereadSchedule.Progress;
import io.isoproof.run.config.Quantities;
import io.isoproof.workload.WorkerRequest;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Gatherers;

/**
 * Rereads the keys whose sweep reads lack a committed append, so that a database that only lags
 * gets no lost write. The live checker finds those keys in the recorded history, so a successor
 * needs no state from this class. Used once, and owned by the event loop.
 */
final class Rereads {
  private static final int MIN_TASK_KEY_COUNT = 1_000;

  private final RunContext context;
  private final WorkerTasks tasks;
  private final CheckerSupervisor checker;
  private final Throttle messageThrottle;

  /** A pass could not list or reread its keys. */
  private static final class PassFailedException extends Exception {
    PassFailedException(String reason) {
      super(reason);
    }
  }

  Rereads(RunContext context, WorkerTasks tasks, CheckerSupervisor checker) {
    this.context = context;
    messageThrottle = context.createThrottle(Duration.ofSeconds(5));
    this.tasks = tasks;
    this.checker = checker;
  }

  /** Runs passes until the {@link RereadSchedule} ends. Returns any failure. */
  Optional<String> rereadIncompleteKeys() {
    Duration stallTimeout = context.getTimeouts().resolveReread();
    Duration overallTimeout = stallTimeout.plus(context.getTimeouts().sweep());
    try {
      return runPasses(new RereadSchedule(stallTimeout, overallTimeout)) == Progress.OVERDUE
          ? Optional.of(
              "missing appends were still appearing after "
                  + Quantities.formatDuration(overallTimeout))
          : Optional.empty();
    } catch (PassFailedException e) {
      return Optional.of(EventLoop.describeError(e));
    }
  }

  private Progress runPasses(RereadSchedule schedule) throws PassFailedException {
    for (int passIndex = 0; ; passIndex++) {
      long startMillis = context.getClockMillis();
      KeyDigest keys = runPass(passIndex);
      Progress progress = schedule.recordPass(keys, startMillis, context.getClockMillis());
      if (progress != Progress.PENDING) {
        return progress;
      }
      if (messageThrottle.tryAcquire()) {
        context.printMessage(
            "rereading %d keys that lack a committed append, until none catches up for %s"
                .formatted(
                    keys.keyCount(),
                    Quantities.formatDuration(context.getTimeouts().resolveReread())));
      }
      context.loop().runUntil(() -> false, schedule.computeDelay(context.getClockMillis()));
    }
  }

  /** Rereads each incomplete key once, a page at a time, and returns their digest. */
  private KeyDigest runPass(int passIndex) throws PassFailedException {
    KeyDigest keys = KeyDigest.EMPTY;
    for (Integer cursor = 0; cursor != null; ) {
      CheckerMessage.IncompleteKeys page =
          checker
              .listIncompleteKeys(cursor)
              .orElseThrow(() -> new PassFailedException("no checker listed the keys to reread"));
      rereadKeys(page.keys(), passIndex);
      keys = keys.addKeys(page.keys());
      cursor = page.nextCursor();
    }
    return keys;
  }

  private void rereadKeys(List<Long> keys, int passIndex) throws PassFailedException {
    int taskKeyCount =
        Math.max(MIN_TASK_KEY_COUNT, Math.ceilDiv(keys.size(), tasks.getParallelism()));
    for (List<Long> taskKeys :
        keys.stream().sorted().gather(Gatherers.windowFixed(taskKeyCount)).toList()) {
      tasks.addTask(taskId -> new WorkerRequest.Reread(taskId, taskKeys, passIndex));
    }
    Duration timeout = context.getTimeouts().sweep();
    Optional<String> failure =
        tasks.runTasks(
            timeout,
            () ->
                "%d keys were not reread within %s"
                    .formatted(keys.size(), Quantities.formatDuration(timeout)));
    if (failure.isPresent()) {
      throw new PassFailedException(failure.get());
    }
  }
}
