package io.isoproof.workload.worker;

import io.isoproof.history.Outcome;
import io.isoproof.workload.Histograms;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Counts one process's transactions. Thread-safe. */
final class WorkerMetrics {
  private final AtomicLongArray outcomeCounts = new AtomicLongArray(Outcome.values().length);
  private final AtomicLong sweptKeyCount = new AtomicLong();
  private final Recorder latencies = new Recorder(Histograms.SIGNIFICANT_DIGITS);
  private final AtomicReference<@Nullable String> lastError = new AtomicReference<>();

  void countTransaction(Outcome outcome, long latencyMicros) {
    outcomeCounts.incrementAndGet(outcome.getCode());
    latencies.recordValue(latencyMicros);
  }

  void countSweptKeys(int keyCount) {
    sweptKeyCount.addAndGet(keyCount);
  }

  long getSweptKeyCount() {
    return sweptKeyCount.get();
  }

  void reportError(String error) {
    lastError.set(error);
  }

  long getCount(Outcome outcome) {
    return outcomeCounts.get(outcome.getCode());
  }

  Histogram takeLatencies() {
    return latencies.getIntervalHistogram();
  }

  @Nullable String takeLastError() {
    return lastError.getAndSet(null);
  }
}
