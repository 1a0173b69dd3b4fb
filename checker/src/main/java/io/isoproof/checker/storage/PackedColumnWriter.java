package io.isoproof.checker.storage;

import static io.isoproof.checker.storage.PackedColumn.GROUP_SIZE;
import static io.isoproof.checker.storage.PackedColumn.HEADER_WORDS;

import it.unimi.dsi.fastutil.longs.LongArrays;

/** Creates and releases {@link PackedColumn}s. One thread owns an instance. */
public final class PackedColumnWriter {
  /** The widest value that one 64-bit load returns at every bit offset within a byte. */
  private static final int MAX_UNALIGNED_WIDTH = 57;

  private final BumpAllocator allocator;
  private long[] words = LongArrays.EMPTY_ARRAY;
  private int wordCount;

  public PackedColumnWriter(BumpAllocator allocator) {
    this.allocator = allocator;
  }

  /** Returns a column of {@code values[0, count)}. */
  public PackedColumn writeColumn(long[] values, int count) {
    int groupCount = Math.ceilDiv(count, GROUP_SIZE);
    wordCount = groupCount * HEADER_WORDS;

    for (int group = 0; group < groupCount; group++) {
      int from = group * GROUP_SIZE;
      words = LongArrays.grow(words, wordCount + GROUP_SIZE);
      writeGroup(group, values, from, Math.min(count, from + GROUP_SIZE));
    }
    long byteCount = (long) wordCount * Long.BYTES;
    long address = allocator.allocateBytes(byteCount);
    NativeMemory.putLongs(address, words, wordCount);
    return new PackedColumn(address, byteCount, count);
  }

  public void releaseBuffer() {
    words = LongArrays.EMPTY_ARRAY;
  }

  public void releaseColumn(PackedColumn column) {
    allocator.releaseRange(column.address(), column.byteCount());
  }

  private void writeGroup(int group, long[] values, int from, int to) {
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int index = from; index < to; index++) {
      minimum = Math.min(minimum, values[index]);
      maximum = Math.max(maximum, values[index]);
    }
    int width = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    if (width > MAX_UNALIGNED_WIDTH) {
      width = Long.SIZE;
    }
    words[group * HEADER_WORDS] = minimum;
    words[group * HEADER_WORDS + 1] = ((long) wordCount * Long.BYTES) << 8 | width;
    packDifferences(values, from, to, minimum, width);
  }

  private void packDifferences(long[] values, int from, int to, long minimum, int width) {
    long[] target = words;
    int next = wordCount;
    long word = 0;
    int usedBits = 0;
    for (int index = from; index < to; index++) {
      long difference = values[index] - minimum;
      word |= difference << usedBits;
      if (usedBits + width >= Long.SIZE) {
        target[next++] = word;
        word = difference >>> 1 >>> (Long.SIZE - 1 - usedBits);
      }
      usedBits = (usedBits + width) & (Long.SIZE - 1);
    }
    if (usedBits > 0) {
      target[next++] = word;
    }
    wordCount = next;
  }
}
