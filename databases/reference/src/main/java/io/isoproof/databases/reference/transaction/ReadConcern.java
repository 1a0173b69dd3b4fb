package io.isoproof.databases.reference.transaction;

/** What a read-only transaction waits for. Both levels return only committed appends. */
public enum ReadConcern {
  /** A majority confirms that this node still leads. The store has strong snapshot isolation. */
  MAJORITY,

  /**
   * Nothing, which saves a quarter of the standard workload's transactions one replication round.
   * Not the default, because a deposed leader can return an old snapshot, which only plain snapshot
   * isolation allows. Use it when latency limits the rate (journal/reference-replication.md).
   */
  LOCAL
}
