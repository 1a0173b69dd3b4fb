package io.isoproof.history.run;

import io.isoproof.history.batch.Batch;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.StreamRange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Set operations on ranges of batches. */
final class StreamRanges {
  private StreamRanges() {}

  /** Returns the union as the fewest ranges, ordered by stream and sequence. */
  static List<StreamRange> mergeRanges(Stream<StreamRange> ranges) {
    Map<Integer, List<StreamRange>> rangesByStream =
        new TreeMap<>(ranges.collect(Collectors.groupingBy(StreamRange::stream)));
    List<StreamRange> merged = new ArrayList<>();
    for (List<StreamRange> streamRanges : rangesByStream.values()) {
      streamRanges.sort(Comparator.comparingLong(StreamRange::from));
      merged.add(streamRanges.getFirst());
      for (StreamRange range : streamRanges) {
        StreamRange last = merged.getLast();
        if (range.from() > last.to()) {
          merged.add(range);
        } else if (range.to() > last.to()) {
          merged.set(merged.size() - 1, new StreamRange(last.stream(), last.from(), range.to()));
        }
      }
    }
    return merged;
  }

  /** Returns the union of the batches that {@code segments} hold. */
  static List<StreamRange> getCoverage(Stream<Segment> segments) {
    return mergeRanges(segments.flatMap(segment -> segment.getSummary().ranges().stream()));
  }

  /** Returns whether {@code segments} lack a batch that precedes one that they hold. */
  static boolean hasHole(Stream<Segment> segments) {
    return getCoverage(segments).stream().anyMatch(range -> range.from() > 0);
  }

  /** Returns whether {@code segments} together hold the first batches of each stream. */
  static boolean coversBatches(Stream<Segment> segments, Map<Integer, Long> batchCounts) {
    Map<Integer, Long> prefixLengths =
        getCoverage(segments).stream()
            .filter(range -> range.from() == 0)
            .collect(Collectors.toMap(StreamRange::stream, StreamRange::to));
    return coversLengths(prefixLengths, batchCounts);
  }

  /** Returns those of {@code batches} that are in {@code ranges}, which has one range a stream. */
  static List<Batch> selectBatches(List<Batch> batches, List<StreamRange> ranges) {
    Map<Integer, StreamRange> rangesByStream =
        ranges.stream().collect(Collectors.toMap(StreamRange::stream, range -> range));
    return batches.stream()
        .filter(
            batch -> {
              StreamRange range = rangesByStream.get(batch.stream());
              return range != null && range.contains(batch.sequence());
            })
        .toList();
  }

  static boolean coversLengths(Map<Integer, Long> prefixLengths, Map<Integer, Long> batchCounts) {
    return batchCounts.entrySet().stream()
        .allMatch(entry -> prefixLengths.getOrDefault(entry.getKey(), 0L) >= entry.getValue());
  }
}
