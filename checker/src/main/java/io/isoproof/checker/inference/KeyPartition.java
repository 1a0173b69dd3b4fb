package io.isoproof.checker.inference;

import io.isoproof.checker.graph.RankSet;
import io.isoproof.checker.storage.MemoryPool;
import io.isoproof.checker.storage.NativeMemory;
import io.isoproof.checker.storage.OffHeapLongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one hash partition: active ones on the heap, idle ones in the {@link KeyArchive}. One
 * thread at a time modifies a partition.
 */
final class KeyPartition {
  private static final int MAX_EVICTION_SLACK = 64;
  private static final long TYPICAL_STATE_BYTES = 4096;
  private static final long MAX_EVICTION_INTERVAL_RANKS = 1 << 20;
  private static final int KEYS_PER_ADAPTATION = 256;

  private static final long MAX_SPARE_STATE_BYTES = 64 << 10;

  private final long budgetBytes;
  private final Long2ObjectOpenHashMap<KeyState> activeKeys = new Long2ObjectOpenHashMap<>(4, 0.4f);
  private final List<KeyState> activeStates = new ArrayList<>();
  private final Deque<KeyState> spareStates = new ArrayDeque<>();

  /** Archive handles. The handle of a key that is active again is stale. */
  private final OffHeapLongMap archivedKeys;

  private long spareBytes;
  private long idleRanks;
  private long nextEvictionRank;
  private int nextEvictionSize;

  /** A key that would exceed this count is archived again right after its group. */
  private long maxActiveCount;

  private long recentlyArchivedCount;
  private long recentlyRestoredCount;
  private long keyCount;
  private long archivedReadCount;

  KeyPartition(InferenceSettings settings, MemoryPool indexPool) {
    budgetBytes = settings.getPartitionBudgetBytes();
    maxActiveCount = budgetBytes / TYPICAL_STATE_BYTES;
    idleRanks = settings.idleRanks();
    archivedKeys = new OffHeapLongMap(indexPool);
  }

  long getKeyCount() {
    return keyCount;
  }

  /** Returns the number of reads that were recorded without restoring their key. */
  long getArchivedReadCount() {
    return archivedReadCount;
  }

  /** Applies the groups {@code [fromGroup, toGroup)}. Blocks must be passed in order. */
  void analyzeGroups(GroupedBlock block, int fromGroup, int toGroup, InferenceWorker worker) {
    block.prefetchGroups(fromGroup, toGroup, worker.prefetcher);
    prefetchArchivedKeys(block.keys, fromGroup, toGroup, worker);
    for (int group = fromGroup; group < toGroup; group++) {
      KeyState state = activeKeys.get(block.keys[group]);
      if (state == null) {
        state = activateKey(block, group, worker);
      }
      if (state != null) {
        worker.analyzer.analyzeGroup(
            state, block, block.groupStarts[group], block.groupEnds[group]);
      }
      if (activeStates.size() > maxActiveCount) {
        evictKey(activeStates.removeLast(), worker.archive);
      }
    }
    if (block.endRank >= nextEvictionRank || activeStates.size() >= nextEvictionSize) {
      evictKeys(block.endRank, worker.archive);
    }
  }

  /** Passes every key that may need it to {@code finisher}, at the end of the history. */
  void finishKeys(KeyFinisher finisher, KeyArchive archive) {
    activeStates.forEach(finisher::finishKey);
    visitUnfinishedKeys(
        archive,
        state -> {
          archive.removePredictedEdges(state);
          finisher.finishKey(state);
        });
  }

  /** Returns this partition's part of a {@link KeyPage}. */
  List<KeyPage.Entry> listIncompleteKeys(RankSet observedRanks, KeyArchive archive) {
    List<KeyPage.Entry> keys = new ArrayList<>();
    Consumer<KeyState> collector =
        state -> {
          int expectedLength = state.computeExpectedLength(observedRanks);
          if (state.shortestSweptLength < expectedLength) {
            keys.add(new KeyPage.Entry(state.key, expectedLength));
          }
        };
    activeStates.forEach(collector);
    visitUnfinishedKeys(archive, collector);
    return keys;
  }

  /** Passes the state of every key to {@code visitor}, which must not modify or keep it. */
  void visitAllKeys(KeyArchive archive, Consumer<KeyState> visitor) {
    activeStates.forEach(visitor);
    KeyState state = new KeyState();
    archivedKeys.forEach(
        (key, handle) -> {
          if (!activeKeys.containsKey(key)) {
            archive.loadKey(key, handle, state);
            visitor.accept(state);
          }
        });
  }

  /** Returns the state of a key for reading. Any thread may call this while none modifies. */
  KeyState loadKey(long key, KeyArchive archive) {
    KeyState state = activeKeys.get(key);
    if (state == null) {
      state = new KeyState();
      state.reset(key);
      long handle = archivedKeys.get(key);
      if (handle != OffHeapLongMap.ABSENT) {
        archive.loadKey(key, handle, state);
      }
    }
    return state;
  }

