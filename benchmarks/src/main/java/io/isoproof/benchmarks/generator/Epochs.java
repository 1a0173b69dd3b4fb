package io.isoproof.benchmarks.generator;

import io.isoproof.workload.generator.KeySpace;
import java.util.stream.IntStream;

/**
 * Divides the transactions of a history into equal ranges that can be simulated in parallel.
 *
 * <p>At the start of an epoch, the simulation resets everything but the lists of the live keys.
 * Timing and commit decisions do not depend on those lists. So a simulation that starts there with
 * empty lists reaches the same state as one that ran from the beginning, as soon as all of those
 * keys have retired. At that point, one takes over from the other.
 */
record Epochs(long transactionCount, int count) {
  static final long DEFAULT_MIN_LENGTH = 12_000_000;
  private static final int MIN_KEY_LIFETIMES_PER_EPOCH = 8;

  /** Returns a single epoch if the state depends on the distant past. */
  static Epochs divideHistory(GeneratorOptions options, long minLength) {
    boolean hasShortMemory =
        options.keys().permanentCount() == 0
            && options.staleSnapshots().fraction() == 0
            && options.lateCommits().fraction() == 0
            && findMaxKeyLifetime(options) <= minLength / MIN_KEY_LIFETIMES_PER_EPOCH;
    long count = hasShortMemory ? options.transactionCount() / minLength : 1;
    return new Epochs(options.transactionCount(), Math.clamp(count, 1, Integer.MAX_VALUE));
  }

  /** Returns the index of an epoch's first transaction. {@code epoch} may equal the count. */
  long getFirstIndex(int epoch) {
    return epoch == count ? transactionCount : transactionCount / count * epoch;
  }

  int findEpoch(long transactionIndex) {
    return (int) Math.min(count - 1, transactionIndex / (transactionCount / count));
  }

  private static long findMaxKeyLifetime(GeneratorOptions options) {
    KeySpace keySpace = options.createKeySpace();
    return IntStream.range(0, keySpace.getSlotCount())
        .mapToLong(
            slot -> keySpace.getRetirementTotal(slot, 1) - keySpace.getRetirementTotal(slot, 0))
        .max()
        .orElseThrow();
  }
}
