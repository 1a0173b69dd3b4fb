package io.isoproof.coordinator.supervisor;

import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.schedule.TargetRole;
import io.isoproof.workload.Histograms;
import io.isoproof.workload.WorkerStatus;
import io.isoproof.workload.WorkerStatus.Saturation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Adds up the workers' statuses between samples, for display only. Owned by the event loop.
 *
 * <p>Statuses and samples both come once a second, so a sample could catch none or two of a
 * process's statuses. Each status's counts are therefore spread over the second after its arrival.
 */
final class WorkloadMetrics {
  static final long STATUS_PERIOD_MILLIS = 1_000;

  /** Transactions by outcome. */
  record Counts(long okCount, long failCount, long indeterminateCount) {
    static final Counts ZERO = new Counts(0, 0, 0);

    Counts addScaled(Counts other, double factor) {
      return new Counts(
          okCount + (long) (other.okCount * factor),
          failCount + (long) (other.failCount * factor),
          indeterminateCount + (long) (other.indeterminateCount * factor));
    }

    long computeTotal() {
      return okCount + failCount + indeterminateCount;
    }
  }

  private record Increment(long arrivalMillis, Counts counts, Saturation saturation) {}

  private final Deque<Increment> recentIncrements = new ArrayDeque<>();
  private final Map<Integer, Counts> countsByStream = new HashMap<>();
  private final Map<Integer, Long> recordedCountByStream = new HashMap<>();
  private final Latencies transactionLatencies = new Latencies();
  private final Latencies recordingLatencies = new Latencies();
  private Counts expiredTotal = Counts.ZERO;
  private Counts sampledTotal = Counts.ZERO;
  private @Nullable String lastError;
  private long lastStatusMillis = Long.MIN_VALUE;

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
    lastStatusMillis = nowMillis;
    Counts counts = new Counts(status.okCount(), status.failCount(), status.indeterminateCount());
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
    recentIncrements.add(
        new Increment(nowMillis, counts.addScaled(previous, -1), status.saturation()));
    transactionLatencies.addHistogram(status.transactionLatencies());
    recordingLatencies.addHistogram(status.recordingLatencies());
    if (status.lastError() != null) {
      lastError = status.lastError();
    }
  }

  long getLastStatusMillis() {
    return lastStatusMillis;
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
    Counts difference = total.addScaled(sampledTotal, -1);
    sampledTotal = total;
    return difference;
  }

  /**
   * Returns the roles that limit at least half of the worker processes. Call it after {@link
   * #takeCounts}, which discards the statuses that are older than one period.
   */
  Set<TargetRole> findSaturatedRoles() {
    Set<TargetRole> roles = EnumSet.noneOf(TargetRole.class);
    if (isReportedByHalf(Saturation.RECORDERS)) {
      roles.add(TargetRole.RECORDER);
    }
    if (isReportedByHalf(Saturation.CARRIER_THREADS)) {
      roles.add(TargetRole.WORKER);
    }
    return roles;
  }

  private boolean isReportedByHalf(Saturation saturation) {
    long count = recentIncrements.stream().filter(each -> each.saturation() == saturation).count();
    return count > 0 && 2 * count >= recentIncrements.size();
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
