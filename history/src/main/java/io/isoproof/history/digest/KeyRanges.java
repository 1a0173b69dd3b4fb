package io.isoproof.history.digest;

/**
 * Divides each cluster's keys into key spaces, lanes and numbered ranges. All depend on the key
 * alone, so a check needs no configuration.
 *
 * <p>Counted from its cluster's first key, a workload's key has the decimal digits {@code
 * SSLPPPPPPPPP}: 60 plus the key space, the lane, and the position in the lane. Its range has 2,000
 * positions. Other keys, as in earlier histories, have ranges of 1,024 keys below 2^20, and 512
 * ranges for each further power of two.
 */
public final class KeyRanges {
  /** The keys of a cluster start at its index times this number. */
  public static final long KEYS_PER_CLUSTER = 1L << 40;

  public static final int MAX_KEY_SPACE_COUNT = 40;
  public static final int LANES_PER_KEY_SPACE = 10;
  public static final long KEYS_PER_LANE = 1_000_000_000;

  /** The result of {@link #findKeySpace} for a key outside the lanes, such as a marker's. */
  public static final int NO_KEY_SPACE = -1;

  private static final long KEYS_PER_KEY_SPACE = LANES_PER_KEY_SPACE * KEYS_PER_LANE;
  private static final long FIRST_LANE_KEY = 60 * KEYS_PER_KEY_SPACE;

  /** The end of the lanes, rounded up to the start of a range outside them. */
  private static final long END_LANE_KEY = 960L << 30;

  private static final int KEYS_PER_LANE_RANGE = 2_000;

  /** Exceeds the index of every range outside the lanes. */
  private static final int FIRST_LANE_RANGE = 1 << 20;

  private static final int MIN_WIDTH_BITS = 10;
  private static final int MANTISSA_BITS = 9;

  private KeyRanges() {}

  public static int findCluster(long key) {
    return (int) (key / KEYS_PER_CLUSTER);
  }

  /** Returns the index of the key space of {@code key}, or {@link #NO_KEY_SPACE}. */
  public static int findKeySpace(long key) {
    long offset = (key & (KEYS_PER_CLUSTER - 1)) - FIRST_LANE_KEY;
    return offset >= 0 && offset < MAX_KEY_SPACE_COUNT * KEYS_PER_KEY_SPACE
        ? (int) (offset / KEYS_PER_KEY_SPACE)
        : NO_KEY_SPACE;
  }

  /** Returns the first key of a key space's first lane, relative to its cluster's first key. */
  public static long getFirstKeyOfKeySpace(int keySpaceIndex) {
    return FIRST_LANE_KEY + keySpaceIndex * KEYS_PER_KEY_SPACE;
  }

  /** Returns the index of the range of {@code key} within its cluster. */
  public static int findRange(long key) {
    long relativeKey = key & (KEYS_PER_CLUSTER - 1);
    if (relativeKey >= FIRST_LANE_KEY && relativeKey < END_LANE_KEY) {
      return FIRST_LANE_RANGE + (int) ((relativeKey - FIRST_LANE_KEY) / KEYS_PER_LANE_RANGE);
    }
    long scaled = relativeKey >>> MIN_WIDTH_BITS;
    int exponent = Math.max(0, Long.SIZE - 1 - MANTISSA_BITS - Long.numberOfLeadingZeros(scaled));
    return (exponent << MANTISSA_BITS) + (int) (scaled >>> exponent);
  }

  /** Returns the first key of the range of {@code key}, which identifies that range in a run. */
  public static long findFirstKey(long key) {
    return (key & -KEYS_PER_CLUSTER) + getFirstKey(findRange(key));
  }

  /** Returns the last key of the range of {@code key}. */
  public static long findLastKey(long key) {
    return (key & -KEYS_PER_CLUSTER) + getLastKey(findRange(key));
  }

  /** Returns the first key of {@code range}, relative to its cluster's first key. */
  public static long getFirstKey(int range) {
    if (range >= FIRST_LANE_RANGE) {
      return FIRST_LANE_KEY + (long) (range - FIRST_LANE_RANGE) * KEYS_PER_LANE_RANGE;
    }
    int exponent = Math.max(0, (range >> MANTISSA_BITS) - 1);
    return (long) (range - (exponent << MANTISSA_BITS)) << (exponent + MIN_WIDTH_BITS);
  }

  /** Returns the last key of {@code range}, relative to its cluster's first key. */
  public static long getLastKey(int range) {
    // Both ends of the lanes shorten the range before them.
    long firstKey = getFirstKey(range);
    long limitKey =
        firstKey < FIRST_LANE_KEY
            ? FIRST_LANE_KEY
            : firstKey < END_LANE_KEY ? END_LANE_KEY : KEYS_PER_CLUSTER;
    return Math.min(getFirstKey(range + 1), limitKey) - 1;
  }
}
