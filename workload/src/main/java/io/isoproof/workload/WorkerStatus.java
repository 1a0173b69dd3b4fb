package io.isoproof.workload;

import org.jspecify.annotations.Nullable;

/**
 * A line on a worker process's standard output, printed each second and when a task ends. Counts
 * are totals for this incarnation. Histograms cover the time since the previous line, in
 * microseconds, as {@link Histograms} encodes them.
 *
 * @param lastResult the result of the task that completed last
 * @param invocationTotal the highest run-wide total of recorded invocations that the process saw
 * @param recordedCount this stream's transactions whose completion a majority has acknowledged
 * @param lastError the latest error of the plugin since the previous line
 * @param recordingStalled whether a batch has awaited a majority since before the previous line
 * @param majorityReplied whether a majority of recorders has replied since the last line that said
 *     so. A stalled process is then slow, and not cut off
 * @param appendOkCount the part of {@code okCount} that has an append
 * @param clockMillis the process's monotonic clock
 * @param workloadMillis the time since the run's workload began, or 0 before this process joins it
 * @param hasReceivedRequest if true, the process ignores any further {@link WorkerRequest.Start}
 * @param recordedBatchCount this stream's batches that a majority has acknowledged
 * @param driverLoadMillis how long the plugin's {@code loadDriver} took, or null until it returns
 * @param pendingTaskId the task that runs or is about to, unless it is cancelled; or null
 * @param saturation what has limited the workload's workers since the previous line
 */
public record WorkerStatus(
    int streamId,
    Phase phase,
    @Nullable TaskResult lastResult,
    long okCount,
    long failCount,
    long indeterminateCount,
    long recordedCount,
    long sweptKeyCount,
    long invocationTotal,
    String transactionLatencies,
    String recordingLatencies,
    @Nullable String lastError,
    boolean recordingStalled,
    boolean majorityReplied,
    long appendOkCount,
    long clockMillis,
    long workloadMillis,
    boolean hasReceivedRequest,
    long recordedBatchCount,
    @Nullable Long driverLoadMillis,
    @Nullable Long pendingTaskId,
    Saturation saturation) {
  public boolean hasCompletedTask(long taskId) {
    return lastResult != null && lastResult.taskId() == taskId;
  }

  public long countTransactions() {
    return okCount + failCount + indeterminateCount;
  }

  /** A part of the harness for which the workers wait. */
  public enum Saturation {
    NONE,
    /** The workers spend a quarter of their time waiting for acknowledgements. */
    RECORDERS,
    /** The workers nearly always wait for a carrier thread, or that thread for a processor. */
    CARRIER_THREADS
  }

  /** What the process is doing. */
  public enum Phase {
    /** No task runs, and every completion is recorded. */
    IDLE,
    RUNNING,
    SWEEPING,
    /** The process exits while idle, so {@code recordedBatchCount} covers all its operations. */
    CLOSED
  }
}
