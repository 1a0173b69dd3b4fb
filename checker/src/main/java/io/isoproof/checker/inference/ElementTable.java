package io.isoproof.checker.inference;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;

/**
 * The distinct elements that were appended to or read from one key, numbered from 0. The owner of
 * the enclosing {@link KeyState} owns it.
 */
final class ElementTable {
  static final long UNREAD = -1;

  private static final int INITIAL_CAPACITY = 8;
  private static final int SLOTS_PER_ELEMENT = 2;
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private long[] values = new long[INITIAL_CAPACITY];
  private long[] appends = new long[INITIAL_CAPACITY];
  private long[] readers = new long[INITIAL_CAPACITY];

  /** An open-addressing table of element numbers plus one. */
  private int[] slots = new int[INITIAL_CAPACITY * SLOTS_PER_ELEMENT];

  private int size;

  int size() {
    return size;
  }

  int getCapacity() {
    return values.length;
  }

  long getValue(int element) {
    return values[element];
  }

  /** Returns the element's {@link Append}. */
  long getAppend(int element) {
    return appends[element];
  }

  void setAppend(int element, long append) {
    appends[element] = append;
  }

  /**
   * Returns the rank of a transaction that read the element, or {@link #UNREAD}. Unless the
   * writer's outcome is ok, it is the lowest such rank.
   */
  long getReader(int element) {
    return readers[element];
  }

  void setReader(int element, long rank) {
    readers[element] = rank;
  }

  /** Adds the rank of each unread element's writer to {@code ranks}, if it has {@code status}. */
  void addUnreadWriters(int status, LongList ranks) {
    for (int element = 0; element < size; element++) {
      if (getReader(element) == UNREAD && Append.getStatus(getAppend(element)) == status) {
        ranks.add(Append.getRank(getAppend(element)));
      }
    }
  }

  /** Returns the number of {@code value}, or -1. */
  int findElement(long value) {
    return slots[findSlot(value)] - 1;
  }

  /** Returns the number of {@code value}, adding it as unknown and unread if it is new. */
  int internElement(long value) {
    if (size == values.length) {
      growArrays();
    }
    int slot = findSlot(value);
    if (slots[slot] == 0) {
      values[size] = value;
      appends[size] = Append.UNKNOWN;
      readers[size] = UNREAD;
      slots[slot] = ++size;
    }
    return slots[slot] - 1;
  }

  void clear() {
    size = 0;
    Arrays.fill(slots, 0);
  }

  private int findSlot(long value) {
    int mask = slots.length - 1;
    int slot = (int) ((value * GOLDEN_RATIO) >>> Long.numberOfLeadingZeros(mask));
    while (slots[slot] != 0 && values[slots[slot] - 1] != value) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private void growArrays() {
    int capacity = size * 2;
    values = Arrays.copyOf(values, capacity);
    appends = Arrays.copyOf(appends, capacity);
    readers = Arrays.copyOf(readers, capacity);
    slots = new int[Math.multiplyExact(capacity, SLOTS_PER_ELEMENT)];
    for (int element = 0; element < size; element++) {
      slots[findSlot(values[element])] = element + 1;
    }
  }
}
