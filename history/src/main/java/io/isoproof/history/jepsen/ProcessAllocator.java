package io.isoproof.history.jepsen;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * Assigns the process IDs of an export. A Jepsen process has one open invocation at a time, but the
 * proven time intervals of one process's transactions can overlap, and to narrow them would invent
 * real-time order. So a process gets an additional ID for each overlap. No two processes share an
 * ID. One thread owns an instance.
 */
final class ProcessAllocator {
  private final Long2ObjectOpenHashMap<LongArrayList> idleIds = new Long2ObjectOpenHashMap<>();
  private long lastId;

  ProcessAllocator(long maxProcess) {
    lastId = maxProcess;
  }

  /** Returns an ID of {@code process} that has no open invocation. */
  long acquireId(long process) {
    LongArrayList ids = getIdleIds(process);
    return ids.isEmpty() ? ++lastId : ids.popLong();
  }

  void releaseId(long process, long id) {
    getIdleIds(process).push(id);
  }

  private LongArrayList getIdleIds(long process) {
    return idleIds.computeIfAbsent(
        process,
        (long original) -> original < 0 ? new LongArrayList() : LongArrayList.of(original));
  }
}
