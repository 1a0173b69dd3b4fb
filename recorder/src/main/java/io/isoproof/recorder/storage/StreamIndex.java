package io.isoproof.recorder.storage;

import io.isoproof.recorder.protocol.StreamCounts;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The length of each stream's gapless prefix. Ranges behind a gap, which damage leaves, are kept
 * and count again once the gap is repaired. Owned by the replica's thread.
 */
final class StreamIndex {
  private final Int2LongMap lengths = new Int2LongOpenHashMap();

  /** For each stream with a gap: first sequence number to end, of the ranges behind the gap. */
  private final Map<Integer, NavigableMap<Long, Long>> detachedRanges = new HashMap<>();

  private long batchCount;

  long getLength(int stream) {
    return lengths.get(stream);
  }

  /** Returns the sum of all lengths. */
  long getBatchCount() {
    return batchCount;
  }

  StreamCounts getLengths() {
    return StreamCounts.copyOf(lengths);
  }

  void addRanges(StreamRanges ranges) {
    StreamCounts firsts = ranges.firstSequences();
    for (int i = 0; i < firsts.size(); i++) {
      addRange(firsts.getStreamAt(i), firsts.getCountAt(i), ranges.endSequences().getCountAt(i));
    }
  }

  void addRange(int stream, long firstSequence, long endSequence) {
    if (firstSequence > getLength(stream)) {
      addDetachedRange(stream, firstSequence, endSequence);
      return;
    }
    long length = Math.max(getLength(stream), endSequence);
    NavigableMap<Long, Long> detached = detachedRanges.get(stream);
    if (detached != null) {
      while (!detached.isEmpty() && detached.firstKey() <= length) {
        length = Math.max(length, detached.pollFirstEntry().getValue());
      }
      if (detached.isEmpty()) {
        detachedRanges.remove(stream);
      }
    }
    batchCount += length - lengths.put(stream, length);
  }

  /** Returns whether each range starts at its stream's length and repeats no stored batch. */
  boolean isExactContinuation(StreamRanges ranges) {
    StreamCounts firsts = ranges.firstSequences();
    for (int i = 0; i < firsts.size(); i++) {
      NavigableMap<Long, Long> detached = detachedRanges.get(firsts.getStreamAt(i));
      if (firsts.getCountAt(i) != getLength(firsts.getStreamAt(i))
          || (detached != null && detached.firstKey() < ranges.endSequences().getCountAt(i))) {
        return false;
      }
    }
    return true;
  }

  private void addDetachedRange(int stream, long firstSequence, long endSequence) {
    NavigableMap<Long, Long> detached =
        detachedRanges.computeIfAbsent(stream, _ -> new TreeMap<>());
    Map.Entry<Long, Long> previous = detached.floorEntry(firstSequence);
    long start =
        previous != null && previous.getValue() >= firstSequence
            ? previous.getKey()
            : firstSequence;
    detached.merge(start, endSequence, Math::max);
  }
}
