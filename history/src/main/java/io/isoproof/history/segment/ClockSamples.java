package io.isoproof.history.segment;

import io.isoproof.history.ClockSample;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ColumnReader;
import io.isoproof.history.codec.ZigZag;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;

/** The clock samples of a segment as columns, grouped by stream index. Immutable. */
public final class ClockSamples {
  private final SegmentSummary summary;
  private final int[] streamOffsets;
  private final long[] clockIndexes;
  private final long[] sendStamps;
  private final long[] roundTrips;
  private final long[] readings;

  ClockSamples(SegmentSummary summary, ColumnReader columns) {
    this.summary = summary;
    int sampleCount = columns.readCount("sample count");
    streamOffsets = Offsets.readOffsets(columns, summary.ranges().size(), sampleCount);
    clockIndexes = columns.readColumn(sampleCount);
    sendStamps = columns.readColumn(sampleCount);
    roundTrips = columns.readColumn(sampleCount);
    readings = columns.readColumn(sampleCount);
    long[] clockOffsets = new long[summary.lastSamples().size()];
    long sendStamp = 0;
    for (int index = 0; index < sampleCount; index++) {
      int clock =
          (int) ByteReader.checkBound("clock index", clockIndexes[index], clockOffsets.length - 1);
      sendStamp += ZigZag.decode(sendStamps[index]);
      sendStamps[index] = sendStamp;
      clockOffsets[clock] += ZigZag.decode(readings[index]);
      readings[index] = sendStamp + roundTrips[index] + clockOffsets[clock];
    }
  }

  /** Returns one stream's samples in recorded order, as a list that creates them on access. */
  public List<ClockSample> getSamples(int streamIndex) {
    int stream = summary.ranges().get(streamIndex).stream();
    int first = streamOffsets[streamIndex];
    int count = streamOffsets[streamIndex + 1] - first;
    return new AbstractList<>() {
      @Override
      public int size() {
        return count;
      }

      @Override
      public ClockSample get(int position) {
        int index = first + Objects.checkIndex(position, count);
        ClockSample clock = summary.lastSamples().get((int) clockIndexes[index]);
        return new ClockSample(
            stream,
            clock.recorder(),
            clock.incarnation(),
            sendStamps[index],
            readings[index],
            sendStamps[index] + roundTrips[index]);
      }
    };
  }
}
