package io.isoproof.checker.storage;

import java.util.Objects;

/**
 * An immutable off-heap array of longs with random access. Each group of 64 values has a header
 * with its minimum, byte offset and bit width, and stores the differences from that minimum.
 */
public record PackedColumn(long address, long byteCount, int size) {
  public static final PackedColumn EMPTY = new PackedColumn(0, 0, 0);

  static final int GROUP_SHIFT = 6;
  static final int GROUP_SIZE = 1 << GROUP_SHIFT;
  static final int HEADER_WORDS = 2;

  public long get(int index) {
    Objects.checkIndex(index, size);
    long header = getHeaderAddress(index);
    return NativeMemory.getLong(header)
        + getDifference(NativeMemory.getLong(header + Long.BYTES), index & (GROUP_SIZE - 1));
  }

  /** Copies all values into {@code target}, from {@code offset} on. */
  public void copyValues(long[] target, int offset) {
    for (int from = 0; from < size; from += GROUP_SIZE) {
      copyGroup(getHeaderAddress(from), Math.min(GROUP_SIZE, size - from), target, offset + from);
    }
  }

  private void copyGroup(long header, int count, long[] target, int offset) {
    long minimum = NativeMemory.getLong(header);
    long layout = NativeMemory.getLong(header + Long.BYTES);
    for (int index = 0; index < count; index++) {
      target[offset + index] = minimum + getDifference(layout, index);
    }
  }

  private long getHeaderAddress(int index) {
    return address + (long) (index >>> GROUP_SHIFT) * HEADER_WORDS * Long.BYTES;
  }

  private long getDifference(long layout, int indexInGroup) {
    int width = (int) layout & 0xff;
    int bitOffset = indexInGroup * width;
    long bits =
        NativeMemory.getLong(address + (layout >>> 8) + (bitOffset >>> 3)) >>> (bitOffset & 7);
    return width == Long.SIZE ? bits : bits & ((1L << width) - 1);
  }
}
