package io.isoproof.history.digest;

/**
 * Divides the unsigned keys into numbered ranges: 1,024 keys each below 2^20, and 512 ranges for
 * each further power of two. Higher keys belong to fewer slots, so ranges have similar key counts.
 */
public final class KeyRanges {
  private static final int MIN_WIDTH_BITS = 10;
  private static final int MANTISSA_BITS = 9;

  public static final int RANGE_COUNT = findRange(-1) + 1;

  private KeyRanges() {}

  public static int findRange(long key) {
    long scaled = key >>> MIN_WIDTH_BITS;
    int exponent = Math.max(0, Long.SIZE - 1 - MANTISSA_BITS - Long.numberOfLeadingZeros(scaled));
    return (exponent << MANTISSA_BITS) + (int) (scaled >>> exponent);
  }

  public static long getFirstKey(int range) {
    int exponent = Math.max(0, (range >> MANTISSA_BITS) - 1);
    return (long) (range - (exponent << MANTISSA_BITS)) << (exponent + MIN_WIDTH_BITS);
  }

  public static long getLastKey(int range) {
    return getFirstKey(range + 1) - 1;
  }
}
