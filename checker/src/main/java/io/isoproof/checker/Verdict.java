package io.isoproof.checker;

/** Whether a history satisfies what was checked. */
public enum Verdict {
  VALID,
  INVALID,
  /** The history has gaps or no committed transaction. */
  UNKNOWN
}
