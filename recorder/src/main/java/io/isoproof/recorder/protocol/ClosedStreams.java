package io.isoproof.recorder.protocol;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The worker streams that were closed before the seal. A closed stream accepts no batch from its
 * writer. A coordinator then decides its <i>final length</i>, which covers every recorded batch.
 * The seal and the readers omit later batches, which a recorder that had not heard of the closure
 * may have stored. Closures only grow, by {@link #merge}.
 *
 * @param codes for each closed stream, 0 while it has no final length, and then that length plus 1
 */
public record ClosedStreams(StreamCounts codes) {
  public static final ClosedStreams NONE = new ClosedStreams(StreamCounts.EMPTY);

  /** Returns the closure of {@code streamIds}, without final lengths. */
  public static ClosedStreams createUndecided(Collection<Integer> streamIds) {
    Map<Integer, Long> codes = new TreeMap<>();
    streamIds.forEach(stream -> codes.put(stream, 0L));
    return new ClosedStreams(StreamCounts.copyOf(codes));
  }

  public static ClosedStreams createDecided(Map<Integer, Long> finalLengths) {
    Map<Integer, Long> codes = new TreeMap<>(finalLengths);
    codes.replaceAll((_, length) -> length + 1);
    return new ClosedStreams(StreamCounts.copyOf(codes));
  }

  /** Of two final lengths the greater counts, because a reader may have got that many batches. */
  public ClosedStreams merge(ClosedStreams other) {
    if (other.codes.size() == 0 || equals(other)) {
      return this;
    }
    Map<Integer, Long> merged = codes.toMap();
    other.codes.toMap().forEach((stream, code) -> merged.merge(stream, code, Math::max));
    return new ClosedStreams(StreamCounts.copyOf(merged));
  }

  public boolean isClosed(int stream) {
    return codes.containsStream(stream);
  }

  public OptionalLong findFinalLength(int stream) {
    long code = codes.getCount(stream);
    return code == 0 ? OptionalLong.empty() : OptionalLong.of(code - 1);
  }

  public List<Integer> listStreamIds() {
    return List.copyOf(codes.toMap().keySet());
  }

  /**
   * Returns {@code lengths} without the batches beyond a final length, and without empty streams.
   */
  public Map<Integer, Long> truncateLengths(Map<Integer, Long> lengths) {
    Map<Integer, Long> truncated = new TreeMap<>(lengths);
    truncated.replaceAll(
        (stream, length) -> Math.min(length, findFinalLength(stream).orElse(length)));
    truncated.values().removeIf(length -> length == 0);
    return truncated;
  }
}
