package io.isoproof.checker.storage;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * An open-addressing map from longs to non-zero longs. One thread at a time may modify it; any
 * thread may read it while none does.
 */
public final class OffHeapLongMap {
  public static final long ABSENT = 0;

  private static final int SLOT_BYTES = 2 * Long.BYTES;
  private static final long INITIAL_CAPACITY = 64;

  private final MemoryPool pool;
  private long tableAddress;
  private long capacity;
  private long size;

  /** Receives the entries of a map. */
  public interface EntryConsumer {
    void accept(long key, long value);
  }

  public OffHeapLongMap(MemoryPool pool) {
    this.pool = pool;
  }

  /** Returns the value of {@code key}, or {@link #ABSENT}. */
  public long get(long key) {
    return size == 0 ? ABSENT : getValue(findSlot(key));
  }

  public void put(long key, long value) {
    if (size >= capacity * 4 / 5) {
      growTable();
    }
    long slot = findSlot(key);
    if (getValue(slot) == ABSENT) {
      size++;
    }
    NativeMemory.putLong(slot, key);
    NativeMemory.putLong(slot + Long.BYTES, value);
  }

  public void forEach(EntryConsumer consumer) {
    scanTable(tableAddress, capacity, consumer);
  }

  private static void scanTable(long address, long slotCount, EntryConsumer consumer) {
    for (long slot = address; slot < address + slotCount * SLOT_BYTES; slot += SLOT_BYTES) {
      if (getValue(slot) != ABSENT) {
        consumer.accept(NativeMemory.getLong(slot), getValue(slot));
      }
    }
  }

  private static long getValue(long slot) {
    return NativeMemory.getLong(slot + Long.BYTES);
  }

  private long findSlot(long key) {
    long index = Math.unsignedMultiplyHigh(HashCommon.murmurHash3(key), capacity);
    while (true) {
      long slot = tableAddress + index * SLOT_BYTES;
      if (getValue(slot) == ABSENT || NativeMemory.getLong(slot) == key) {
        return slot;
      }
      index = index + 1 == capacity ? 0 : index + 1;
    }
  }

  private void growTable() {
    long oldAddress = tableAddress;
    long oldCapacity = capacity;
    capacity = Math.max(INITIAL_CAPACITY, oldCapacity * 3 / 2);
    long byteCount = capacity * SLOT_BYTES;
    Extent extent = pool.allocateExtent(byteCount, byteCount);
    tableAddress = extent.address();
    pool.releaseRange(tableAddress + byteCount, extent.byteCount() - byteCount);
    NativeMemory.clearBytes(tableAddress, byteCount);
    size = 0;
    scanTable(oldAddress, oldCapacity, this::put);
    pool.releaseRange(oldAddress, oldCapacity * SLOT_BYTES);
  }
}
