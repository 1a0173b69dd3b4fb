package io.isoproof.agent.os;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The machine's processes, for a caller that scans them every second. It reads only those that are
 * new or have lost their parent, so an entry's state and CPU times are outdated. Owned by one
 * thread.
 */
public final class ProcessTable {
  /** Bounds how long a process has the entry of an earlier one with the same ID. */
  private static final Duration MAX_ENTRY_AGE = Duration.ofSeconds(30);

  private final Map<Long, ProcessEntry> entriesById = new HashMap<>();
  private long fullScanNanos = System.nanoTime();

  public List<ProcessEntry> scanProcesses() {
    if (System.nanoTime() - fullScanNanos > MAX_ENTRY_AGE.toNanos()) {
      entriesById.clear();
      fullScanNanos = System.nanoTime();
    }
    Set<Long> liveIds = ProcessEntry.listIds();
    entriesById.keySet().retainAll(liveIds);
    entriesById
        .values()
        .removeIf(entry -> entry.parentPid() != 0 && !liveIds.contains(entry.parentPid()));
    for (long pid : liveIds) {
      entriesById.computeIfAbsent(pid, _ -> ProcessEntry.find(pid).orElse(null));
    }
    return List.copyOf(entriesById.values());
  }
}
