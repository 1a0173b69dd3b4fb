package io.isoproof.checker.graph;

import io.isoproof.checker.storage.PackedColumn;
import io.isoproof.checker.storage.PackedColumnWriter;
import io.isoproof.history.Timing;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Creates and releases {@link TimePage}s. One thread owns an instance. */
public final class TimePageBuilder {
  /** Stands for the end of a row whose outcome is not ok, and which therefore precedes nothing. */
  static final long NOT_OK = Long.MIN_VALUE;

  private final PackedColumnWriter columnWriter;
  private int[] rows = IntArrays.EMPTY_ARRAY;
  private int[] sortBuffer = IntArrays.EMPTY_ARRAY;
  private long[] values = LongArrays.EMPTY_ARRAY;

  public TimePageBuilder(PackedColumnWriter columnWriter) {
    this.columnWriter = columnWriter;
  }

  /** Packs {@code rowCount} intervals. */
  TimePage buildPage(long[] starts, long[] ends, int rowCount) {
    long maxStart = Timing.NO_START;
    long minLaterEnd = Timing.NO_END;
    boolean hasInversion = false;
    for (int row = rowCount - 1; row >= 0; row--) {
      hasInversion |= minLaterEnd < starts[row];
      minLaterEnd = Math.min(minLaterEnd, ends[row] == NOT_OK ? Timing.NO_END : ends[row]);
      maxStart = Math.max(maxStart, starts[row]);
    }
    int endCount = sortRowsByEnd(ends, rowCount);
    values = LongArrays.grow(values, rowCount, 0);
    for (int index = 0; index < endCount; index++) {
      values[index] = rows[index];
    }
    PackedColumn sortedRows = columnWriter.writeColumn(values, endCount);
    // Repeating a neighbor's end keeps the column narrow.
    long end = endCount == 0 ? 0 : ends[rows[0]];
    for (int row = 0; row < rowCount; row++) {
      end = ends[row] == NOT_OK ? end : ends[row];
      values[row] = end;
    }
    PackedColumn endColumn = columnWriter.writeColumn(values, rowCount);
    return new TimePage(
        columnWriter.writeColumn(starts, rowCount), sortedRows, endColumn, maxStart, hasInversion);
  }

  void releasePage(TimePage page) {
    columnWriter.releaseColumn(page.starts());
    columnWriter.releaseColumn(page.sortedRows());
    columnWriter.releaseColumn(page.ends());
  }

  private int sortRowsByEnd(long[] ends, int rowCount) {
    rows = IntArrays.grow(rows, rowCount, 0);
    sortBuffer = IntArrays.grow(sortBuffer, rowCount, 0);
    int endCount = 0;
    for (int row = 0; row < rowCount; row++) {
      rows[endCount] = row;
      endCount += ends[row] == NOT_OK ? 0 : 1;
    }
    System.arraycopy(rows, 0, sortBuffer, 0, endCount);
    // Ends are nearly sorted already, which makes this merge sort nearly linear.
    IntArrays.mergeSort(
        rows, 0, endCount, (left, right) -> Long.compare(ends[left], ends[right]), sortBuffer);
    return endCount;
  }
}
