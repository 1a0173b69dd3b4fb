package io.isoproof.checker.storage;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Objects;

/** An off-heap list of longs for each vertex. One thread at a time may use an instance. */
public final class RankMultimap {
  /** A vertex has 39 bits. */
  private static final int INDEX_BITS = 25;

  private final OffHeapLongMap sizes;

  /** Omits the value 0, which is what the map returns for an absent entry. */
  private final OffHeapLongMap values;

  private boolean isEmpty = true;

  public RankMultimap(Storage storage) {
    sizes = new OffHeapLongMap(storage.summaryPool(), storage.pageLimiter());
    values = new OffHeapLongMap(storage.summaryPool(), storage.pageLimiter());
  }

  public boolean isEmpty() {
    return isEmpty;
  }

  public void addValue(long vertex, long value) {
    isEmpty = false;
    long size = sizes.get(vertex);
    sizes.put(vertex, size + 1);
    if (value != OffHeapLongMap.ABSENT) {
      values.put(packIndex(vertex, size), value);
    }
  }

  /** Returns the values of {@code vertex} in ascending order. */
  public long[] listValues(long vertex) {
    int size = (int) sizes.get(vertex);
    long[] result = size == 0 ? LongArrays.EMPTY_ARRAY : new long[size];
    for (int index = 0; index < size; index++) {
      result[index] = values.get(packIndex(vertex, index));
    }
    LongArrays.unstableSort(result);
    return result;
  }

  /**
   * Returns a number that identifies the element at {@code index} in the list of {@code vertex}.
   */
  public static long packIndex(long vertex, long index) {
    return vertex << INDEX_BITS | Objects.checkIndex(index, 1L << INDEX_BITS);
  }
}
