package io.isoproof.databases.jdbc;

/** What a server's own state says about whether it may get writes. */
public enum WriteAccess {
  /** It is configured to refuse writes. */
  NONE,
  /** It accepts writes, which proves that it is a primary. */
  PRIMARY,
  /** It accepts writes, as a replica that has lost its read-only setting does too. */
  UNCONFIRMED,
  /** It accepts writes, and also applies the log of another server. */
  REPLICATING
}
