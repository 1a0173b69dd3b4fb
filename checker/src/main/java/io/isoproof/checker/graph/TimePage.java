package io.isoproof.checker.graph;

import io.isoproof.checker.storage.PackedColumn;
import io.isoproof.history.Timing;

/**
 * The real-time intervals of one page of transactions.
 *
 * @param starts the earliest start of each row
 * @param sortedRows the rows whose outcome is ok, by latest end
 * @param ends the latest end of each row whose outcome is ok; unspecified for the others
 * @param hasInversion whether a row precedes a lower row of this page in real time
 */
public record TimePage(
    PackedColumn starts,
    PackedColumn sortedRows,
    PackedColumn ends,
    long maxStart,
    boolean hasInversion) {
  static final TimePage EMPTY =
      new TimePage(
          PackedColumn.EMPTY, PackedColumn.EMPTY, PackedColumn.EMPTY, Timing.NO_START, false);

  long getMinEnd() {
    return sortedRows.size() == 0 ? Timing.NO_END : ends.get((int) sortedRows.get(0));
  }
}
