package io.isoproof.history.codec;

/** Maps signed integers of small magnitude to small unsigned integers: 0, -1, 1 become 0, 1, 2. */
public final class ZigZag {
  private ZigZag() {}

  public static long encode(long value) {
    return (value << 1) ^ (value >> 63);
  }

  public static long decode(long encoded) {
    return (encoded >>> 1) ^ -(encoded & 1);
  }
}
