package io.isoproof.recorder.protocol;

import static io.isoproof.history.storage.RunLayout.PLACEMENT_EPOCH_SHIFT;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The latest known incarnation of each recorder. Every vote carries its sender's vector, and a vote
 * is discarded once any vector shows a later incarnation of its sender. Immutable.
 *
 * <p>From its high bits down, an incarnation is a placement epoch (10 bits), a start counter (21)
 * and a random number (32). So a replaced recorder never supersedes its replacement, and one that
 * lost its disk does not repeat an incarnation.
 */
public final class CrashVector {
  public static final int MAX_PLACEMENT_EPOCH = getPlacementEpoch(Long.MAX_VALUE);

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

  public List<Long> listIncarnations() {
    return Arrays.stream(incarnations).boxed().toList();
  }

  public static int getPlacementEpoch(long incarnation) {
    return (int) (incarnation >>> PLACEMENT_EPOCH_SHIFT);
  }

  public CrashVector withNextIncarnation(int recorder, int placementEpoch, RandomGenerator random) {
    long[] next = incarnations.clone();
    long previous =
        Math.max(incarnations[recorder], (long) placementEpoch << PLACEMENT_EPOCH_SHIFT);
    long highBits = (previous >>> Integer.SIZE) + 1;
    next[recorder] = (highBits << Integer.SIZE) | Integer.toUnsignedLong(random.nextInt());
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
