package io.isoproof.coordinator.supervisor;

import io.isoproof.run.log.MetricsSample;
import io.isoproof.workload.ActivityTracker;
import io.isoproof.workload.Histograms;
import io.isoproof.workload.WorkerStatus;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the workers' statuses between samples. Owned by the event loop.
 *
 * <p>Statuses and samples both come once a second, so a sample could catch none or two of a
 * process's statuses. Each status's counts are therefore spread over the second after its arrival.
 */
final class WorkloadMetrics {
  static final long STATUS_PERIOD_MILLIS = 1_000;

  /** Exceeds the longest interval between the reports of an agent. */
  private static final long MAX_STATUS_INTERVAL_MILLIS = 4_000;

  /** Transactions by outcome. */
  record Counts(long okCount, long failCount, long indeterminateCount, long appendOkCount) {
    static final Counts ZERO = new Counts(0, 0, 0, 0);

    Counts addScaled(Counts other, double factor) {
      return new Counts(
          okCount + (long) (other.okCount * factor),
          failCount + (long) (other.failCount * factor),
          indeterminateCount + (long) (other.indeterminateCount * factor),
          appendOkCount + (long) (other.appendOkCount * factor));
    }

    long computeTotal() {
      return okCount + failCount + indeterminateCount;
    }
  }

  private record Increment(long arrivalMillis, Counts counts) {}

  /** The counts of one cluster. */
  private static final class ClusterCounts {
    final Deque<Increment> recentIncrements = new ArrayDeque<>();
    final Set<Integer> runningStreams = new HashSet<>();
    Counts lastDifference = Counts.ZERO;
    private Counts expiredTotal = Counts.ZERO;
    private Counts sampledTotal = Counts.ZERO;

    Counts takeCounts(long nowMillis) {
      while (!recentIncrements.isEmpty()
          && recentIncrements.getFirst().arrivalMillis() <= nowMillis - STATUS_PERIOD_MILLIS) {
        expiredTotal = expiredTotal.addScaled(recentIncrements.removeFirst().counts(), 1);
      }
      Counts total = expiredTotal;
      for (Increment increment : recentIncrements) {
        total =
            total.addScaled(
                increment.counts(),
                (nowMillis - increment.arrivalMillis()) / (double) STATUS_PERIOD_MILLIS);
      }
      lastDifference = total.addScaled(sampledTotal, -1);
      sampledTotal = total;
      return lastDifference;
    }
  }

  private final Map<Integer, ClusterCounts> countsByCluster = new HashMap<>();
  private final Map<Integer, Integer> clusterIndexByStream = new HashMap<>();

  private final Map<Integer, Counts> countsByStream = new HashMap<>();
  private final Map<Integer, Long> recordedCountByStream = new HashMap<>();
  private final Map<Integer, Long> arrivalMillisByStream = new HashMap<>();
  private final Map<Integer, Long> clockMillisByStream = new HashMap<>();
  private final Map<Integer, Long> resumeMillisByStream = new HashMap<>();
  private final Map<Integer, Long> backlogEndMillisByStream = new HashMap<>();
  private final Latencies transactionLatencies = new Latencies();
  private final Latencies recordingLatencies = new Latencies();
  private @Nullable String lastError;

  /** The predecessor's last total and all growth since. It includes streams that report no more. */
  private long minRecordedTotal;

  void inheritRecordedTotal(List<MetricsSample> predecessorSamples) {
    minRecordedTotal =
        predecessorSamples.isEmpty() ? 0 : predecessorSamples.getLast().recordedTotal();
  }

  /** Registers a stream whose transactions so far belong to a predecessor's samples. */
  void addInheritedStream(int streamId, long recordedCount) {
    recordedCountByStream.put(streamId, recordedCount);
  }

  void addStatus(WorkerStatus status, long nowMillis) {
    Counts counts =
        new Counts(
            status.okCount(),
            status.failCount(),
            status.indeterminateCount(),
            status.appendOkCount());
    boolean isFirstAfterTakeover =
        !countsByStream.containsKey(status.streamId())
            && recordedCountByStream.containsKey(status.streamId());
    Counts previous =
        countsByStream.getOrDefault(status.streamId(), isFirstAfterTakeover ? counts : Counts.ZERO);
    if (!isFirstAfterTakeover) {
      minRecordedTotal += Math.max(0, status.recordedCount() - getRecordedCount(status.streamId()));
    }
    recordedCountByStream.merge(status.streamId(), status.recordedCount(), Math::max);
    if (counts.computeTotal() < previous.computeTotal()) {
      return; // The agent resent a report.
    }
    countsByStream.put(status.streamId(), counts);
    ClusterCounts cluster = getCluster(clusterIndexByStream.getOrDefault(status.streamId(), 0));
    boolean hasSweepCounts =
        status.phase() == WorkerStatus.Phase.SWEEPING || status.lastResult() != null;
    boolean isDelayed = recordArrival(status.streamId(), nowMillis, isFirstAfterTakeover);
    boolean followsPause = recordStatusTime(status);
    if (!isDelayed
        && !followsPause
        && ((status.phase() == WorkerStatus.Phase.RUNNING && status.isRecording())
            || (!hasSweepCounts && counts.computeTotal() > previous.computeTotal()))) {
      cluster.runningStreams.add(status.streamId());
    }
    Counts increment = counts.addScaled(previous, -1);
    if (isDelayed) {
      // These appends committed at unknown times, so they cannot count toward a coverage window.
      increment =
          new Counts(increment.okCount(), increment.failCount(), increment.indeterminateCount(), 0);
    }
    cluster.recentIncrements.add(new Increment(nowMillis, increment));
    transactionLatencies.addHistogram(status.transactionLatencies());
    recordingLatencies.addHistogram(status.recordingLatencies());
    if (status.lastError() != null) {
      lastError = status.lastError();
    }
  }

