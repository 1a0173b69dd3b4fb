package io.isoproof.checker.storage;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * Little-endian access to addresses that a {@link MemoryPool} returned. One constant segment spans
 * the address space, so that the compiler reduces each access to a plain load or store.
 */
public final class NativeMemory {
  private static final MemorySegment ALL = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
  private static final ValueLayout.OfLong LONG =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.LITTLE_ENDIAN);

  private NativeMemory() {}

  public static long getLong(long address) {
    return ALL.get(LONG, address);
  }

  public static void putLong(long address, long value) {
    ALL.set(LONG, address, value);
  }

  static void putLongs(long address, long[] values, int count) {
    MemorySegment.copy(values, 0, ALL, LONG, address, count);
  }

  static boolean matchesLongs(long address, long[] values, int offset, int count) {
    long difference = 0;
    for (int index = 0; index < count; index++) {
      difference |= getLong(address + (long) index * Long.BYTES) ^ values[offset + index];
    }
    return difference == 0;
  }

  static void putBytes(long address, byte[] values, int count) {
    MemorySegment.copy(values, 0, ALL, ValueLayout.JAVA_BYTE, address, count);
  }

  static void clearBytes(long address, long byteCount) {
    ALL.asSlice(address, byteCount).fill((byte) 0);
  }
}
