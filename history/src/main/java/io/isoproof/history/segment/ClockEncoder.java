package io.isoproof.history.segment;

import static java.util.Objects.requireNonNull;

import io.isoproof.history.ClockSample;
import io.isoproof.history.batch.ClockId;
import io.isoproof.history.codec.ColumnWriter;
import io.isoproof.history.codec.ZigZag;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes the section that {@link ClockSamples} reads. The segment encoder's thread owns it. */
final class ClockEncoder {
  private final List<List<ClockSample>> samplesByStream = new ArrayList<>();
  private final List<ClockSample> lastSamples = new ArrayList<>();
  private final Map<ClockId, Integer> clockIndexes = new HashMap<>();

  ClockEncoder(int streamCount) {
    for (int streamIndex = 0; streamIndex < streamCount; streamIndex++) {
      samplesByStream.add(new ArrayList<>());
    }
  }

  void addSample(int streamIndex, ClockSample sample) {
    samplesByStream.get(streamIndex).add(sample);
    Integer clock = clockIndexes.putIfAbsent(ClockId.of(sample), lastSamples.size());
    if (clock == null) {
      lastSamples.add(sample);
    } else if (sample.isAfter(lastSamples.get(clock))) {
      lastSamples.set(clock, sample);
    }
  }

  @Nullable ClockSample findFirstSample() {
    return samplesByStream.stream().flatMap(List::stream).findFirst().orElse(null);
  }

  List<ClockSample> getLastSamples() {
    return lastSamples;
  }

  void writeSection(ColumnWriter columns) {
    LongArrayList clocks = new LongArrayList();
    LongArrayList sendDeltas = new LongArrayList();
    LongArrayList roundTrips = new LongArrayList();
    LongArrayList offsetDeltas = new LongArrayList();
    long[] clockOffsets = new long[lastSamples.size()];
    long sendStamp = 0;
    for (List<ClockSample> samples : samplesByStream) {
      for (ClockSample sample : samples) {
        int clock = requireNonNull(clockIndexes.get(ClockId.of(sample)));
        long clockOffset = sample.reading() - sample.receiveStamp();
        clocks.add(clock);
        sendDeltas.add(ZigZag.encode(sample.sendStamp() - sendStamp));
        roundTrips.add(sample.receiveStamp() - sample.sendStamp());
        offsetDeltas.add(ZigZag.encode(clockOffset - clockOffsets[clock]));
        sendStamp = sample.sendStamp();
        clockOffsets[clock] = clockOffset;
      }
    }
    Offsets.writeSizes(columns, samplesByStream.stream().mapToInt(List::size));
    columns.writeColumn(clocks);
    columns.writeColumn(sendDeltas);
    columns.writeColumn(roundTrips);
    columns.writeColumn(offsetDeltas);
  }
}
