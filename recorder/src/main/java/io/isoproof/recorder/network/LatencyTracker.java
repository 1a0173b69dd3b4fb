package io.isoproof.recorder.network;

import io.isoproof.recorder.WriterStatistics;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.concurrent.TimeUnit;
import org.HdrHistogram.Histogram;

/** Measures acknowledgement latency and stalls of one stream. Guarded by its writer's lock. */
final class LatencyTracker {
  private static final int SIGNIFICANT_DIGITS = 2;

  private final LongArrayFIFOQueue pendingAppendNanos = new LongArrayFIFOQueue();
  private Histogram latencyMicros = new Histogram(SIGNIFICANT_DIGITS);
  private long progressNanos;
  private long longestStallNanos;

  void recordAppend(long nowNanos) {
    if (pendingAppendNanos.isEmpty()) {
      progressNanos = nowNanos;
    }
    pendingAppendNanos.enqueue(nowNanos);
  }

  /** Records the acknowledgement of the {@code batchCount} oldest pending batches. */
  void recordAcknowledgement(long batchCount, long nowNanos) {
    updateLongestStall(nowNanos);
    progressNanos = nowNanos;
    for (long i = 0; i < batchCount; i++) {
      latencyMicros.recordValue(
          TimeUnit.NANOSECONDS.toMicros(nowNanos - pendingAppendNanos.dequeueLong()));
    }
  }

  WriterStatistics takeStatistics(long nowNanos) {
    updateLongestStall(nowNanos);
    WriterStatistics statistics =
        new WriterStatistics(latencyMicros, TimeUnit.NANOSECONDS.toMicros(longestStallNanos));
    latencyMicros = new Histogram(SIGNIFICANT_DIGITS);
    longestStallNanos = 0;
    return statistics;
  }

  private void updateLongestStall(long nowNanos) {
    if (!pendingAppendNanos.isEmpty()) {
      longestStallNanos = Math.max(longestStallNanos, nowNanos - progressNanos);
    }
  }
}
