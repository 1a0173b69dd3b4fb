package io.isoproof.checker.storage;

/**
 * Allocates consecutive ranges from chunks of a {@link MemoryPool}. One thread owns an instance.
 */
public final class BumpAllocator {
  private static final long MAX_CHUNK_BYTES = 4L << 20;

  private final MemoryPool pool;
  private long chunkBytes = 1024;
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
      Extent chunk = pool.allocateExtent(paddedBytes, Math.max(paddedBytes, chunkBytes));
      chunkBytes = Math.min(chunkBytes * 4, MAX_CHUNK_BYTES);
      nextAddress = chunk.address();
      freeBytes = chunk.byteCount();
    }
    long address = nextAddress;
    nextAddress += byteCount;
    freeBytes -= byteCount;
    return address;
  }

  /** Returns a range from any allocator of the same pool to that pool. */
  public void releaseRange(long address, long byteCount) {
    pool.releaseRange(address, byteCount);
  }
}
