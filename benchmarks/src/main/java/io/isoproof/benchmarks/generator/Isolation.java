package io.isoproof.benchmarks.generator;

/** The concurrency control of the simulated database. */
public enum Isolation {
  /** Reads from a snapshot, and aborts if any key that it accessed has changed since. */
  SERIALIZABLE,
  /** Reads from a snapshot, and aborts if a key that it appends to has changed since. */
  SNAPSHOT,
  /** Reads a random committed version of each key, and never aborts. */
  BROKEN
}
