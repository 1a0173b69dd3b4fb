package io.isoproof.recorder.storage;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.Segments;
import io.isoproof.recorder.protocol.StreamCounts;
import io.isoproof.recorder.protocol.StreamIds;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.List;

/** The consecutive batches of each stream that one file holds. Both parts list the same streams. */
record StreamRanges(StreamCounts firstSequences, StreamCounts endSequences) {
  /** Collects ranges from batches. Confined to one thread. */
  static final class Builder {
    private final Int2LongMap firstSequences = new Int2LongOpenHashMap();
    private final Int2LongMap endSequences = new Int2LongOpenHashMap();

    /** Returns whether {@code batch} is the first of its stream or follows the last one. */
    boolean canAdd(Batch batch) {
      return endSequences.getOrDefault(batch.stream(), batch.sequence()) == batch.sequence();
    }

    void add(Batch batch) {
      addRange(batch.stream(), batch.sequence(), batch.sequence() + 1);
    }

    void addRange(int stream, long firstSequence, long endSequence) {
      firstSequences.putIfAbsent(stream, firstSequence);
      endSequences.put(stream, endSequence);
    }

    StreamRanges build() {
      return new StreamRanges(
          StreamCounts.copyOf(firstSequences), StreamCounts.copyOf(endSequences));
    }
  }

  static StreamRanges of(List<Batch> batches) {
    Builder builder = new Builder();
    batches.forEach(builder::add);
    return builder.build();
  }

  static StreamRanges of(Segment segment) {
    Builder builder = new Builder();
    segment
        .getSummary()
        .ranges()
        .forEach(range -> builder.addRange(range.stream(), range.from(), range.to()));
    return builder.build();
  }

  /** Verifies every checksum of a segment file, and returns its ranges. */
  static StreamRanges ofVerifiedSegment(byte[] contents) {
    Segments.verify(contents);
    return of(Segment.ofArray(contents));
  }

  /** Returns whether the ranges include the batch that {@code sequences} lists for any stream. */
  boolean containsAny(StreamCounts sequences) {
    int index = 0;
    for (int listedIndex = 0; listedIndex < sequences.size(); listedIndex++) {
      int stream = sequences.getStreamAt(listedIndex);
      while (index < firstSequences.size() && firstSequences.getStreamAt(index) < stream) {
        index++;
      }
      if (index < firstSequences.size()
          && firstSequences.getStreamAt(index) == stream
          && sequences.getCountAt(listedIndex) < endSequences.getCountAt(index)
          && sequences.getCountAt(listedIndex) >= firstSequences.getCountAt(index)) {
        return true;
      }
    }
    return false;
  }

  /** Control streams never share a file with worker streams. */
  boolean isControl() {
    return firstSequences.size() > 0 && StreamIds.isControl(firstSequences.getStreamAt(0));
  }
}
