package io.isoproof.workload.worker;

import io.isoproof.api.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.workload.Histograms;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Counts one process's transactions. Thread-safe. */
final class WorkerMetrics {
  private static final long MAX_LATENCY_MICROS = TimeUnit.HOURS.toMicros(2);

  private final AtomicLongArray outcomeCounts = new AtomicLongArray(Outcome.values().length);
  private final AtomicLong appendOkCount = new AtomicLong();
  private final AtomicLong sweptKeyCount = new AtomicLong();

  /** Has a fixed range: concurrent resizing can leave a histogram that cannot be decoded. */
  private final Recorder latencies =
      new Recorder(MAX_LATENCY_MICROS, Histograms.SIGNIFICANT_DIGITS);

  private final AtomicReference<@Nullable String> lastError = new AtomicReference<>();

  void countTransaction(Outcome outcome, long latencyMicros) {
    outcomeCounts.incrementAndGet(outcome.getCode());
    latencies.recordValue(Math.min(latencyMicros, MAX_LATENCY_MICROS));
  }

  void countWorkloadCommit(Invocation invocation) {
    if (invocation.hasOperation(MicroOperation.Append.class)) {
      appendOkCount.incrementAndGet();
    }
  }

  long getAppendOkCount() {
    return appendOkCount.get();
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

  /** Returns the latencies since the last call, in a histogram no larger than they need. */
  Histogram takeLatencies() {
    Histogram histogram = new Histogram(Histograms.SIGNIFICANT_DIGITS);
    histogram.add(latencies.getIntervalHistogram());
    return histogram;
  }

  @Nullable String takeLastError() {
    return lastError.getAndSet(null);
  }
}
