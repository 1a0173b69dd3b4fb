package io.isoproof.benchmarks.preload;

import io.isoproof.api.Node;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;

/** Writes and scans a plugin's table through its driver, without the plugin. Thread-safe. */
interface BulkLoader {
  record StoredList(long key, LongList elements) {}

  /** Inserts {@code lists} on the primary, in this order. */
  void insertLists(List<StoredList> lists) throws Exception;

  /** Does the maintenance that the server would have done during a run. */
  default void finishLoad() throws Exception {}

  /** Returns whether {@code node} has replicated the list of {@code key}. */
  boolean hasKey(Node node, long key) throws Exception;

  /**
   * Reads every row of {@code node} in storage order without decoding it, and returns the count.
   */
  long scanStorage(Node node) throws Exception;
}
