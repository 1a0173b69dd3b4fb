package io.isoproof.checker.inference.key;

import io.isoproof.checker.storage.OffHeapLongArray;
import io.isoproof.history.HistoryFormatException;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The distinct elements that were appended to or read from one key, numbered from 0.
 *
 * <p>One array holds all columns, and is off-heap if it is large. A typical table is narrow: it has
 * one column, whose words hold both a value and an append. A wide table has a column for each of
 * the two, one for the links of a chained hash table if it is large, and one for notes if it has
 * any. The owner of the enclosing {@link KeyState} owns an instance.
 */
public final class ElementTable {
  private static final int INITIAL_CAPACITY = 12;
  private static final int MAX_CAPACITY = INITIAL_CAPACITY << 27;

  /** Up to this capacity, a linear search is faster than a hash table. */
  private static final int MAX_UNINDEXED_CAPACITY = 48;

  /** Values that differ only in this many low bits get nearby buckets, which share pages. */
  private static final int LOCALITY_BITS = 10;

  // From the lowest bit on, a narrow word has the value, the append's attributes and its rank.
  private static final int NARROW_VALUE_BITS = 23;
  private static final int NARROW_ATTRIBUTE_BITS = 5;
  private static final int NARROW_RANK_SHIFT = NARROW_VALUE_BITS + NARROW_ATTRIBUTE_BITS;
  private static final long NARROW_VALUE_MASK = (1L << NARROW_VALUE_BITS) - 1;
  private static final long NARROW_ATTRIBUTE_MASK = (1L << NARROW_ATTRIBUTE_BITS) - 1;
  private static final long NARROW_APPEND_MASK =
      (-1L >>> NARROW_RANK_SHIFT) << Append.RANK_SHIFT | NARROW_ATTRIBUTE_MASK;

  private static final long NEXT_MASK = 0xffffffffL;

  private final ElementAllocator allocator;
  private long[] words = LongArrays.EMPTY_ARRAY;
  private @Nullable OffHeapLongArray largeWords;
  private int capacity;
  private int size;
  private boolean isWide;
  private boolean hasNotes;

  ElementTable(ElementAllocator allocator) {
    this.allocator = allocator;
  }

  public int size() {
    return size;
  }

  long getHeapBytes() {
    return (long) words.length * Long.BYTES;
  }

  public long getValue(int element) {
    return isWide ? getWord(0, element) : words[element] & NARROW_VALUE_MASK;
  }

  /** Returns the element's {@link Append}. */
  public long getAppend(int element) {
    if (isWide) {
      return getWord(1, element);
    }
    long word = words[element];
    return (word >>> NARROW_RANK_SHIFT) << Append.RANK_SHIFT
        | ((word >>> NARROW_VALUE_BITS) & NARROW_ATTRIBUTE_MASK);
  }

  public void setAppend(int element, long append) {
    if (!isWide) {
      reallocateColumns(capacity, hasNotes);
    }
    setWord(1, element, append);
  }

  /** Returns false if every note is 0. */
  public boolean hasNotes() {
    return hasNotes;
  }

  /** Returns a number that few elements need, and that is 0 until it is set. */
  public long getNote(int element) {
    return hasNotes ? getWord(getNoteColumn(capacity), element) : 0;
  }

  public void setNote(int element, long note) {
    if (!hasNotes) {
      reallocateColumns(capacity, true);
    }
    setWord(getNoteColumn(capacity), element, note);
  }

  /**
   * Returns whether the values {@code [from, to)} equal {@code pool[offset + from, offset + to)}.
   */
  public boolean matchesValues(int from, int to, long[] pool, int offset) {
    if (!isWide) {
      int element = from;
      while (element < to && (words[element] & NARROW_VALUE_MASK) == pool[offset + element]) {
        element++;
      }
      return element == to;
    }
    return largeWords == null
        ? Arrays.equals(words, from, to, pool, offset + from, offset + to)
        : largeWords.matchesRange(from, pool, offset + from, to - from);
  }

