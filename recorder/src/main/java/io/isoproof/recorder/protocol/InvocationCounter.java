package io.isoproof.recorder.protocol;

import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.StreamRange;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;

/** The highest invocation count known for each stream. Owned by the replica's thread. */
public final class InvocationCounter {
  private final Int2LongMap countsByStream = new Int2LongOpenHashMap();
  private long total;

  public void update(int stream, long count) {
    long increase = count - countsByStream.get(stream);
    if (increase > 0) {
      countsByStream.put(stream, count);
      total += increase;
    }
  }

  public void updateAll(StreamCounts counts) {
    for (int i = 0; i < counts.size(); i++) {
      update(counts.getStreamAt(i), counts.getCountAt(i));
    }
  }

  /** Counts a batch. A malformed one has no invocations; the compactor reports it. */
  public void addBatch(Batch batch) {
    long end;
    try {
      end = batch.getInvocationEnd();
    } catch (HistoryFormatException _) {
      end = 0;
    }
    update(batch.stream(), end);
  }

  public void addSegment(Segment segment) {
    List<StreamRange> ranges = segment.getSummary().ranges();
    for (int index = 0; index < ranges.size(); index++) {
      update(ranges.get(index).stream(), segment.getInvocationEnd(index));
    }
  }

  public long getTotal() {
    return total;
  }

  public StreamCounts getCounts() {
    return StreamCounts.copyOf(countsByStream);
  }
}
