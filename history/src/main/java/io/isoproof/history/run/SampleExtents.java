package io.isoproof.history.run;

import io.isoproof.history.ClockSample;
import io.isoproof.history.batch.ClockId;
import io.isoproof.history.segment.ClockSamples;
import io.isoproof.history.segment.SegmentSummary;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;

/**
 * The range of each clock's readings in each block, and of each stream's stamps in all samples. One
 * thread adds blocks, and any thread may query an instance after the last one.
 */
final class SampleExtents {
  private final Map<ClockId, List<BlockRange>> rangesByClock = new HashMap<>();
  private final Map<Integer, Range> stampsByStream = new HashMap<>();

  /** A closed interval of readings or stamps. The bounds are doubles, so that no sum overflows. */
  record Range(double min, double max) {
    Range mergeWith(Range other) {
      return new Range(Math.min(min, other.min), Math.max(max, other.max));
    }

    boolean overlaps(Range other) {
      return min <= other.max && other.min <= max;
    }

    /** Returns the union of {@code ranges}, as disjoint ranges in ascending order. */
    static List<Range> mergeOverlaps(List<Range> ranges) {
      List<Range> merged = new ArrayList<>();
      for (Range range : ranges.stream().sorted(Comparator.comparingDouble(Range::min)).toList()) {
        boolean overlapsLast = !merged.isEmpty() && merged.getLast().overlaps(range);
        merged.add(overlapsLast ? merged.removeLast().mergeWith(range) : range);
      }
      return merged;
    }
  }

  private record BlockRange(int blockIndex, Range readings) {}

  void addBlock(int blockIndex, SegmentSummary summary, ClockSamples samples) {
    long[] minReadings = samples.computeMinReadings();
    for (int index = 0; index < minReadings.length; index++) {
      ClockSample last = summary.lastSamples().get(index);
      rangesByClock
          .computeIfAbsent(ClockId.of(last), _ -> new ArrayList<>())
          .add(
              new BlockRange(
                  blockIndex, new Range((double) minReadings[index], (double) last.reading())));
    }
    for (int index = 0; index < summary.ranges().size(); index++) {
      List<ClockSample> streamSamples = samples.getSamples(index);
      if (!streamSamples.isEmpty()) {
        stampsByStream.merge(
            summary.ranges().get(index).stream(),
            new Range(
                (double) streamSamples.getFirst().sendStamp(),
                (double) streamSamples.getLast().receiveStamp()),
            Range::mergeWith);
      }
    }
  }

  /** Returns how far {@code stream} has samples after {@code stamp}, or 0. */
  double getMicrosAfter(int stream, long stamp) {
    Range stamps = stampsByStream.get(stream);
    return stamps == null ? 0 : Math.max(0, stamps.max() - (double) stamp);
  }

  /** Returns how far {@code stream} has samples before {@code stamp}, or 0. */
  double getMicrosBefore(int stream, long stamp) {
    Range stamps = stampsByStream.get(stream);
    return stamps == null ? 0 : Math.max(0, (double) stamp - stamps.min());
  }

  /** Returns the clocks with a sample in or before {@code blockIndex}, and one in or after it. */
  List<ClockId> listClocks(int blockIndex) {
    return rangesByClock.entrySet().stream()
        .filter(
            entry ->
                entry.getValue().getFirst().blockIndex() <= blockIndex
                    && blockIndex <= entry.getValue().getLast().blockIndex())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns, for each of {@code readings}, the blocks from the first to the last that has one. */
  BitSet selectBlocks(ClockId clock, List<Range> readings) {
    BitSet blockIndexes = new BitSet();
    for (Range range : readings) {
      IntSummaryStatistics indexes =
          rangesByClock.getOrDefault(clock, List.of()).stream()
              .filter(block -> block.readings().overlaps(range))
              .mapToInt(BlockRange::blockIndex)
              .summaryStatistics();
      if (indexes.getCount() > 0) {
        blockIndexes.set(indexes.getMin(), indexes.getMax() + 1);
      }
    }
    return blockIndexes;
  }
}