  /** Returns the number of {@code value}, or -1. */
  public int findElement(long value) {
    if (isWide) {
      return findWideElement(value);
    }
    int element = size - 1;
    while (element >= 0 && (words[element] & NARROW_VALUE_MASK) != value) {
      element--;
    }
    return element;
  }

  /** Returns the number of {@code value}, adding it with an unknown append if it is new. */
  public int internElement(long value) {
    int element = findElement(value);
    return element >= 0 ? element : addElement(value, Append.UNKNOWN);
  }

  /** Adds a {@code value} that the table lacks, and returns its number. */
  public int addElement(long value, long append) {
    if (size == capacity) {
      ensureCapacity(size + 1);
    }
    if (!isWide && ((value & ~NARROW_VALUE_MASK) | (append & ~NARROW_APPEND_MASK)) != 0) {
      reallocateColumns(capacity, false);
    }
    if (isWide) {
      writeElement(size, value, append, 0);
    } else {
      words[size] =
          Append.getRank(append) << NARROW_RANK_SHIFT
              | (append & NARROW_ATTRIBUTE_MASK) << NARROW_VALUE_BITS
              | value;
    }
    return size++;
  }

  /** Removes the elements from number {@code newSize} on. */
  public void truncateTo(int newSize) {
    for (int element = newSize; isIndexed() && element < size; element++) {
      unlinkElement(element);
    }
    size = newSize;
  }

  /** Exchanges the numbers of two elements. */
  public void swapElements(int first, int second) {
    if (!isWide) {
      LongArrays.swap(words, first, second);
    } else if (first != second) {
      swapWideElements(first, second);
    }
  }

  private void swapWideElements(int first, int second) {
    if (isIndexed()) {
      unlinkElement(first);
      unlinkElement(second);
    }
    long value = getValue(first);
    long append = getAppend(first);
    long note = getNote(first);
    writeElement(first, getValue(second), getAppend(second), getNote(second));
    writeElement(second, value, append, note);
  }

  public void ensureCapacity(int minCapacity) {
    if (minCapacity > MAX_CAPACITY) {
      throw new HistoryFormatException(
          "a key has more than the limit of " + MAX_CAPACITY + " elements");
    }
    if (minCapacity <= capacity) {
      return;
    }
    int newCapacity =
        INITIAL_CAPACITY * HashCommon.nextPowerOfTwo(Math.ceilDiv(minCapacity, INITIAL_CAPACITY));
    if (isWide || newCapacity > MAX_UNINDEXED_CAPACITY || !allocator.fitsHeap(newCapacity)) {
      reallocateColumns(newCapacity, hasNotes);
    } else {
      long[] newWords = allocator.allocateArray(newCapacity);
      System.arraycopy(words, 0, newWords, 0, size);
      replaceWords(newWords, null);
      capacity = newCapacity;
    }
  }

  /** Removes all elements, and releases their memory. */
  void clear() {
    replaceWords(LongArrays.EMPTY_ARRAY, null);
    capacity = 0;
    size = 0;
    isWide = false;
    hasNotes = false;
  }

  /** Loads what the next operation will probably access, and returns an arbitrary number. */
  long prefetchElements() {
    if (words.length == 0) {
      return 0;
    }
    int last = Math.min(size, capacity - 1);
    return words[last / 3]
        + words[last - last / 3]
        + words[last]
        + words[isWide ? capacity + last : last / 2];
  }

  private static int getNoteColumn(int capacity) {
    return capacity > MAX_UNINDEXED_CAPACITY ? 3 : 2;
  }

  private boolean isIndexed() {
    return capacity > MAX_UNINDEXED_CAPACITY;
  }

  private long getWord(int column, int index) {
    return largeWords == null
        ? words[column * capacity + index]
        : largeWords.get((long) column * capacity + index);
  }

  private void setWord(int column, int index, long word) {
    if (largeWords == null) {
      words[column * capacity + index] = word;
    } else {
      largeWords.set((long) column * capacity + index, word);
    }
  }

