package io.isoproof.history.segment;

import io.isoproof.history.ClockSample;
import io.isoproof.history.batch.ClockId;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ColumnReader;
import io.isoproof.history.codec.Deltas;
import io.isoproof.history.codec.ZigZag;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** The samples of some of a segment's clocks as columns, grouped by stream index. Immutable. */
public final class ClockSamples {
  private final List<StreamRange> ranges;
  private final List<ClockId> clocks;
  private final int[] storedOffsets;
  private final int[] streamOffsets;
  private final long[] clockIndexes;
  private final long[] sendStamps;
  private final long[] roundTrips;
  private final long[] readings;

  ClockSamples(SegmentSummary summary, ColumnReader columns, Predicate<ClockId> clockFilter) {
    ranges = summary.ranges();
    clocks = summary.lastSamples().stream().map(ClockId::of).toList();
    int storedCount = columns.readCount("sample count");
    storedOffsets = Offsets.readOffsets(columns, ranges.size(), storedCount);
    long[] column = columns.readColumn(storedCount);
    int[] selected = selectSamples(column, clockFilter);
    streamOffsets =
        Arrays.stream(storedOffsets).map(offset -> countBelow(selected, offset)).toArray();
    clockIndexes = gatherValues(column, selected);
    Deltas.decodeInPlace(columns.readColumn(storedCount, column), storedCount);
    sendStamps = gatherValues(column, selected);
    roundTrips = gatherValues(columns.readColumn(storedCount, column), selected);
    readings = gatherValues(columns.readColumn(storedCount, column), selected);
    decodeReadings();
  }

  /** Returns the number of a stream's samples in the segment, of all clocks. */
  public int getStoredCount(int streamIndex) {
    return storedOffsets[streamIndex + 1] - storedOffsets[streamIndex];
  }

  public int getSampleCount() {
    return streamOffsets[ranges.size()];
  }

  /** Returns the least reading of each clock, in the order of the summary's last samples. */
  public long[] computeMinReadings() {
    long[] minReadings = new long[clocks.size()];
    Arrays.fill(minReadings, Long.MAX_VALUE);
    for (int index = 0; index < readings.length; index++) {
      int clock = (int) clockIndexes[index];
      minReadings[clock] = Math.min(minReadings[clock], readings[index]);
    }
    return minReadings;
  }

  /** Returns the sample at {@code index}, searching for its stream. */
  public ClockSample findSample(int index) {
    int streamIndex = 0;
    while (streamOffsets[streamIndex + 1] <= index) {
      streamIndex++;
    }
    return getSample(streamIndex, index);
  }

  /** Returns the sample at {@code index}, which belongs to the stream at {@code streamIndex}. */
  private ClockSample getSample(int streamIndex, int index) {
    ClockId clock = clocks.get((int) clockIndexes[index]);
    return new ClockSample(
        ranges.get(streamIndex).stream(),
        clock.recorder(),
        clock.incarnation(),
        sendStamps[index],
        readings[index],
        sendStamps[index] + roundTrips[index]);
  }

  /** Returns one stream's samples in recorded order. The list creates them on access. */
  public List<ClockSample> getSamples(int streamIndex) {
    return new AbstractList<>() {
      @Override
      public int size() {
        return streamOffsets[streamIndex + 1] - streamOffsets[streamIndex];
      }

      @Override
      public ClockSample get(int index) {
        return getSample(
            streamIndex, streamOffsets[streamIndex] + Objects.checkIndex(index, size()));
      }
    };
  }

  /** Returns the indexes of the stored samples whose clock passes {@code clockFilter}. */
  private int[] selectSamples(long[] storedClocks, Predicate<ClockId> clockFilter) {
    int[] increments = clocks.stream().mapToInt(clock -> clockFilter.test(clock) ? 1 : 0).toArray();
    int[] selected = new int[storedClocks.length];
    int count = 0;
    for (int index = 0; index < storedClocks.length; index++) {
      selected[count] = index;
      count +=
          increments[
              (int)
                  ByteReader.checkBound("clock index", storedClocks[index], increments.length - 1)];
    }
    return Arrays.copyOf(selected, count);
  }

  private void decodeReadings() {
    long[] clockOffsets = new long[clocks.size()];
    for (int index = 0; index < readings.length; index++) {
      int clock = (int) clockIndexes[index];
      clockOffsets[clock] += ZigZag.decode(readings[index]);
      readings[index] = sendStamps[index] + roundTrips[index] + clockOffsets[clock];
    }
  }

  private static int countBelow(int[] ascending, int limit) {
    int index = Arrays.binarySearch(ascending, limit);
    return index < 0 ? ~index : index;
  }

  private static long[] gatherValues(long[] column, int[] indexes) {
    long[] values = new long[indexes.length];
    for (int index = 0; index < indexes.length; index++) {
      values[index] = column[indexes[index]];
    }
    return values;
  }
}
