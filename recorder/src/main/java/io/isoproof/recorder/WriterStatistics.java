package io.isoproof.recorder;

import org.HdrHistogram.Histogram;

/**
 * Measurements of one {@link StreamWriter}.
 *
 * @param latencyMicros time from append to majority acknowledgement, for each batch acknowledged
 *     since the previous statistics were taken
 * @param longestStallMicros the longest time in the same interval, an ongoing stall included,
 *     during which a batch was pending and none was acknowledged
 */
public record WriterStatistics(Histogram latencyMicros, long longestStallMicros) {
  /** Combines the measurements of two writers or two intervals. */
  public WriterStatistics merge(WriterStatistics other) {
    Histogram merged = latencyMicros.copy();
    merged.add(other.latencyMicros);
    return new WriterStatistics(merged, Math.max(longestStallMicros, other.longestStallMicros));
  }

  @Override
  public String toString() {
    return "latency p50 %.2f ms, p99 %.2f ms, max %.1f ms; longest stall %.1f ms"
        .formatted(
            latencyMicros.getValueAtPercentile(50) / 1e3,
            latencyMicros.getValueAtPercentile(99) / 1e3,
            latencyMicros.getMaxValue() / 1e3,
            longestStallMicros / 1e3);
  }
}
