package io.isoproof.recorder.replica;

import io.isoproof.recorder.protocol.StreamCounts;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/** The highest invocation count that each stream reported. Owned by the replica's thread. */
final class InvocationCounter {
  private final Int2LongMap countsByStream = new Int2LongOpenHashMap();
  private long total;

  void update(int stream, long count) {
    long increase = count - countsByStream.get(stream);
    if (increase > 0) {
      countsByStream.put(stream, count);
      total += increase;
    }
  }

  void updateAll(StreamCounts counts) {
    for (int i = 0; i < counts.size(); i++) {
      update(counts.getStreamAt(i), counts.getCountAt(i));
    }
  }

  long getTotal() {
    return total;
  }

  StreamCounts getCounts() {
    return StreamCounts.copyOf(countsByStream);
  }
}
