package io.isoproof.benchmarks.overhead;

import io.isoproof.recorder.StreamWriter;
import io.isoproof.recorder.WriterStatistics;
import io.isoproof.workload.Histograms;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.HdrHistogram.Histogram;

/** Acknowledges each batch without sending or storing it. Thread-safe. */
final class DiscardingWriter implements StreamWriter {
  private final ExecutorService acknowledger = Executors.newSingleThreadExecutor();
  private final Listener listener;
  private long batchCount;
  private long invocationTotal;

  DiscardingWriter(Listener listener) {
    this.listener = listener;
  }

  @Override
  public synchronized long append(byte[] batch, int invocationCount) {
    long sequence = batchCount++;
    invocationTotal += invocationCount;
    long total = invocationTotal;
    acknowledger.execute(() -> listener.onAcknowledged(sequence + 1, total));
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
