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
    clipColumn(block.getEarliestStarts(), block.getRowCount(), Timing.NO_START);
    clipColumn(block.getLatestEnds(), block.getRowCount(), Timing.NO_END);
  }

  /** Most rows are in the same window, or between the same two, as the row before them. */
  private void clipColumn(long[] times, int rowCount, long unknownTime) {
    double previousMax = Double.POSITIVE_INFINITY;
    double min = 0;
    double max = 0;
    for (int row = 0; row < rowCount; row++) {
      double reading = (double) times[row];
      if (reading <= previousMax || reading > max) {
        int index = findFirstWindowFrom(reading);
        previousMax = index == 0 ? Double.NEGATIVE_INFINITY : readings.get(index - 1).max();
        min = index == readings.size() ? Double.POSITIVE_INFINITY : readings.get(index).min();
        max = index == readings.size() ? Double.POSITIVE_INFINITY : readings.get(index).max();
      }
      times[row] = reading >= min ? times[row] : unknownTime;
    }
  }

  /**
   * Returns the index of the first window that ends at or after {@code reading}, or their count.
   */
  private int findFirstWindowFrom(double reading) {
    int low = 0;
    int high = readings.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (readings.get(middle).max() < reading) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
