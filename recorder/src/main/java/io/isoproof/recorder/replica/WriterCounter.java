package io.isoproof.recorder.replica;

import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.time.Duration;

/** Counts the streams whose writers sent a message recently. Owned by the replica's thread. */
final class WriterCounter {
  private static final long WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

  private final IntSet currentStreams = new IntOpenHashSet();
  private int previousCount;
  private long windowStartNanos;

  WriterCounter(long nowNanos) {
    windowStartNanos = nowNanos;
  }

  void addMessage(int stream, long nowNanos) {
    if (nowNanos - windowStartNanos > WINDOW_NANOS) {
      previousCount = currentStreams.size();
      currentStreams.clear();
      windowStartNanos = nowNanos;
    }
    currentStreams.add(stream);
  }

  int getCount() {
    return Math.max(previousCount, currentStreams.size());
  }
}
