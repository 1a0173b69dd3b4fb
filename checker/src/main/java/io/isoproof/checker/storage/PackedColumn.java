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
    long header = address + (long) (index >>> GROUP_SHIFT) * HEADER_WORDS * Long.BYTES;
    long layout = NativeMemory.getLong(header + Long.BYTES);
    int width = (int) layout & 0xff;
    int bitOffset = (index & (GROUP_SIZE - 1)) * width;
    long bits =
        NativeMemory.getLong(address + (layout >>> 8) + (bitOffset >>> 3)) >>> (bitOffset & 7);
    return NativeMemory.getLong(header) + (width == Long.SIZE ? bits : bits & ((1L << width) - 1));
  }
}
