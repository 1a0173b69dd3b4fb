package io.isoproof.checker.graph;

import static io.isoproof.checker.graph.TimePage.GROUP_SIZE;

import io.isoproof.checker.storage.PackedColumnWriter;
import io.isoproof.history.Timing;
import it.unimi.dsi.fastutil.longs.LongArrays;

/** Creates and releases {@link TimePage}s. One thread owns an instance. */
public final class TimePageBuilder {
  /** Stands for the end of a row whose outcome is not ok, and which therefore precedes nothing. */
  static final long NOT_OK = Long.MIN_VALUE;

  private final PackedColumnWriter columnWriter;
  private long[] okMasks = LongArrays.EMPTY_ARRAY;
  private long[] suffixMinEnds = LongArrays.EMPTY_ARRAY;
  private long[] narrowEnds = LongArrays.EMPTY_ARRAY;
  private long minLaterEnd;
  private long minStart;
  private long maxStart;
  private boolean hasInversion;

  public TimePageBuilder(PackedColumnWriter columnWriter) {
    this.columnWriter = columnWriter;
  }

  TimePage buildPage(long[] starts, long[] ends, int rowCount) {
    int groupCount = Math.ceilDiv(rowCount, GROUP_SIZE);
    okMasks = LongArrays.grow(okMasks, groupCount, 0);
    suffixMinEnds = LongArrays.grow(suffixMinEnds, groupCount, 0);
    narrowEnds = LongArrays.grow(narrowEnds, rowCount, 0);
    minLaterEnd = Timing.NO_END;
    minStart = Long.MAX_VALUE;
    maxStart = Timing.NO_START;
    hasInversion = false;
    for (int group = groupCount - 1; group >= 0; group--) {
      okMasks[group] =
          scanGroup(starts, ends, group * GROUP_SIZE, Math.min(rowCount, (group + 1) * GROUP_SIZE));
      suffixMinEnds[group] = minLaterEnd;
    }
    return new TimePage(
        columnWriter.writeColumn(starts, rowCount),
        columnWriter.writeColumn(narrowEnds, rowCount),
        columnWriter.writeColumn(okMasks, groupCount),
        columnWriter.writeColumn(suffixMinEnds, groupCount),
        minStart,
        maxStart,
        minLaterEnd,
        hasInversion);
  }

  void releasePage(TimePage page) {
    page.listColumns().forEach(columnWriter::releaseColumn);
  }

  /** Scans the rows {@code [from, to)} backward, and returns their ok mask. */
  private long scanGroup(long[] starts, long[] ends, int from, int to) {
    long mask = 0;
    for (int row = to - 1; row >= from; row--) {
      // Outcomes are unpredictable, so this selects without branches. Only NOT_OK equals its own
      // negation and is negative, and NOT_OK - 1 is NO_END.
      long notOk = (ends[row] & -ends[row]) >> 63;
      hasInversion |= minLaterEnd < starts[row];
      minStart = Math.min(minStart, starts[row]);
      maxStart = Math.max(maxStart, starts[row]);
      minLaterEnd = Math.min(minLaterEnd, ends[row] + notOk);
      narrowEnds[row] = (ends[row] & ~notOk) | (minLaterEnd & notOk);
      mask = mask << 1 | (notOk + 1);
    }
    return mask;
  }
}
