package io.isoproof.benchmarks.overhead;

import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.recorder.WriterStatistics;
import io.isoproof.workload.Histograms;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;

/** Acknowledges each batch without sending or storing it. Thread-safe. */
final class DiscardingWriter implements StreamWriter {
  private final ExecutorService acknowledger = Executors.newSingleThreadExecutor();
  private final Listener listener;
  private final AtomicLong invocationTotal;
  private long batchCount;

  /** Creates a writer that adds to {@code invocationTotal}, which all such writers share. */
  DiscardingWriter(Listener listener, AtomicLong invocationTotal) {
    this.invocationTotal = invocationTotal;
    this.listener = listener;
  }

  @Override
  public synchronized long append(byte[] batch, InvocationCounts counts) {
    long sequence = batchCount++;
    long total = invocationTotal.addAndGet(counts.computeSum());
    acknowledger.execute(() -> listener.onAcknowledged(sequence + 1, InvocationCounts.of(total)));
    return sequence;
  }

  @Override
  public boolean awaitAcknowledged(Duration timeout) {
    return true;
  }

  @Override
  public WriterStatistics takeStatistics() {
    return new WriterStatistics(new Histogram(Histograms.SIGNIFICANT_DIGITS), 0);
  }

  @Override
  public void close() {
    acknowledger.shutdown();
  }
}
