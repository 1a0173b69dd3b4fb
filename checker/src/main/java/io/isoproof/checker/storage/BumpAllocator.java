package io.isoproof.checker.storage;

/**
 * Allocates consecutive ranges from chunks of a {@link MemoryPool}. One thread owns an instance.
 */
public final class BumpAllocator {
  private static final long MIN_CHUNK_BYTES = 4096;
  private static final long MAX_CHUNK_BYTES = 4L << 20;

  /** A check has hundreds of allocators, so each leaves at most an eighth of its bytes unused. */
  private static final int GROWTH_DIVISOR = 8;

  private final MemoryPool pool;
  private long allocatedBytes;
  private long nextAddress;
  private long freeBytes;

  public BumpAllocator(MemoryPool pool) {
    this.pool = pool;
  }

  /**
   * Returns the address of {@code byteCount} bytes with unspecified contents. A load of a long may
   * begin at any of them, or right after them.
   */
  long allocateBytes(long byteCount) {
    long paddedBytes = byteCount + Long.BYTES;
    if (paddedBytes > freeBytes) {
      pool.releaseRange(nextAddress, freeBytes);
      long chunkBytes =
          Math.clamp(
              Long.highestOneBit(allocatedBytes / GROWTH_DIVISOR),
              MIN_CHUNK_BYTES,
              MAX_CHUNK_BYTES);
      Extent chunk = pool.allocateExtent(paddedBytes, Math.max(paddedBytes, chunkBytes));

      nextAddress = chunk.address();
      freeBytes = chunk.byteCount();
    }
    long address = nextAddress;
    nextAddress += byteCount;
    freeBytes -= byteCount;
    allocatedBytes += byteCount;
    return address;
  }

  /** Returns a range from any allocator of the same pool to that pool. */
  public void releaseRange(long address, long byteCount) {
    allocatedBytes -= byteCount;
    pool.releaseRange(address, byteCount);
  }
}
