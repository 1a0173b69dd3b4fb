package io.isoproof.benchmarks.witness;

/** What a fingerprint stands for. The ordinal is part of the file format. */
public enum EventKind {
  CALL,
  OK,
  FAIL,
  INDETERMINATE
}