  /** Passes a temporary copy of each archived key for which finishing is due to {@code visitor}. */
  private void visitUnfinishedKeys(KeyArchive archive, Consumer<KeyState> visitor) {
    KeyState state = new KeyState();
    archivedKeys.forEach(
        (key, handle) -> {
          if (!activeKeys.containsKey(key) && archive.isFinishingDue(handle)) {
            archive.loadKey(key, handle, state);
            visitor.accept(state);
          }
        });
  }

  /** Prefetches the index slot and the summary of each key that is not active. */
  private void prefetchArchivedKeys(long[] keys, int from, int to, InferenceWorker worker) {
    long[] entries = worker.prefetcher.getBuffer(to - from);
    int count = 0;
    for (int index = from; index < to; index++) {
      entries[count] = keys[index];
      count += activeKeys.containsKey(keys[index]) ? 0 : 1;
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += archivedKeys.prefetchKey(entries[index]);
    }
    for (int index = 0; index < count; index++) {
      entries[index] = archivedKeys.get(entries[index]);
    }
    for (int index = 0; index < count; index++) {
      if (entries[index] != OffHeapLongMap.ABSENT) {
        sum += NativeMemory.getLong(ArchiveHandle.getAddress(entries[index]));
      }
    }
    worker.prefetcher.consumeSum(sum);
  }

  /** Returns the new active state of a group's key, or null if the archive absorbed the group. */
  private @Nullable KeyState activateKey(GroupedBlock block, int group, InferenceWorker worker) {
    long key = block.keys[group];
    long handle = archivedKeys.get(key);
    int from = block.groupStarts[group];
    if (handle != OffHeapLongMap.ABSENT && block.groupEnds[group] == from + 1) {
      long newHandle = worker.archive.tryRecordRead(handle, block, from, worker.sweepEdges);
      if (newHandle != KeyArchive.NOT_RECORDED) {
        archivedKeys.put(key, newHandle);
        archivedReadCount++;
        return null;
      }
    }
    KeyState state = acquireState();
    if (handle == OffHeapLongMap.ABSENT) {
      state.reset(key);
      state.firstRank = block.baseRank;
      keyCount++;
    } else {
      worker.archive.restoreKey(key, handle, state);
      recentlyRestoredCount++;
    }
    activeKeys.put(key, state);
    activeStates.add(state);
    return state;
  }

  private void evictKeys(long currentRank, KeyArchive archive) {
    long keptBudgetBytes = budgetBytes * 2 / 3;
    if (activeStates.size() > maxActiveCount * 2 / 3) {
      activeStates.sort((left, right) -> Long.compare(right.endRank, left.endRank));
    }
    long keptBytes = 0;
    int keptCount = 0;
    for (int index = 0; index < activeStates.size(); index++) {
      KeyState state = activeStates.get(index);
      if (currentRank - state.endRank >= idleRanks
          || state.sweepReader != KeyState.NONE
          || keptBytes >= keptBudgetBytes) {
        evictKey(state, archive);
      } else {
        keptBytes += state.estimateBytes();
        activeStates.set(keptCount++, state);
      }
    }
    activeStates.subList(keptCount, activeStates.size()).clear();
    trimSpareStates(
        Math.min(budgetBytes - keptBytes, keptBytes + MAX_EVICTION_SLACK * TYPICAL_STATE_BYTES));
    adaptIdleRanks(keptBytes >= keptBudgetBytes);
    nextEvictionRank = currentRank + Math.min(idleRanks / 2, MAX_EVICTION_INTERVAL_RANKS);
    long stateBytes = (keptBytes + TYPICAL_STATE_BYTES) / (keptCount + 1);
    maxActiveCount = keptCount + Math.max(1, (budgetBytes - keptBytes) / stateBytes);
    nextEvictionSize =
        (int) Math.min(maxActiveCount, keptCount + keptCount / 2L + MAX_EVICTION_SLACK);
  }

  private void trimSpareStates(long maxBytes) {
    while (spareBytes > Math.max(0, maxBytes)) {
      spareBytes -= spareStates.removeFirst().estimateBytes();
    }
  }

  private KeyState acquireState() {
    if (spareStates.isEmpty()) {
      return new KeyState();
    }
    spareBytes -= spareStates.getLast().estimateBytes();
    return spareStates.removeLast();
  }

  private void evictKey(KeyState state, KeyArchive archive) {
    archivedKeys.put(state.key, archive.archiveKey(state));
    activeKeys.remove(state.key);
    recentlyArchivedCount++;
    if (state.estimateBytes() < MAX_SPARE_STATE_BYTES) {
      spareStates.addLast(state);
      spareBytes += state.estimateBytes();
    }
  }

  /** Keeps keys longer while many come back, and shorter while memory is short. */
  private void adaptIdleRanks(boolean isOverBudget) {
    if (recentlyArchivedCount < KEYS_PER_ADAPTATION) {
      return;
    }
    if (isOverBudget) {
      idleRanks -= idleRanks / 4;
    } else if (recentlyRestoredCount * 8 > recentlyArchivedCount) {
      idleRanks = Math.min(idleRanks * 2, Integer.MAX_VALUE);
    }
    recentlyArchivedCount = 0;
    recentlyRestoredCount = 0;
  }
}
