package io.isoproof.history.codec;

/** Replaces each value of a column by its zigzag-encoded difference from the previous one. */
public final class Deltas {
  private Deltas() {}

  public static void encodeInPlace(long[] values, int count) {
    long previous = 0;
    for (int index = 0; index < count; index++) {
      long value = values[index];
      values[index] = ZigZag.encode(value - previous);
      previous = value;
    }
  }

  public static void decodeInPlace(long[] values, int count) {
    long value = 0;
    for (int index = 0; index < count; index++) {
      value += ZigZag.decode(values[index]);
      values[index] = value;
    }
  }
}
