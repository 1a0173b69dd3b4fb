package io.isoproof.history.digest;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * The sum of the 128-bit hashes of some keys' lists, in two 64-bit words. It does not depend on the
 * order of the keys, and a list can be removed again. Not thread-safe.
 */
public final class ListSum {
  private static final long SEED = 0x9e3779b97f4a7c15L;

  private long high;
  private long low;

  /** Adds {@code values} as the list of {@code key}. */
  public void addList(long key, long[] values) {
    addList(key, values, values.length, 1);
  }

  /**
   * Adds the first {@code length} of {@code values} as the list of {@code key}.
   *
   * @param sign 1 to add, and -1 to remove
   */
  public void addList(long key, long[] values, int length, int sign) {
    long listLow = mixBits(key + SEED);
    long listHigh = length;
    for (int index = 0; index < length; index++) {
      listHigh = mixBits(listHigh + listLow);
      listLow = mixBits(listLow ^ values[index]);
    }
    listHigh = mixBits(listHigh + listLow);
    high += sign * listHigh;
    low += sign * mixBits(listLow ^ listHigh);
  }

  public void addSum(ListSum other) {
    high += other.high;
    low += other.low;
  }

  public boolean matchesDigest(ListDigest digest) {
    return high == digest.high() && low == digest.low();
  }

  /** Returns this sum as the digest of a range. */
  public ListDigest createDigest(long firstKey, List<Long> excludedKeys) {
    return new ListDigest(firstKey, high, low, excludedKeys);
  }

  /** MurmurHash3's 64-bit finalizer, which is part of the history format. */
  private static long mixBits(long word) {
    return HashCommon.murmurHash3(word);
  }
}