  /**
   * Returns whether a sample may date {@code status} within a pause of its process. The process's
   * own record has the time in which it ran.
   */
  private boolean recordStatusTime(WorkerStatus status) {
    Long previousMillis = clockMillisByStream.put(status.streamId(), status.clockMillis());
    if (previousMillis != null
        && status.clockMillis() - previousMillis > ActivityTracker.MAX_TIMELY_INTERVAL_MILLIS) {
      resumeMillisByStream.put(status.streamId(), status.clockMillis());
    }
    Long resumeMillis = resumeMillisByStream.get(status.streamId());
    return resumeMillis != null && status.clockMillis() - resumeMillis < 2 * STATUS_PERIOD_MILLIS;
  }

  /** Returns whether the status may be part of the backlog that follows a silence or a takeover. */
  private boolean recordArrival(int streamId, long nowMillis, boolean isFirstAfterTakeover) {
    Long previousMillis = arrivalMillisByStream.put(streamId, nowMillis);
    if (isFirstAfterTakeover
        || (previousMillis != null && nowMillis - previousMillis > MAX_STATUS_INTERVAL_MILLIS)) {
      backlogEndMillisByStream.put(streamId, nowMillis + STATUS_PERIOD_MILLIS);
    }
    return nowMillis < backlogEndMillisByStream.getOrDefault(streamId, Long.MIN_VALUE);
  }

  long getRecordedCount(int streamId) {
    return recordedCountByStream.getOrDefault(streamId, 0L);
  }

  long computeRecordedTotal() {
    return Math.max(
        minRecordedTotal, recordedCountByStream.values().stream().mapToLong(Long::longValue).sum());
  }

  /** Returns the counts since the previous call. */
  Counts takeCounts(long nowMillis) {
    Counts total = Counts.ZERO;
    for (ClusterCounts cluster : countsByCluster.values()) {
      total = total.addScaled(cluster.takeCounts(nowMillis), 1);
    }
    return total;
  }

  void assignCluster(int streamId, int clusterIndex) {
    clusterIndexByStream.put(streamId, clusterIndex);
  }

  private ClusterCounts getCluster(int clusterIndex) {
    return countsByCluster.computeIfAbsent(clusterIndex, _ -> new ClusterCounts());
  }

  /**
   * Returns each cluster's part of the last {@link #takeCounts}, and how many of its processes have
   * reported work since the previous call.
   */
  List<MetricsSample.ClusterProgress> takeClusterProgress(int clusterCount) {
    List<MetricsSample.ClusterProgress> progress =
        IntStream.range(0, clusterCount)
            .mapToObj(this::getCluster)
            .map(
                cluster ->
                    new MetricsSample.ClusterProgress(
                        cluster.lastDifference.appendOkCount(), cluster.runningStreams.size()))
            .toList();
    countsByCluster.values().forEach(cluster -> cluster.runningStreams.clear());
    return progress;
  }

  MetricsSample.Latency takeTransactionLatency() {
    return transactionLatencies.takeLatency();
  }

  MetricsSample.Latency takeRecordingLatency() {
    return recordingLatencies.takeLatency();
  }

  /** Returns the latest plugin error since the previous call. */
  Optional<String> takeLastError() {
    Optional<String> error = Optional.ofNullable(lastError);
    lastError = null;
    return error;
  }

  /** The latencies that arrived since the previous sample. */
  private static final class Latencies {
    private final Histogram histogram = new Histogram(Histograms.SIGNIFICANT_DIGITS);
    private MetricsSample.Latency previous = MetricsSample.Latency.UNMEASURED;

    void addHistogram(String encodedHistogram) {
      histogram.add(Histograms.decodeHistogram(encodedHistogram));
    }

    /**
     * If nothing arrived, the sample's counts all come from the previous interval's statuses, so it
     * gets their latency too.
     */
    MetricsSample.Latency takeLatency() {
      MetricsSample.Latency current =
          new MetricsSample.Latency(
              histogram.getValueAtPercentile(50),
              histogram.getValueAtPercentile(95),
              histogram.getValueAtPercentile(99),
              histogram.getMaxValue());
      MetricsSample.Latency result = histogram.getTotalCount() == 0 ? previous : current;
      previous = current;
      histogram.reset();
      return result;
    }
  }
}
