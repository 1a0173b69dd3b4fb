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
    copyRange(0, size, target, offset);
  }

  /** Copies the values {@code [from, to)} into {@code target}, from {@code offset} on. */
  public void copyRange(int from, int to, long[] target, int offset) {
    Objects.checkFromToIndex(from, to, size);
    for (int index = from, count; index < to; index += count) {
      count = Math.min(to - index, GROUP_SIZE - (index & (GROUP_SIZE - 1)));
      copyFromGroup(index, count, target, offset + index - from);
    }
  }

  private void copyFromGroup(int firstIndex, int count, long[] target, int offset) {
    long header = getHeaderAddress(firstIndex);
    long minimum = NativeMemory.getLong(header);
    long layout = NativeMemory.getLong(header + Long.BYTES);
    int width = (int) layout & 0xff;
    long mask = width == Long.SIZE ? -1 : (1L << width) - 1;
    long groupAddress = address + (layout >>> 8);
    int bitOffset = (firstIndex & (GROUP_SIZE - 1)) * width;
    for (int index = 0; index < count; index++, bitOffset += width) {
      long bits = NativeMemory.getLong(groupAddress + (bitOffset >>> 3)) >>> (bitOffset & 7);
      target[offset + index] = minimum + (bits & mask);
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
