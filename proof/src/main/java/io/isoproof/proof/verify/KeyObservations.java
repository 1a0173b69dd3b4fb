package io.isoproof.proof.verify;

import io.isoproof.proof.verify.OrderedEdges.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** What the transactions of a cycle show about one key. The verifying thread owns an instance. */
final class KeyObservations {
  /** Receives the {@link OrderedEdges} on one key. Vertices are indexes into the cycle. */
  interface EdgeConsumer {
    void addEdges(DerivedEdge kind, List<Position> sources, List<Position> targets);
  }

  /** The kinds of data dependency. */
  enum DerivedEdge {
    WRITE_WRITE,
    SNAPSHOT_WRITE_WRITE,
    WRITE_READ,
    READ_WRITE
  }

  private static final int UNREAD = Integer.MAX_VALUE;

  private final List<ResolvedRead> reads = new ArrayList<>();
  private final Map<Integer, Range> readLengths = new HashMap<>();
  private final Map<String, Integer> writers = new HashMap<>();

  void addAppend(int vertex, String element) {
    writers.put(element, vertex);
  }

  void addRead(int vertex, ResolvedRead read) {
    addWitness(read);
    readLengths.merge(vertex, Range.of(read.elements().size()), Range::mergeWith);
  }

  void addWitness(ResolvedRead read) {
    reads.add(read);
  }

  /** Reports every edge on this key, or none if its reads establish no single order. */
  void deriveEdges(EdgeConsumer consumer) {
    ResolvedRead longest =
        reads.stream().max(Comparator.comparingInt(read -> read.elements().size())).orElse(null);
    if (longest == null || !reads.stream().allMatch(read -> read.isPrefixOf(longest))) {
      return;
    }
    Map<String, Integer> indexes = new HashMap<>();
    for (String element : longest.elements()) {
      if (indexes.put(element, indexes.size()) != null) {
        return;
      }
    }
    Map<Integer, Range> appendIndexes = new HashMap<>();
    writers.forEach(
        (element, writer) ->
            appendIndexes.merge(
                writer, Range.of(indexes.getOrDefault(element, UNREAD)), Range::mergeWith));
    List<Position> firstAppends = listPositions(appendIndexes, Range::minimum);
    List<Position> lastAppends = listPositions(appendIndexes, Range::maximum);
    List<Position> shortestReads = listPositions(readLengths, range -> range.minimum() - 1L);
    consumer.addEdges(DerivedEdge.WRITE_WRITE, firstAppends, lastAppends);
    consumer.addEdges(
        DerivedEdge.WRITE_READ, firstAppends, listPositions(readLengths, Range::maximum));
    consumer.addEdges(DerivedEdge.READ_WRITE, shortestReads, lastAppends);
    consumer.addEdges(
        DerivedEdge.SNAPSHOT_WRITE_WRITE,
        shortestReads.stream().filter(read -> appendIndexes.containsKey(read.vertex())).toList(),
        lastAppends);
  }

  private static List<Position> listPositions(
      Map<Integer, Range> ranges, ToLongFunction<Range> value) {
    return ranges.entrySet().stream()
        .map(entry -> new Position(entry.getKey(), value.applyAsLong(entry.getValue())))
        .toList();
  }

  private record Range(int minimum, int maximum) {
    static Range of(int value) {
      return new Range(value, value);
    }

    Range mergeWith(Range other) {
      return new Range(Math.min(minimum, other.minimum), Math.max(maximum, other.maximum));
    }
  }
}
