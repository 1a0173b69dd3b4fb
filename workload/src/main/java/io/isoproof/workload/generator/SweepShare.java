package io.isoproof.workload.generator;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;

/**
 * Yields one share of all the keys that were ever live, in chunks. Keys come in approximate order
 * of retirement, which is also their order in most databases' files. Thread-safe.
 */
public final class SweepShare {
  private final KeySpace keySpace;
  private final long invocationTotal;
  private final int shareIndex;
  private final int shareCount;
  private final int chunkSize;
  private final long[] nextGenerations;
  private final LongArrayFIFOQueue pendingKeys = new LongArrayFIFOQueue();
  private long windowEnd;
  private long chunkIndex;

  public SweepShare(
      KeySpace keySpace, long invocationTotal, int shareIndex, int shareCount, int chunkSize) {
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
  }

  /** Returns the next chunk of this share, or an empty list after the last. */
  public synchronized LongList pollChunk() {
    LongList chunk = new LongArrayList(chunkSize);
    do {
      chunk.clear();
      while (chunk.size() < chunkSize && hasPendingKey()) {
        chunk.add(pendingKeys.dequeueLong());
      }
    } while (!chunk.isEmpty() && chunkIndex++ % shareCount != shareIndex);
    return chunk;
  }

  private boolean hasPendingKey() {
    while (pendingKeys.isEmpty() && windowEnd <= invocationTotal) {
      enqueueNextWindow();
    }
    return !pendingKeys.isEmpty();
  }

  /** Enqueues the keys that retire in the next window. The last window includes the live keys. */
  private void enqueueNextWindow() {
    windowEnd += keySpace.getRotationPeriod();
    for (int slot = 0; slot < nextGenerations.length; slot++) {
      long endGeneration =
          windowEnd > invocationTotal
              ? keySpace.getGeneration(slot, invocationTotal) + 1
              : keySpace.getGeneration(slot, windowEnd);
      while (nextGenerations[slot] < endGeneration) {
        pendingKeys.enqueue(keySpace.getKey(slot, nextGenerations[slot]++));
      }
    }
  }
}
