package io.isoproof.recorder.protocol;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The latest known incarnation of each recorder. Every vote carries its sender's vector, and a vote
 * is discarded once any vector shows a later incarnation of its sender. Immutable.
 *
 * <p>An incarnation is a start counter in the high 32 bits and a random number in the low 32 bits,
 * so a recorder that lost its disk does not repeat one.
 */
public final class CrashVector {
  private final long[] incarnations;

  CrashVector(long[] incarnations) {
    this.incarnations = incarnations;
  }

  public static CrashVector createInitial(int recorderCount) {
    return new CrashVector(new long[recorderCount]);
  }

  public int size() {
    return incarnations.length;
  }

  public long getIncarnation(int recorder) {
    return incarnations[recorder];
  }

  public CrashVector withNextIncarnation(int recorder, RandomGenerator random) {
    long[] next = incarnations.clone();
    long startCount = (incarnations[recorder] >>> Integer.SIZE) + 1;
    next[recorder] = (startCount << Integer.SIZE) | Integer.toUnsignedLong(random.nextInt());
    return new CrashVector(next);
  }

  /** Returns the element-wise maximum. */
  public CrashVector merge(CrashVector other) {
    if (equals(other)) {
      return this;
    }
    long[] merged = new long[size()];
    Arrays.setAll(merged, i -> Math.max(incarnations[i], other.incarnations[i]));
    return new CrashVector(merged);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof CrashVector vector && Arrays.equals(incarnations, vector.incarnations);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(incarnations);
  }

  @Override
  public String toString() {
    return Arrays.stream(incarnations).mapToObj(Long::toHexString).toList().toString();
  }
}
