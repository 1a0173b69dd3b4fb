package io.isoproof.checker.inference.key;

import io.isoproof.checker.storage.OffHeapLongArray;
import io.isoproof.checker.storage.Storage;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Provides the memory of {@link ElementTable}s. It reuses small arrays, because they live long
 * enough to reach the old generation. One thread at a time uses an instance.
 */
public final class ElementAllocator {
  private static final int MAX_REUSED_LENGTH = 1 << 11;

  private final @Nullable Storage storage;
  private final int maxHeapLength;
  private final Int2ObjectMap<List<long[]>> spareArraysByLength = new Int2ObjectOpenHashMap<>();
  private long spareBytes;

  /** Creates an allocator that uses only the heap. */
  public ElementAllocator() {
    this(null, Integer.MAX_VALUE);
  }

  /**
   * Creates an allocator that takes arrays of more than {@code maxHeapLength} from {@code storage}.
   */
  ElementAllocator(@Nullable Storage storage, int maxHeapLength) {
    this.storage = storage;
    this.maxHeapLength = maxHeapLength;
  }

  boolean fitsHeap(long length) {
    return length <= maxHeapLength;
  }

  /** Returns an array with unspecified contents, or null if {@code length} belongs on the heap. */
  @Nullable OffHeapLongArray allocateLargeArray(long length) {
    return storage != null && !fitsHeap(length) ? new OffHeapLongArray(storage, length) : null;
  }

  /** Returns an array with unspecified contents. */
  long[] allocateArray(int length) {
    List<long[]> spareArrays = spareArraysByLength.get(length);
    if (spareArrays == null || spareArrays.isEmpty()) {
      return new long[length];
    }
    spareBytes -= (long) length * Long.BYTES;
    return spareArrays.removeLast();
  }

  void releaseArray(long[] array) {
    if (array.length > 0 && array.length <= MAX_REUSED_LENGTH) {
      spareArraysByLength.computeIfAbsent(array.length, _ -> new ArrayList<>()).add(array);
      spareBytes += (long) array.length * Long.BYTES;
    }
  }

  /** Drops the released arrays if they take more than {@code maxBytes}. */
  void trimSpareArrays(long maxBytes) {
    if (spareBytes > maxBytes) {
      spareArraysByLength.clear();
      spareBytes = 0;
    }
  }
}
