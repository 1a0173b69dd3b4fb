package io.isoproof.checker.storage;

import io.isoproof.history.storage.MappedPageLimiter;

/**
 * An off-heap map from longs to positive values of at most 56 bits. Nearby keys form a group with
 * one array, so consecutive keys use consecutive memory, which matters once it is in a scratch
 * file. One thread at a time uses an instance.
 */
public final class GroupedLongMap {
  private static final int GROUP_SHIFT = 6;
  private static final int INDEX_MASK = (1 << GROUP_SHIFT) - 1;
  private static final int ARRAY_BYTES = Long.BYTES << GROUP_SHIFT;

  /** The limiter reads a clock, which takes longer than an access. */
  private static final int ACCESSES_PER_LIMIT = 8;

  /**
   * For each group, the address of its array. A group of one key has a negative entry instead: the
   * complement of the value followed by the key's index.
   */
  private final OffHeapLongMap entries;

  private final BumpAllocator allocator;
  private final MappedPageLimiter pageLimiter;
  private int accessCount;

  public GroupedLongMap(MemoryPool pool, MappedPageLimiter pageLimiter) {
    this.pageLimiter = pageLimiter;
    entries = new OffHeapLongMap(pool, pageLimiter);
    allocator = new BumpAllocator(pool);
  }

  public static long getGroup(long key) {
    return key >> GROUP_SHIFT;
  }

  /** Returns the value of {@code key}, or {@link OffHeapLongMap#ABSENT}. */
  public long get(long key) {
    limitMappedPages();
    long entry = entries.get(getGroup(key));
    if (entry > 0) {
      return NativeMemory.getLong(getAddress(entry, key));
    }
    return holdsOnly(entry, key) ? ~entry >>> GROUP_SHIFT : OffHeapLongMap.ABSENT;
  }

  public void put(long key, long value) {
    limitMappedPages();
    long entry = entries.get(getGroup(key));
    if (entry == OffHeapLongMap.ABSENT || holdsOnly(entry, key)) {
      entries.put(getGroup(key), ~(value << GROUP_SHIFT | (key & INDEX_MASK)));
      return;
    }
    if (entry < 0) {
      long array = allocator.allocateBytes(ARRAY_BYTES);
      NativeMemory.clearBytes(array, ARRAY_BYTES);
      NativeMemory.putLong(getAddress(array, ~entry), ~entry >>> GROUP_SHIFT);
      entries.put(getGroup(key), array);
      entry = array;
    }
    NativeMemory.putLong(getAddress(entry, key), value);
  }

  private void limitMappedPages() {
    if (++accessCount % ACCESSES_PER_LIMIT == 0) {
      pageLimiter.limitMappedPages();
    }
  }

  private static boolean holdsOnly(long entry, long key) {
    return entry < 0 && ((~entry ^ key) & INDEX_MASK) == 0;
  }

  private static long getAddress(long array, long key) {
    return array + (key & INDEX_MASK) * Long.BYTES;
  }
}
