package io.isoproof.checker.storage;

import it.unimi.dsi.fastutil.longs.LongArrays;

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

  /** By byte count, the first of a linked list of recycled ranges, or 0. */
  private long[] recycledRanges = LongArrays.EMPTY_ARRAY;

  public BumpAllocator(MemoryPool pool) {
    this.pool = pool;
  }

  /**
   * Returns the address of {@code byteCount} bytes with unspecified contents. A load of a long may
   * begin at any of them, or right after them.
   */
  long allocateBytes(long byteCount) {
    if (byteCount < recycledRanges.length && recycledRanges[(int) byteCount] != 0) {
      long recycled = recycledRanges[(int) byteCount];
      recycledRanges[(int) byteCount] = NativeMemory.getLong(recycled);
      return recycled;
    }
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

  /**
   * As {@link #releaseRange}, but keeps a range that is too small for the pool, for an allocation
   * of the same size.
   */
  public void recycleRange(long address, long byteCount) {
    if (byteCount < Long.BYTES || byteCount >= MemoryPool.MIN_REUSED_BYTES) {
      releaseRange(address, byteCount);
      return;
    }
    recycledRanges = LongArrays.grow(recycledRanges, (int) byteCount + 1);
    NativeMemory.putLong(address, recycledRanges[(int) byteCount]);
    recycledRanges[(int) byteCount] = address;
  }

  /** Returns a range from any allocator of the same pool to that pool. */
  public void releaseRange(long address, long byteCount) {
    allocatedBytes -= byteCount;
    pool.releaseRange(address, byteCount);
  }
}
