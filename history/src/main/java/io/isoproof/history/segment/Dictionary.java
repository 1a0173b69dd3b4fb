package io.isoproof.history.segment;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/**
 * Numbers values in the order of their first appearance. A segment's keys exceed the cache, so it
 * prefetches the slots of a whole column before it probes any. One thread owns an instance.
 */
final class Dictionary {
  private final LongArrayList values = new LongArrayList();

  /** Open addressing. A slot is a value and then its index plus 1, which is 0 if it is empty. */
  private long[] slots = new long[16];

  /** Keeps the compiler from removing the prefetching loads. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedBits;

  /** Returns the values by index. */
  LongArrayList getValues() {
    return values;
  }

  void clear() {
    values.clear();
    Arrays.fill(slots, 0);
  }

  /** Adds the index of each value of {@code source} to {@code target}. */
  void addIndexes(LongArrayList source, LongArrayList target) {
    long bits = 0;
    for (int position = 0; position < source.size(); position++) {
      bits |= slots[getFirstOffset(source.getLong(position)) + 1];
    }
    prefetchedBits = bits;
    for (int position = 0; position < source.size(); position++) {
      target.add(internValue(source.getLong(position)));
    }
  }

  private long internValue(long value) {
    int offset = findOffset(value);
    if (slots[offset + 1] != 0) {
      return slots[offset + 1] - 1;
    }
    values.add(value);
    fillSlot(offset, value, values.size() - 1);
    if (values.size() > slots.length / 4) {
      slots = new long[2 * slots.length];
      for (int index = 0; index < values.size(); index++) {
        fillSlot(findOffset(values.getLong(index)), values.getLong(index), index);
      }
    }
    return values.size() - 1L;
  }

  private void fillSlot(int offset, long value, int index) {
    slots[offset] = value;
    slots[offset + 1] = index + 1L;
  }

  /** Returns the offset of the slot that has {@code value}, or of the empty one that takes it. */
  private int findOffset(long value) {
    int offset = getFirstOffset(value);
    while (slots[offset + 1] != 0 && slots[offset] != value) {
      offset = (offset + 2) & (slots.length - 1);
    }
    return offset;
  }

  private int getFirstOffset(long value) {
    return (int) HashCommon.mix(value) & (slots.length - 2);
  }
}
