package io.isoproof.checker.storage;

import io.isoproof.history.storage.MappedPageLimiter;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;

/**
 * An open-addressing map from longs to non-zero longs. A large table consists of segments of one
 * size, so that the growth of one map reuses what that of another released. One thread at a time
 * may modify it; any thread may read it while none does.
 */
public final class OffHeapLongMap {
  public static final long ABSENT = 0;

  private static final int SLOT_BYTES = 2 * Long.BYTES;
  private static final long INITIAL_CAPACITY = 64;
  private static final int SEGMENT_SHIFT = 9;
  private static final long SEGMENT_SLOTS = 1 << SEGMENT_SHIFT;

  private final MemoryPool pool;
  private final MappedPageLimiter pageLimiter;
  private long[] segments = LongArrays.EMPTY_ARRAY;
  private long capacity;
  private long size;

  /** Receives the entries of a map. */
  public interface EntryConsumer {
    void accept(long key, long value);
  }

  public OffHeapLongMap(MemoryPool pool, MappedPageLimiter pageLimiter) {
    this.pool = pool;
    this.pageLimiter = pageLimiter;
  }

  /** Returns the value of {@code key}, or {@link #ABSENT}. */
  public long get(long key) {
    return size == 0 ? ABSENT : getValue(findSlot(key));
  }

  /** Loads the first slot that a lookup of {@code key} reads, and returns an arbitrary number. */
  public long prefetchKey(long key) {
    return size == 0 ? ABSENT : getValue(getSlot(getHomeIndex(key)));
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
    for (long segment : segments) {
      scanSegment(segment, getSegmentBytes(), consumer);
    }
  }

  private void scanSegment(long address, long byteCount, EntryConsumer consumer) {
    pageLimiter.limitMappedPages();
    for (long slot = address; slot < address + byteCount; slot += SLOT_BYTES) {
      if (getValue(slot) != ABSENT) {
        consumer.accept(NativeMemory.getLong(slot), getValue(slot));
      }
    }
  }

  private static long getValue(long slot) {
    return NativeMemory.getLong(slot + Long.BYTES);
  }

  private long getSegmentBytes() {
    return Math.min(capacity, SEGMENT_SLOTS) * SLOT_BYTES;
  }

  private long getHomeIndex(long key) {
    return Math.unsignedMultiplyHigh(HashCommon.murmurHash3(key), capacity);
  }

  private long getSlot(long index) {
    return segments[(int) (index >>> SEGMENT_SHIFT)] + (index & (SEGMENT_SLOTS - 1)) * SLOT_BYTES;
  }

  private long findSlot(long key) {
    long index = getHomeIndex(key);
    while (true) {
      long slot = getSlot(index);
      if (getValue(slot) == ABSENT || NativeMemory.getLong(slot) == key) {
        return slot;
      }
      index = index + 1 == capacity ? 0 : index + 1;
    }
  }

  private void growTable() {
    long[] oldSegments = segments;
    long oldSegmentBytes = getSegmentBytes();
    capacity =
        capacity < SEGMENT_SLOTS
            ? Math.max(INITIAL_CAPACITY, capacity * 2)
            : Math.ceilDiv(segments.length * 4L, 3) * SEGMENT_SLOTS;
    segments = allocateSegments(Math.toIntExact(Math.ceilDiv(capacity, SEGMENT_SLOTS)));
    size = 0;
    for (long segment : oldSegments) {
      scanSegment(segment, oldSegmentBytes, this::put);
      pool.releaseRange(segment, oldSegmentBytes);
    }
  }

  private long[] allocateSegments(int count) {
    long byteCount = getSegmentBytes();
    long[] addresses = new long[count];
    for (int index = 0; index < count; ) {
      Extent extent = pool.allocateExtent(byteCount, (count - index) * byteCount);
      long usedBytes = 0;
      for (; index < count && usedBytes + byteCount <= extent.byteCount(); usedBytes += byteCount) {
        addresses[index++] = extent.address() + usedBytes;
        NativeMemory.clearBytes(extent.address() + usedBytes, byteCount);
        pageLimiter.limitMappedPages();
      }
      pool.releaseRange(extent.address() + usedBytes, extent.byteCount() - usedBytes);
    }
    return addresses;
  }
}
