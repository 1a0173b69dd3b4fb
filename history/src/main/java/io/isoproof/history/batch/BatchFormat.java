package io.isoproof.history.batch;

/** Constants of the payload format, which docs/history-format.md specifies. */
final class BatchFormat {
  static final int VERSION = 1;

  static final int OUTCOME_MASK = 3;
  static final int HAS_NODE = 1 << 2;
  static final int HAS_ERROR = 1 << 3;
  static final int HAS_DATABASE_TRANSACTION_ID = 1 << 4;
  static final int HAS_WALL_TIMES = 1 << 5;
  static final int MAX_COMPLETION_FLAGS = (1 << 6) - 1;

  private BatchFormat() {}
}
