package io.isoproof.workload.generator;

import io.isoproof.history.digest.KeyRanges;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/** Lists the keys of a cluster that are in one of the {@link KeyRanges}. Immutable. */
public final class RangeKeys {
  private final KeySpace keySpace;
  private final long[] endGenerations;

  /** For each slot, the highest end generation of it and all later slots. */
  private final long[] maxEndGenerations;

  /** Selects the keys that have retired at {@code invocationTotal}. */
  public RangeKeys(KeySpace keySpace, long invocationTotal) {
    this.keySpace = keySpace;
    endGenerations = new long[keySpace.getSlotCount()];
    Arrays.setAll(endGenerations, slot -> keySpace.getGeneration(slot, invocationTotal));
    maxEndGenerations = new long[endGenerations.length + 1];
    for (int slot = endGenerations.length - 1; slot >= 0; slot--) {
      maxEndGenerations[slot] = Math.max(endGenerations[slot], maxEndGenerations[slot + 1]);
    }
  }

  /** Returns an exclusive upper bound of the ranges that have a key. */
  public int countRanges() {
    return KeyRanges.findRange(keySpace.getKey(0, maxEndGenerations[0])) + 1;
  }

  /** Returns the keys of {@code range} in ascending order. */
  public LongList listKeys(int range) {
    long firstKey = keySpace.getKey(0, 0) + KeyRanges.getFirstKey(range);
    long lastKey = keySpace.getKey(0, 0) + KeyRanges.getLastKey(range);
    LongList keys = new LongArrayList();
    int slot = keySpace.findSlot(firstKey);
    for (long generation = keySpace.findGeneration(firstKey);
        keySpace.getKey(0, generation) <= lastKey;
        generation++) {
      for (;
          generation < maxEndGenerations[slot] && keySpace.getKey(slot, generation) <= lastKey;
          slot++) {
        if (generation < endGenerations[slot]) {
          keys.add(keySpace.getKey(slot, generation));
        }
      }
      slot = 0;
    }
    return keys;
  }
}
