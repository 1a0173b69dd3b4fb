package io.isoproof.checker.storage;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Builds one record of variable-length integers at a time. The number of trailing zero bits in an
 * integer's first byte is its number of further bytes, so neither side branches on the length. A
 * zero first byte precedes a full long. One thread owns an instance.
 */
public final class VarintWriter {
  /** Each byte holds this many bits of the value. */
  static final int BITS_PER_BYTE = 7;

  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private long[] values = LongArrays.EMPTY_ARRAY;
  private int valueCount;
  private byte[] bytes = ByteArrays.EMPTY_ARRAY;

  /** Starts a record of at most {@code maxValueCount} integers. */
  public void beginRecord(int maxValueCount) {
    values = LongArrays.grow(values, maxValueCount, 0);
    valueCount = 0;
  }

  public void writeUnsigned(long value) {
    values[valueCount++] = value;
  }

  public void writeSigned(long value) {
    writeUnsigned((value << 1) ^ (value >> 63));
  }

  /**
   * Stores the record off-heap, and returns its address. Its size is rounded up to a multiple of
   * {@code alignment}, which is a power of 2.
   */
  public long storeRecord(BumpAllocator allocator, int alignment) {
    int size = encodeValues();
    return copyBytes(size, allocator.allocateBytes((size + alignment - 1) & -alignment));
  }

  /** Stores the record off-heap without padding. */
  public Extent storeExtent(BumpAllocator allocator) {
    int size = encodeValues();
    return new Extent(copyBytes(size, allocator.allocateBytes(size)), size);
  }

  private long copyBytes(int size, long address) {
    NativeMemory.putBytes(address, bytes, size);
    return address;
  }

  /** Fills {@link #bytes}, and returns their number. */
  private int encodeValues() {
    bytes = ByteArrays.grow(bytes, Math.multiplyExact(valueCount, Long.BYTES + 1), 0);
    int size = 0;
    for (int index = 0; index < valueCount; index++) {
      long value = values[index];
      int extraBytes = (Long.SIZE - 1 - Long.numberOfLeadingZeros(value | 1)) / BITS_PER_BYTE;
      if (extraBytes < Long.BYTES) {
        LONG.set(bytes, size, (value << 1 | 1) << extraBytes);
        size += extraBytes + 1;
      } else {
        bytes[size] = 0;
        LONG.set(bytes, size + 1, value);
        size += Long.BYTES + 1;
      }
    }
    return size;
  }
}
