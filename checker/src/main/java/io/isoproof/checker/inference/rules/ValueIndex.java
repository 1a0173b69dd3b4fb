package io.isoproof.checker.inference.rules;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * A hash table of the indexes of one key's values. It is so sparse that collisions, which the
 * processor cannot predict, are rare, and a generation number replaces clearing it. One thread owns
 * an instance.
 */
final class ValueIndex {
  static final int ABSENT = -1;

  private static final int INDEX_BITS = 10;
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;

  static final int MAX_COUNT = INDEX_MASK;

  /** The logarithm of the least number of slots for each value. */
  private static final int SPARSENESS_BITS = 4;

  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** A used slot has {@link #generation} plus an index. */
  private int[] slots = IntArrays.EMPTY_ARRAY;

  private long[] values = LongArrays.EMPTY_ARRAY;
  private int generation;
  private int shift;

  /** Replaces the contents by {@code newValues[0, count)}. Returns false if two are equal. */
  boolean indexValues(long[] newValues, int count) {
    values = newValues;
    generation += 1 << INDEX_BITS;
    if (generation == 0) {
      Arrays.fill(slots, 0);
      generation = 1 << INDEX_BITS;
    }
    shift = Long.numberOfLeadingZeros(count) - SPARSENESS_BITS;
    if (slots.length < 1 << (Long.SIZE - shift)) {
      slots = new int[1 << (Long.SIZE - shift)];
    }
    for (int index = 0; index < count; index++) {
      int slot = findSlot(values[index]);
      if (isUsed(slot)) {
        return false;
      }
      slots[slot] = generation | index;
    }
    return true;
  }

  /** Returns the index of {@code value}, or {@link #ABSENT}. */
  int findIndex(long value) {
    int slot = findSlot(value);
    return isUsed(slot) ? slots[slot] & INDEX_MASK : ABSENT;
  }

  private int findSlot(long value) {
    int slot = (int) ((value * MULTIPLIER) >>> shift);
    while (isUsed(slot) && values[slots[slot] & INDEX_MASK] != value) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private boolean isUsed(int slot) {
    return (slots[slot] & ~INDEX_MASK) == generation;
  }
}
