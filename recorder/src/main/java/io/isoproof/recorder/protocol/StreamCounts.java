package io.isoproof.recorder.protocol;

import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A count for each stream, such as its length in batches; 0 for an absent stream. Immutable. */
public final class StreamCounts {
  public static final StreamCounts EMPTY = new StreamCounts(new int[0], new long[0]);

  private final int[] streams;
  private final long[] counts;

  /** Takes ownership of the arrays. {@code streams} must be strictly ascending. */
  public StreamCounts(int[] streams, long[] counts) {
    this.streams = streams;
    this.counts = counts;
  }

  public static StreamCounts copyOf(Map<Integer, Long> countsByStream) {
    Map<Integer, Long> sorted = new TreeMap<>(countsByStream);
    return new StreamCounts(
        sorted.keySet().stream().mapToInt(Integer::intValue).toArray(),
        sorted.values().stream().mapToLong(Long::longValue).toArray());
  }

  public int size() {
    return streams.length;
  }

  /** Returns the stream ID at {@code index}, in ascending order. */
  public int getStreamAt(int index) {
    return streams[index];
  }

  public long getCountAt(int index) {
    return counts[index];
  }

  public long getCount(int stream) {
    int index = Arrays.binarySearch(streams, stream);
    return index < 0 ? 0 : counts[index];
  }

  public boolean containsStream(int stream) {
    return Arrays.binarySearch(streams, stream) >= 0;
  }

  public long getTotal() {
    return Arrays.stream(counts).sum();
  }

  public SortedMap<Integer, Long> toMap() {
    SortedMap<Integer, Long> countsByStream = new TreeMap<>();
    for (int i = 0; i < streams.length; i++) {
      countsByStream.put(streams[i], counts[i]);
    }
    return countsByStream;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StreamCounts that
        && Arrays.equals(streams, that.streams)
        && Arrays.equals(counts, that.counts);
  }

  @Override
  public int hashCode() {
    return 31 * Arrays.hashCode(streams) + Arrays.hashCode(counts);
  }

  @Override
  public String toString() {
    return toMap().toString();
  }
}
