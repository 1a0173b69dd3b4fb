package io.isoproof.coordinator.sweep;

import io.isoproof.run.log.ClusterSwept.ReadTimes;
import io.isoproof.workload.Histograms;
import io.isoproof.workload.ReadTiming;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** Adds up how long the reads of all keys took on one node. Owned by the event loop. */
final class NodeReadTimes {
  private final long startMillis;
  private final Histogram latencies = new Histogram(Histograms.SIGNIFICANT_DIGITS);
  private long endMillis;

  NodeReadTimes(long startMillis) {
    this.startMillis = startMillis;
    endMillis = startMillis;
  }

  /** Adds the {@code timing} of a task whose result arrived at {@code nowMillis}. */
  void addTiming(ReadTiming timing, long nowMillis) {
    endMillis = Math.max(endMillis, nowMillis - timing.idleMillis());
    latencies.add(Histograms.decodeHistogram(timing.latencies()));
  }

  /** Returns null if the node has answered no request. */
  @Nullable ReadTimes summarizeTimes() {
    return latencies.getTotalCount() == 0
        ? null
        : new ReadTimes(
            endMillis - startMillis,
            latencies.getTotalCount(),
            latencies.getValueAtPercentile(50),
            latencies.getValueAtPercentile(99));
  }
}
