package io.isoproof.history.run;

import io.isoproof.history.segment.Segment;
import io.isoproof.history.segment.StreamRange;
import io.isoproof.history.storage.Seal;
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

  /** Returns whether {@code segments} together hold every batch that {@code seal} lists. */
  static boolean coversSeal(Stream<Segment> segments, Seal seal) {
    Map<Integer, Long> prefixLengths =
        getCoverage(segments).stream()
            .filter(range -> range.from() == 0)
            .collect(Collectors.toMap(StreamRange::stream, StreamRange::to));
    return seal.batchCounts().entrySet().stream()
        .allMatch(entry -> prefixLengths.getOrDefault(entry.getKey(), 0L) >= entry.getValue());
  }
}
