package io.isoproof.databases.reference.storage;

/** The term and index of a Raft log entry. */
public record LogPosition(long term, long index) {
  /** The position before the first entry. */
  public static final LogPosition INITIAL = new LogPosition(0, -1);
}
