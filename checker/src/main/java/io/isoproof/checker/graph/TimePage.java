package io.isoproof.checker.graph;

import io.isoproof.checker.storage.PackedColumn;
import io.isoproof.history.Timing;
import java.util.List;

/**
 * The real-time intervals of one page of transactions, with minima for groups of 64 rows.
 *
 * @param starts the earliest start of each row
 * @param ends the latest end of each row whose outcome is ok; unspecified for the others
 * @param okMasks for each group, a bit for each row whose outcome is ok
 * @param suffixMinEnds for each group, the least end of an ok row in it or later in the page
 * @param minEnd the least end of an ok row, on the heap because every search compares all pages'
 * @param hasInversion whether a row precedes a lower row of this page in real time
 */
public record TimePage(
    PackedColumn starts,
    PackedColumn ends,
    PackedColumn okMasks,
    PackedColumn suffixMinEnds,
    long minStart,
    long maxStart,
    long minEnd,
    boolean hasInversion) {
  public static final int GROUP_SIZE = Long.SIZE;

  static final TimePage EMPTY =
      new TimePage(
          PackedColumn.EMPTY,
          PackedColumn.EMPTY,
          PackedColumn.EMPTY,
          PackedColumn.EMPTY,
          Timing.NO_START,
          Timing.NO_START,
          Timing.NO_END,
          false);

  public List<PackedColumn> listColumns() {
    return List.of(starts, ends, okMasks, suffixMinEnds);
  }

  /** Returns the least end of an ok row from the group at {@code groupIndex} on. */
  public long getMinEndFrom(int groupIndex) {
    if (groupIndex == 0) {
      return minEnd;
    }
    return groupIndex < suffixMinEnds.size() ? suffixMinEnds.get(groupIndex) : Timing.NO_END;
  }
}