  private void writeElement(int element, long value, long append, long note) {
    setWord(0, element, value);
    setWord(1, element, append);
    if (hasNotes) {
      setWord(getNoteColumn(capacity), element, note);
    }
    if (isIndexed()) {
      linkElement(element);
    }
  }

  /** Also makes the table wide. */
  private void reallocateColumns(int newCapacity, boolean newHasNotes) {
    long length = (getNoteColumn(newCapacity) + (newHasNotes ? 1L : 0L)) * newCapacity;
    OffHeapLongArray newLargeWords = allocator.allocateLargeArray(length);
    long[] newWords =
        newLargeWords == null
            ? allocator.allocateArray(Math.toIntExact(length))
            : LongArrays.EMPTY_ARRAY;
    if (newLargeWords == null) {
      copyColumns(newWords, newCapacity, newHasNotes);
    } else {
      copyColumns(newLargeWords, newCapacity, newHasNotes);
    }
    replaceWords(newWords, newLargeWords);
    capacity = newCapacity;
    isWide = true;
    hasNotes = newHasNotes;
    if (isIndexed()) {
      rebuildIndex();
    }
  }

  private void copyColumns(long[] target, int newCapacity, boolean newHasNotes) {
    for (int element = 0; element < size; element++) {
      target[element] = getValue(element);
      target[newCapacity + element] = getAppend(element);
      if (newHasNotes) {
        target[getNoteColumn(newCapacity) * newCapacity + element] = getNote(element);
      }
    }
  }

  private void copyColumns(OffHeapLongArray target, int newCapacity, boolean newHasNotes) {
    for (int element = 0; element < size; element++) {
      target.set(element, getValue(element));
      target.set((long) newCapacity + element, getAppend(element));
      if (newHasNotes) {
        target.set((long) getNoteColumn(newCapacity) * newCapacity + element, getNote(element));
      }
    }
  }

  private void replaceWords(long[] newWords, @Nullable OffHeapLongArray newLargeWords) {
    allocator.releaseArray(words);
    if (largeWords != null) {
      largeWords.releaseMemory();
    }
    words = newWords;
    largeWords = newLargeWords;
  }

  // Word i of the link column has the first element of bucket i in its high half, and the successor
  // of element i in its low half. -1 ends a chain.

  private int findWideElement(long value) {
    int element = isIndexed() ? getFirstInBucket(getBucket(value)) : size - 1;
    while (element >= 0 && getValue(element) != value) {
      element = isIndexed() ? getNextInBucket(element) : element - 1;
    }
    return element;
  }

  private void rebuildIndex() {
    for (int index = 0; index < capacity; index++) {
      setWord(2, index, -1);
    }
    for (int element = 0; element < size; element++) {
      linkElement(element);
    }
  }

  private void linkElement(int element) {
    int bucket = getBucket(getValue(element));
    setNextInBucket(element, getFirstInBucket(bucket));
    setFirstInBucket(bucket, element);
  }

  private void unlinkElement(int element) {
    int bucket = getBucket(getValue(element));
    int previous = getFirstInBucket(bucket);
    if (previous == element) {
      setFirstInBucket(bucket, getNextInBucket(element));
      return;
    }
    while (getNextInBucket(previous) != element) {
      previous = getNextInBucket(previous);
    }
    setNextInBucket(previous, getNextInBucket(element));
  }

  private int getBucket(long value) {
    long hash =
        HashCommon.mix(value >>> LOCALITY_BITS) + (HashCommon.mix(value) >>> -LOCALITY_BITS);
    return (int) hash & (Integer.highestOneBit(capacity) - 1);
  }

  private int getFirstInBucket(int bucket) {
    return (int) (getWord(2, bucket) >> Integer.SIZE);
  }

  private int getNextInBucket(int element) {
    return (int) getWord(2, element);
  }

  private void setFirstInBucket(int bucket, int element) {
    setWord(2, bucket, (long) element << Integer.SIZE | (getWord(2, bucket) & NEXT_MASK));
  }

  private void setNextInBucket(int element, int next) {
    setWord(2, element, (getWord(2, element) & ~NEXT_MASK) | (next & NEXT_MASK));
  }
}
