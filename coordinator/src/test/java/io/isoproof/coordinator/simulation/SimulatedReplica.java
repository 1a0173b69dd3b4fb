package io.isoproof.coordinator.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The data directory of one node: the lists that a prefix of its cluster's log produces. */
final class SimulatedReplica {
  /** One append in a cluster's log. The entries of a transaction have one {@code commitMillis}. */
  record Entry(long key, long value, long commitMillis, boolean acknowledged) {}

  /** The entries that this node has received, and can pass on. */
  int storedCount;

  /** An entry that this node never applies, or null. */
  Entry skippedEntry;

  /** Whether it applies no later entry of the key of {@link #skippedEntry} either. */
  boolean stallsSkippedKey;

  private final Map<Long, List<Long>> listsByKey = new HashMap<>();
  private int appliedCount;

  /** Applies the stored entries that committed up to {@code maxCommitMillis}. */
  void applyEntries(List<Entry> log, long maxCommitMillis) {
    while (appliedCount < storedCount && log.get(appliedCount).commitMillis() <= maxCommitMillis) {
      Entry entry = log.get(appliedCount++);
      if (!isSkipped(entry)) {
        listsByKey.computeIfAbsent(entry.key(), _ -> new ArrayList<>()).add(entry.value());
      }
    }
  }

  private boolean isSkipped(Entry entry) {
    return entry.equals(skippedEntry)
        || (stallsSkippedKey
            && entry.key() == skippedEntry.key()
            && entry.commitMillis() > skippedEntry.commitMillis());
  }

  /** Forgets all but the first {@code count} entries. */
  void truncateLog(int count) {
    storedCount = Math.min(storedCount, count);
    appliedCount = 0;
    listsByKey.clear();
  }

  List<Long> readList(long key) {
    return List.copyOf(listsByKey.getOrDefault(key, List.of()));
  }
}
