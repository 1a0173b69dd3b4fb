package io.isoproof.checker.storage;

import java.util.Objects;

/**
 * An array of longs that may lie in a scratch file. One thread at a time may modify it; any thread
 * may read it while none does.
 */
public final class OffHeapLongArray {
  private static final int ACCESSES_PER_MEASUREMENT = 128;

  private final Storage storage;
  private final MemoryPool pool;
  private final Extent extent;
  private final long length;
  private int accessCount;

  /** Allocates {@code length} longs with unspecified contents. */
  public OffHeapLongArray(Storage storage, long length) {
    this(storage, storage.summaryPool(), length);
  }

  /** As the other constructor, in {@code pool}. */
  public OffHeapLongArray(Storage storage, MemoryPool pool, long length) {
    this.storage = storage;
    this.pool = pool;
    this.length = length;
    long byteCount = length * Long.BYTES;
    Extent allocated = pool.allocateExtent(byteCount, byteCount);
    extent = new Extent(allocated.address(), byteCount);
    pool.releaseRange(extent.address() + byteCount, allocated.byteCount() - byteCount);
  }

  public long getLength() {
    return length;
  }

  public long get(long index) {
    return NativeMemory.getLong(getAddress(index));
  }

  public void set(long index, long value) {
    NativeMemory.putLong(getAddress(index), value);
  }

  /**
   * Returns whether {@code count} longs from {@code index} on equal those from {@code offset} on.
   */
  public boolean matchesRange(long index, long[] values, int offset, int count) {
    Objects.checkFromIndexSize(index, count, length);
    return NativeMemory.matchesLongs(extent.address() + index * Long.BYTES, values, offset, count);
  }

  /** Announces that most of the array is about to be read. */
  public void requestPages() {
    storage.readAhead().requestRange(extent.address(), extent.byteCount());
  }

  /** Frees the memory. No access may follow. */
  public void releaseMemory() {
    pool.releaseRange(extent.address(), extent.byteCount());
  }

  private long getAddress(long index) {
    if (++accessCount % ACCESSES_PER_MEASUREMENT == 0) {
      storage.pageLimiter().limitMappedPages();
    }
    return extent.address() + Objects.checkIndex(index, length) * Long.BYTES;
  }
}
