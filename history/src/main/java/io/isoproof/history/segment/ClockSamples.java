package io.isoproof.history.segment;

import io.isoproof.history.ClockSample;
import io.isoproof.history.batch.ClockId;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ColumnReader;
import io.isoproof.history.codec.ZigZag;
import java.util.List;
import java.util.stream.IntStream;

/** The clock samples of a segment as columns, grouped by stream index. Immutable. */
public final class ClockSamples {
  private final List<StreamRange> ranges;
  private final List<ClockId> clocks;
  private final int[] streamOffsets;
  private final long[] clockIndexes;
  private final long[] sendStamps;
  private final long[] roundTrips;
  private final long[] readings;

  ClockSamples(SegmentSummary summary, ColumnReader columns) {
    ranges = summary.ranges();
    clocks = summary.lastSamples().stream().map(ClockId::of).toList();
    int sampleCount = columns.readCount("sample count");
    streamOffsets = Offsets.readOffsets(columns, ranges.size(), sampleCount);
    clockIndexes = columns.readColumn(sampleCount);
    sendStamps = columns.readColumn(sampleCount);
    roundTrips = columns.readColumn(sampleCount);
    readings = columns.readColumn(sampleCount);
    long[] clockOffsets = new long[clocks.size()];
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

  /** Returns the index of a stream's first sample. {@code streamIndex} may be the stream count. */
  public int getStreamOffset(int streamIndex) {
    return streamOffsets[streamIndex];
  }

  public int getSampleCount() {
    return streamOffsets[ranges.size()];
  }

  /** Returns the sample at {@code index}, searching for its stream. */
  public ClockSample findSample(int index) {
    int streamIndex = 0;
    while (streamOffsets[streamIndex + 1] <= index) {
      streamIndex++;
    }
    return getSample(streamIndex, index);
  }

  public ClockId getClock(int index) {
    return clocks.get((int) clockIndexes[index]);
  }

  public long getReading(int index) {
    return readings[index];
  }

  /** Returns the sample at {@code index}, which belongs to the stream at {@code streamIndex}. */
  public ClockSample getSample(int streamIndex, int index) {
    ClockId clock = getClock(index);
    return new ClockSample(
        ranges.get(streamIndex).stream(),
        clock.recorder(),
        clock.incarnation(),
        sendStamps[index],
        readings[index],
        sendStamps[index] + roundTrips[index]);
  }

  /** Returns one stream's samples in recorded order. */
  public List<ClockSample> getSamples(int streamIndex) {
    return IntStream.range(streamOffsets[streamIndex], streamOffsets[streamIndex + 1])
        .mapToObj(index -> getSample(streamIndex, index))
        .toList();
  }

  /** Returns the samples of all streams, one stream after the other. */
  public List<ClockSample> getAllSamples() {
    return IntStream.range(0, ranges.size())
        .mapToObj(this::getSamples)
        .flatMap(List::stream)
        .toList();
  }
}
