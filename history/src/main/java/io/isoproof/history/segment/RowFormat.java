package io.isoproof.history.segment;

import io.isoproof.history.QueryKind;

/** Constants of the rows section. */
final class RowFormat {
  /** A row header is the outcome, the sweep flag and then the micro-operation count. */
  static final int OUTCOME_MASK = 3;

  static final int SWEEP_FLAG = 1 << 2;
  static final int OPERATION_COUNT_SHIFT = 3;

  /** With the sweep flag, the bits from here on are the sweep kind's code minus 1. */
  static final int SWEEP_KIND_SHIFT = 40;

  /** The stored kind of a read whose pool offset differs from that of its key's previous read. */
  static final int READ_AT_NEW_OFFSET = 3;

  static final int KIND_MASK = 3;

  /** From this bit on, the stored kind of a read with a result has its {@link QueryKind}. */
  static final int QUERY_KIND_SHIFT = 2;

  static final int MAX_STORED_KIND = QueryKind.MAX_CODE << QUERY_KIND_SHIFT | KIND_MASK;

  private RowFormat() {}
}
