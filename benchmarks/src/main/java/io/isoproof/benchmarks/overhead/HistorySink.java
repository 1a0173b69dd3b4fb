package io.isoproof.benchmarks.overhead;

import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.recorder.RecordingException;
import io.isoproof.recorder.RoundTrip;
import io.isoproof.recorder.StampClock;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.recorder.WriterStatistics;
import io.isoproof.recorder.network.NetworkStreamWriter;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** A destination of streams that counts the invocations sent to it. Thread-safe. */
final class HistorySink {
  private interface WriterFactory {
    StreamWriter openWriter(int streamId, StampClock clock, StreamWriter.Listener listener);
  }

  private final WriterFactory factory;
  private final AtomicLong invocationCount = new AtomicLong();

  private HistorySink(WriterFactory factory) {
    this.factory = factory;
  }

  static HistorySink createRecording(RecorderGroup group) {
    return new HistorySink(
        (streamId, clock, listener) -> new NetworkStreamWriter(group, streamId, clock, listener));
  }

  static HistorySink createDiscarding() {
    AtomicLong invocationTotal = new AtomicLong();
    return new HistorySink((_, _, listener) -> new DiscardingWriter(listener, invocationTotal));
  }

  long getInvocationCount() {
    return invocationCount.get();
  }

  /** Opens a writer that adds {@code totalOffset} to the invocation totals that it reports. */
  StreamWriter openWriter(
      int streamId, StampClock clock, StreamWriter.Listener listener, long totalOffset) {
    return new CountingWriter(
        factory.openWriter(streamId, clock, new OffsetListener(listener, totalOffset)),
        invocationCount);
  }

  private record OffsetListener(StreamWriter.Listener target, long offset)
      implements StreamWriter.Listener {
    @Override
    public void onAcknowledged(long batchCount, InvocationCounts counts) {
      target.onAcknowledged(batchCount, counts.addCounts(InvocationCounts.of(offset)));
    }

    @Override
    public void onRoundTrip(RoundTrip roundTrip) {
      target.onRoundTrip(roundTrip);
    }

    @Override
    public void onFailed(RecordingException exception) {
      target.onFailed(exception);
    }
  }

  private record CountingWriter(StreamWriter target, AtomicLong counter) implements StreamWriter {
    @Override
    public long append(byte[] batch, InvocationCounts counts) {
      counter.addAndGet(counts.computeSum());
      return target.append(batch, counts);
    }

    @Override
    public boolean awaitAcknowledged(Duration timeout) throws InterruptedException {
      return target.awaitAcknowledged(timeout);
    }

    @Override
    public WriterStatistics takeStatistics() {
      return target.takeStatistics();
    }

    @Override
    public void close() {
      target.close();
    }
  }
}
