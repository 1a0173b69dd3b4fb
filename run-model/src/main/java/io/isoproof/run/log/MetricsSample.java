package io.isoproof.run.log;

import io.isoproof.run.schedule.TargetRole;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The measurements of about one second.
 *
 * @param timeMillis the end of the interval, on the coordinator's wall clock
 * @param elapsedMillis the end of the interval, from the start of the workload
 * @param okCount the commits in the interval; the other two counts also cover the interval only
 * @param recordedTotal the completions that workers have seen a majority acknowledge, so far
 * @param recordingLatency from sending a batch until a majority has acknowledged it
 * @param clusters empty, except in the log of an earlier release, whose coverage depends on it
 */
public record MetricsSample(
    long timeMillis,
    long elapsedMillis,
    long intervalMillis,
    long okCount,
    long failCount,
    long indeterminateCount,
    long recordedTotal,
    Latency transactionLatency,
    Latency recordingLatency,
    List<RecorderHealth> recorders,
    List<RoleUsage> roles,
    List<ClusterProgress> clusters)
    implements ControlRecord {
  public MetricsSample {
    // Absent from the histories of release 0.1.0.
    clusters = Objects.requireNonNullElse(clusters, List.of(new ClusterProgress(okCount, 1)));
  }

  /**
   * What the workers of one cluster did in the interval, as earlier releases logged it.
   *
   * @param appendOkCount the commits of transactions that have an append
   * @param runningProcessCount the worker processes that reported that they run the workload and
   *     can record
   */
  public record ClusterProgress(long appendOkCount, int runningProcessCount) {}

  /** Latency quantiles, {@link #UNMEASURED} for an interval without measurements. */
  public record Latency(long p50Micros, long p95Micros, long p99Micros, long maxMicros) {
    public static final Latency UNMEASURED = new Latency(0, 0, 0, 0);
  }

  /**
   * One recorder's state.
   *
   * @param active whether it has caught up and acknowledges batches
   * @param replacementAgent the agent to which it has moved, or null if it was never replaced
   */
  public record RecorderHealth(
      String name,
      boolean reachable,
      boolean active,
      long storedBytes,
      long freeBytes,
      @Nullable String replacementAgent) {}

  /**
   * The resources that the processes of one role use.
   *
   * @param cpuCores the sum over the processes; {@code maxCpuCores} is the busiest one's share
   * @param residentBytes the sum over the processes; {@code maxResidentBytes} is the largest share
   * @param maxMachineUtilization the busy fraction of the busiest machine that runs the role, with
   *     all its processes and its kernel
   * @param saturated whether the workers wait for the recorders or for their own carrier threads,
   *     or whether a machine of the database has no idle time
   */
  public record RoleUsage(
      TargetRole role,
      int processCount,
      double cpuCores,
      double maxCpuCores,
      long residentBytes,
      long maxResidentBytes,
      double maxMachineUtilization,
      boolean saturated) {}

  public long countTransactions() {
    return okCount + failCount + indeterminateCount;
  }

  /** Returns the transactions a second, of every outcome. */
  public double computeRate() {
    return countTransactions() * 1000.0 / Math.max(1, intervalMillis);
  }
}
