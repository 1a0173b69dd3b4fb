package io.isoproof.workload.generator;

/** Makes numbers that are unique across streams, with no coordination and no limit on streams. */
public final class UniqueNumbers {
  private static final int DIGIT_BITS = 5;
  private static final int CONTINUATION_FLAG = 1 << DIGIT_BITS;

  private UniqueNumbers() {}

  /**
   * Returns a different number for each pair of non-negative arguments. The low bits are {@code
   * streamId} as a variable-length integer in 6-bit groups, so the result is {@code counter * 64 +
   * streamId} for the first 32 streams.
   */
  public static long encodeNumber(int streamId, long counter) {
    if (streamId < CONTINUATION_FLAG) {
      return (counter << (DIGIT_BITS + 1)) | streamId;
    }
    long highGroups = encodeNumber(streamId >> DIGIT_BITS, counter);
    return (highGroups << (DIGIT_BITS + 1)) | CONTINUATION_FLAG | (streamId % CONTINUATION_FLAG);
  }
}
