package io.isoproof.workload.worker;

import io.isoproof.api.Transaction;
import io.isoproof.workload.ActivityTracker;
import io.isoproof.workload.WorkerRequest;
import org.jspecify.annotations.Nullable;

/**
 * Adds the counts of the process's workload to its stream. It shares no lock with the status, whose
 * output blocks while the agent hangs. Thread-safe.
 */
final class ActivityRecorder {
  private final OperationLog log;
  private volatile @Nullable ActivityTracker tracker;
  private volatile boolean isCounting;

  ActivityRecorder(OperationLog log) {
    this.log = log;
  }

  /** A workload without a duration belongs to no run, and is not counted. */
  synchronized void startCounting(WorkerRequest.Start start) {
    tracker = new ActivityTracker(start, WorkerProcess::readClockMillis);
    isCounting = start.durationMillis() < Long.MAX_VALUE;
  }

  /** Does nothing before or after the workload. */
  void countTransaction(
      Transaction transaction,
      int shapeIndex,
      ActivityTracker.Result result,
      @Nullable String error) {
    ActivityTracker currentTracker = tracker;
    if (isCounting && currentTracker != null) {
      currentTracker.addTransaction(transaction, shapeIndex, result);
      if (error != null) {
        currentTracker.addError(error, result);
      }
    }
  }

  synchronized void recordCounts() {
    if (isCounting && tracker != null) {
      tracker.takeCounts(log.isRecording()).ifPresent(log::addCounts);
    }
  }

  synchronized void stopCounting() {
    recordCounts();
    isCounting = false;
  }

  /** Returns the time since the run's workload began, or 0 before this process joins it. */
  long readWorkloadMillis() {
    ActivityTracker currentTracker = tracker;
    return currentTracker == null ? 0 : currentTracker.readWorkloadMillis();
  }

  boolean hasDurationElapsed() {
    ActivityTracker currentTracker = tracker;
    return isCounting && currentTracker != null && currentTracker.hasDurationElapsed();
  }
}
