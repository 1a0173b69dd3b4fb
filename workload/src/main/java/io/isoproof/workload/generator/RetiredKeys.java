package io.isoproof.workload.generator;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Yields each key of one worker's slots in one key space soon after it retires, and the keys that
 * need another read. Owned by that worker.
 */
public final class RetiredKeys {
  private static final int MAX_KEY_COUNT = 128;

  /** Further keys are left to the final sweep. */
  private static final int MAX_REPEATED_KEY_COUNT = 1 << 14;

  private final KeySpace keySpace;
  private final long delay;
  private final int[] slots;
  private final long[] nextGenerations;
  private final LongLinkedOpenHashSet repeatedKeys = new LongLinkedOpenHashSet(0);
  private long nextRetirementTotal;

  /**
   * Starts at the keys that are live at {@code invocationTotal}.
   *
   * @param delay the number of invocations after which a retired key's last appends have ended
   */
  public RetiredKeys(
      KeySpace keySpace, int workerIndex, int totalWorkerCount, long delay, long invocationTotal) {
    this.keySpace = keySpace;
    this.delay = delay;
    slots =
        IntStream.iterate(
                workerIndex,
                slot -> slot < keySpace.getSlotCount(),
                slot -> slot + totalWorkerCount)
            .toArray();
    nextGenerations =
        Arrays.stream(slots)
            .mapToLong(slot -> keySpace.getGeneration(slot, invocationTotal))
            .toArray();
  }

  /**
   * Yields {@code key}, which may be of any slot, once more if its first read was due by {@code
   * invocationTotal}.
   */
  public void repeatIfDue(long key, long invocationTotal) {
    if (keySpace.hasRetired(key, invocationTotal - delay)
        && repeatedKeys.size() < MAX_REPEATED_KEY_COUNT) {
      repeatedKeys.add(key);
    }
  }

  /**
   * Returns whether a key that was live at {@code liveTotal} can be due at {@code currentTotal}.
   */
  public boolean canBeDue(long liveTotal, long currentTotal) {
    return currentTotal - delay > liveTotal;
  }

  /** Returns some of the keys that are due at {@code invocationTotal}; usually none. */
  public LongList pollKeys(long invocationTotal) {
    long dueTotal = invocationTotal - delay;
    if (dueTotal < nextRetirementTotal && repeatedKeys.isEmpty()) {
      return LongList.of();
    }
    LongList keys = new LongArrayList();
    while (!repeatedKeys.isEmpty() && keys.size() < MAX_KEY_COUNT) {
      keys.add(repeatedKeys.removeFirstLong());
    }
    nextRetirementTotal = Long.MAX_VALUE;
    for (int index = 0; index < slots.length; index++) {
      int slot = slots[index];
      long liveGeneration = keySpace.getGeneration(slot, dueTotal);
      while (nextGenerations[index] < liveGeneration && keys.size() < MAX_KEY_COUNT) {
        long firstKey = keySpace.getKey(slot, nextGenerations[index]++);
        for (int offset = 0; offset < keySpace.getBucketSize(); offset++) {
          keys.add(firstKey + offset);
        }
      }
      nextRetirementTotal =
          Math.min(nextRetirementTotal, keySpace.getRetirementTotal(slot, nextGenerations[index]));
    }
    return keys;
  }
}
