package io.isoproof.history.run;

import io.isoproof.history.ClockMeasurement;
import io.isoproof.history.ClockSample;
import io.isoproof.history.segment.ClockSamples;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Selects the clock measurements that a report plots. Thread-safe. */
final class ClockMeasurements {
  private static final int MAX_BLOCK_COUNT = 200;
  private static final int MAX_MEASUREMENT_COUNT = 4_000;

  private List<ClockMeasurement> measurements = List.of();
  private int blockCount;

  /** Keeps the result until {@code blocks} has grown, because a report needs it twice. */
  synchronized List<ClockMeasurement> selectMeasurements(List<StoredBlock> blocks) {
    if (blockCount != blocks.size()) {
      measurements = readMeasurements(blocks);
      blockCount = blocks.size();
    }
    return measurements;
  }

  private static List<ClockMeasurement> readMeasurements(List<StoredBlock> blocks) {
    List<StoredBlock> selectedBlocks =
        selectEvenly(blocks.size(), MAX_BLOCK_COUNT).mapToObj(blocks::get).toList();
    int countPerBlock = MAX_MEASUREMENT_COUNT / Math.max(1, selectedBlocks.size());
    return selectedBlocks.parallelStream()
        .flatMap(block -> selectSamples(block, countPerBlock))
        .map(ClockMeasurements::toMeasurement)
        .sorted(Comparator.comparingLong(ClockMeasurement::wallMicros))
        .toList();
  }

  /** Offsets are comparable only if they have one reference. */
  private static Stream<ClockSample> selectSamples(StoredBlock block, int count) {
    int recorder =
        block.getSummary().lastSamples().stream().mapToInt(ClockSample::recorder).min().orElse(0);
    ClockSamples samples =
        block.readSection(
            segment -> segment.readClockSamples(clock -> clock.recorder() == recorder));
    return selectEvenly(samples.getSampleCount(), count).mapToObj(samples::findSample);
  }

  private static IntStream selectEvenly(int itemCount, int maxCount) {
    int count = Math.min(maxCount, itemCount);
    return IntStream.range(0, count).map(index -> (int) ((long) index * itemCount / count));
  }

  private static ClockMeasurement toMeasurement(ClockSample sample) {
    long roundTrip = sample.receiveStamp() - sample.sendStamp();
    long midpoint = sample.sendStamp() + roundTrip / 2;
    return new ClockMeasurement(
        sample.stream(), sample.recorder(), midpoint, midpoint - sample.reading(), roundTrip);
  }
}
