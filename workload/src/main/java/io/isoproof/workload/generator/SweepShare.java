package io.isoproof.workload.generator;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/**
 * Yields one share of the keys of a range of invocation totals, in chunks. Thread-safe.
 *
 * <p>Keys are grouped by time of retirement, and ascend within a group. The live checker archives
 * keys in order of retirement, so it needs only one group's state in memory at a time. Databases
 * store keys in ascending order, so a chunk consists of a few contiguous ranges.
 */
public final class SweepShare {
  private static final int MIN_GROUP_KEY_COUNT = 1 << 20;

  private final KeySpace keySpace;
  private final long invocationTotal;
  private final int shareIndex;
  private final int shareCount;
  private final int chunkSize;
  private final long[] nextGenerations;
  private final LongArrayList groupKeys = new LongArrayList();
  private int nextKeyIndex;
  private long windowEnd;
  private long chunkIndex;

  /**
   * Creates a share of the keys that are live at any total from {@code firstTotal} to {@code
   * invocationTotal}.
   */
  public SweepShare(
      KeySpace keySpace,
      long firstTotal,
      long invocationTotal,
      int shareIndex,
      int shareCount,
      int chunkSize) {
    if (shareIndex < 0 || shareIndex >= shareCount) {
      throw new IllegalArgumentException(
          "shareIndex " + shareIndex + " is out of range for shareCount " + shareCount);
    }
    this.keySpace = keySpace;
    this.invocationTotal = invocationTotal;
    this.shareIndex = shareIndex;
    this.shareCount = shareCount;
    this.chunkSize = chunkSize;
    nextGenerations = new long[keySpace.getSlotCount()];
    Arrays.setAll(nextGenerations, slot -> keySpace.getGeneration(slot, firstTotal));
    windowEnd = firstTotal;
  }

  /** Returns the next chunk of this share, or an empty list after the last. */
  public synchronized LongList pollChunk() {
    LongList chunk = new LongArrayList(chunkSize);
    do {
      chunk.clear();
      while (chunk.size() < chunkSize && hasPendingKey()) {
        chunk.add(groupKeys.getLong(nextKeyIndex++));
      }
    } while (!chunk.isEmpty() && chunkIndex++ % shareCount != shareIndex);
    return chunk;
  }

  private boolean hasPendingKey() {
    if (nextKeyIndex == groupKeys.size()) {
      loadNextGroup();
    }
    return nextKeyIndex < groupKeys.size();
  }

  private void loadNextGroup() {
    groupKeys.clear();
    nextKeyIndex = 0;
    while (groupKeys.size() < MIN_GROUP_KEY_COUNT && windowEnd <= invocationTotal) {
      addNextWindow();
    }
    LongArrays.radixSort(groupKeys.elements(), 0, groupKeys.size());
  }

  /** Adds the keys that retire in the next window. The last window includes the live keys. */
  private void addNextWindow() {
    windowEnd += keySpace.getRotationPeriod();
    for (int slot = 0; slot < nextGenerations.length; slot++) {
      long endGeneration =
          windowEnd > invocationTotal
              ? keySpace.getGeneration(slot, invocationTotal) + 1
              : keySpace.getGeneration(slot, windowEnd);
      while (nextGenerations[slot] < endGeneration) {
        groupKeys.add(keySpace.getKey(slot, nextGenerations[slot]++));
      }
    }
  }
}
