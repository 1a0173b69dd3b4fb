package io.isoproof.history.digest;

import it.unimi.dsi.fastutil.longs.LongImmutableList;
import java.util.Collections;
import java.util.List;

/**
 * The {@link ListSum} of the keys in one of the {@link KeyRanges}.
 *
 * @param firstKey the first key of the range
 * @param excludedKeys the keys of the range that are left out, in ascending order
 */
public record ListDigest(long firstKey, long high, long low, List<Long> excludedKeys) {
  public ListDigest {
    excludedKeys =
        LongImmutableList.toList(
            excludedKeys.stream().mapToLong(Long::longValue).sorted().distinct());
  }

  /** Returns whether {@code key} is in the range and is not excluded. */
  public boolean includesKey(long key) {
    return KeyRanges.findFirstKey(key) == firstKey
        && Collections.binarySearch(excludedKeys, key) < 0;
  }
}
