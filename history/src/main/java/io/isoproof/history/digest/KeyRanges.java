package io.isoproof.history.digest;

/**
 * Divides each cluster's keys into numbered ranges: 1,024 keys each below 2^20, and 512 ranges for
 * each further power of two. Higher keys belong to fewer slots, so ranges have similar key counts.
 */
public final class KeyRanges {
  /** The keys of a cluster start at its index times this number. */
  public static final long KEYS_PER_CLUSTER = 1L << 40;

  private static final int MIN_WIDTH_BITS = 10;
  private static final int MANTISSA_BITS = 9;

  private KeyRanges() {}

  public static int findCluster(long key) {
    return (int) (key / KEYS_PER_CLUSTER);
  }

  /** Returns the index of the range of {@code key} within its cluster. */
  public static int findRange(long key) {
    long scaled = (key & (KEYS_PER_CLUSTER - 1)) >>> MIN_WIDTH_BITS;
    int exponent = Math.max(0, Long.SIZE - 1 - MANTISSA_BITS - Long.numberOfLeadingZeros(scaled));
    return (exponent << MANTISSA_BITS) + (int) (scaled >>> exponent);
  }

  /** Returns the first key of the range of {@code key}, which identifies that range in a run. */
  public static long findFirstKey(long key) {
    return (key & -KEYS_PER_CLUSTER) + getFirstKey(findRange(key));
  }

  /** Returns the first key of {@code range}, relative to its cluster's first key. */
  public static long getFirstKey(int range) {
    int exponent = Math.max(0, (range >> MANTISSA_BITS) - 1);
    return (long) (range - (exponent << MANTISSA_BITS)) << (exponent + MIN_WIDTH_BITS);
  }

  /** Returns the last key of {@code range}, relative to its cluster's first key. */
  public static long getLastKey(int range) {
    return getFirstKey(range + 1) - 1;
  }
}
