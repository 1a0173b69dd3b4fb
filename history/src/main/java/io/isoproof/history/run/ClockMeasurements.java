package io.isoproof.history.run;

import io.isoproof.history.ClockMeasurement;
import io.isoproof.history.ClockSample;
import io.isoproof.history.segment.ClockSamples;
import io.isoproof.history.segment.Segment;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Selects the clock measurements that a report plots. */
final class ClockMeasurements {
  private static final int MAX_BLOCK_COUNT = 200;
  private static final int MAX_MEASUREMENT_COUNT = 4_000;

  private ClockMeasurements() {}

  static List<ClockMeasurement> selectMeasurements(List<StoredBlock> blocks) {
    List<StoredBlock> selectedBlocks = selectEvenly(blocks, MAX_BLOCK_COUNT).toList();
    int countPerBlock = MAX_MEASUREMENT_COUNT / Math.max(1, selectedBlocks.size());
    return selectedBlocks.parallelStream()
        .map(block -> block.readSection(Segment::readClockSamples))
        .flatMap(samples -> selectSamples(samples, countPerBlock))
        .map(ClockMeasurements::toMeasurement)
        .sorted(Comparator.comparingLong(ClockMeasurement::wallMicros))
        .toList();
  }

  /** Offsets are comparable only if they have one reference. */
  private static Stream<ClockSample> selectSamples(ClockSamples samples, int count) {
    int recorder =
        IntStream.range(0, samples.getSampleCount())
            .map(index -> samples.getClock(index).recorder())
            .min()
            .orElse(0);
    IntList indexes =
        IntArrayList.toList(
            IntStream.range(0, samples.getSampleCount())
                .filter(index -> samples.getClock(index).recorder() == recorder));
    return selectEvenly(indexes, count).map(samples::findSample);
  }

  private static <T> Stream<T> selectEvenly(List<T> items, int maxCount) {
    int count = Math.min(maxCount, items.size());
    return IntStream.range(0, count)
        .mapToObj(index -> items.get((int) ((long) index * items.size() / count)));
  }

  private static ClockMeasurement toMeasurement(ClockSample sample) {
    long roundTrip = sample.receiveStamp() - sample.sendStamp();
    long midpoint = sample.sendStamp() + roundTrip / 2;
    return new ClockMeasurement(
        sample.stream(), sample.recorder(), midpoint, midpoint - sample.reading(), roundTrip);
  }
}
