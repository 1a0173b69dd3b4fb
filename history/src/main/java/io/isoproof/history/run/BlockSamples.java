package io.isoproof.history.run;

import io.isoproof.history.segment.ClockSamples;
import io.isoproof.history.segment.Segment;
import io.isoproof.history.time.TimedSamples;
import io.isoproof.history.time.Timeline;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;

/**
 * The samples of one block that have a time on {@code timeline}.
 *
 * @param streams the samples by stream index
 * @param storedCounts by stream index, the number of samples with or without a time
 */
record BlockSamples(Timeline timeline, List<TimedSamples> streams, IntList storedCounts) {
  static BlockSamples readFrom(Segment segment, Timeline timeline) {
    ClockSamples samples = segment.readClockSamples(timeline::usesClock);
    List<TimedSamples> streams = new ArrayList<>();
    IntList storedCounts = new IntArrayList();
    for (int index = 0; index < segment.getSummary().ranges().size(); index++) {
      streams.add(new TimedSamples(timeline, samples.getSamples(index)));
      storedCounts.add(samples.getStoredCount(index));
    }
    return new BlockSamples(timeline, streams, storedCounts);
  }
}
