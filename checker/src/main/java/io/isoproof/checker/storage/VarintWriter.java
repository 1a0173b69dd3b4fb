package io.isoproof.checker.storage;

import it.unimi.dsi.fastutil.bytes.ByteArrays;
import java.util.Arrays;

/** Builds one record of variable-length integers at a time. One thread owns an instance. */
public final class VarintWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes = new byte[64];
  private int size;

  public void writeUnsigned(long value) {
    if (size + MAX_VARINT_BYTES > bytes.length) {
      bytes = ByteArrays.grow(bytes, size + MAX_VARINT_BYTES);
    }
    long remaining = value;
    while ((remaining & ~0x7fL) != 0) {
      bytes[size++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    bytes[size++] = (byte) remaining;
  }

  public void writeSigned(long value) {
    writeUnsigned((value << 1) ^ (value >> 63));
  }

  public void writeZeroBytes(int count) {
    bytes = ByteArrays.grow(bytes, size + count);
    Arrays.fill(bytes, size, size + count, (byte) 0);
    size += count;
  }

  /** Copies the record off-heap, returns its address, and starts the next record. */
  public long storeRecord(BumpAllocator allocator) {
    long address = allocator.allocateBytes(size);
    NativeMemory.putBytes(address, bytes, size);
    size = 0;
    return address;
  }
}
