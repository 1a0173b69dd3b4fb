package io.isoproof.history.jepsen;

/** The text format of a history. For reading, the two JSON forms are equivalent. */
public enum JepsenFormat {
  EDN,
  /** One array of operations. */
  JSON,
  /** JSON Lines: one operation on each line. */
  JSONL
}
