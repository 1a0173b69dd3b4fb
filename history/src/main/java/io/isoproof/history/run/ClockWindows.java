package io.isoproof.history.run;

import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.run.SampleExtents.Range;
import java.util.BitSet;
import java.util.List;

/**
 * The periods in which a recorder's clock is a supplementary timeline.
 *
 * @param blockIndexes the blocks that can have a time in them
 * @param readings disjoint and ascending
 */
record ClockWindows(BitSet blockIndexes, List<Range> readings) {
  /** Removes the times outside the windows, where the main timeline orders the rows. */
  void clipTimes(TransactionBlock block) {
    long[] starts = block.getEarliestStarts();
    long[] ends = block.getLatestEnds();
    for (int row = 0; row < block.getRowCount(); row++) {
      starts[row] = containsReading(starts[row]) ? starts[row] : Timing.NO_START;
      ends[row] = containsReading(ends[row]) ? ends[row] : Timing.NO_END;
    }
  }

  private boolean containsReading(long reading) {
    int low = 0;
    int high = readings.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      if ((double) reading < readings.get(middle).min()) {
        high = middle - 1;
      } else if ((double) reading > readings.get(middle).max()) {
        low = middle + 1;
      } else {
        return true;
      }
    }
    return false;
  }
}
