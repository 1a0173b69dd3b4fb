package io.isoproof.workload.generator;

import static io.isoproof.history.digest.KeyRanges.KEYS_PER_CLUSTER;

import io.isoproof.history.digest.KeyRanges;
import io.isoproof.workload.WorkloadOptions;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Maps the run's total of recorded invocations to the live key of each slot, so that processes
 * agree on the keys without a central generator. Immutable.
 *
 * <p>A key is {@code generation * slotCount + slot}, plus the first key of its cluster. A
 * generation lasts for the number of invocations in which its slot expects {@code appendsPerKey}
 * appends.
 */
public final class KeySpace {
  private static final long MAX_LIFETIME = 1L << 60;

  /** The highest keys of each cluster are reserved for markers. */
  private static final long MARKER_KEY_COUNT = 1L << 32;

  private final long firstKey;
  private final double[] cumulativeWeights;
  private final long[] lifetimes;
  private final long rotationPeriod;
  private final double maxExpectedLength;

  /** Creates the key space of a run with one cluster. */
  public KeySpace(WorkloadOptions options, int totalWorkerCount) {
    this(options, totalWorkerCount, 0, 1);
  }

  /**
   * Creates the key space of one of a run's clusters, which gets an equal part of the invocations.
   * A key lives for at least {@code totalWorkerCount} invocations, so that every worker can contend
   * for it.
   */
  public KeySpace(
      WorkloadOptions options, int totalWorkerCount, int clusterIndex, int clusterCount) {
    firstKey = computeFirstKey(clusterIndex);
    int slotCount = options.liveKeyCount();
    double[] weights = new double[slotCount];
    Arrays.setAll(
        weights, slot -> options.keyDistribution().computeWeight(slot, options.keySkew()));
    cumulativeWeights = weights.clone();
    for (int slot = 1; slot < slotCount; slot++) {
      cumulativeWeights[slot] += cumulativeWeights[slot - 1];
    }
    double appendsPerInvocation =
        (options.minOperationCount() + options.maxOperationCount())
            / 2.0
            * (1 - options.readFraction());
    double invocationsPerKey = options.appendsPerKey() / appendsPerInvocation * clusterCount;
    double totalWeight = cumulativeWeights[slotCount - 1];
    lifetimes = new long[slotCount];
    Arrays.setAll(
        lifetimes,
        slot -> clampLifetime(invocationsPerKey * totalWeight / weights[slot], totalWorkerCount));
    rotationPeriod = clampLifetime(invocationsPerKey * slotCount, totalWorkerCount);
    double maxShare = Arrays.stream(weights).max().orElseThrow() / totalWeight;
    maxExpectedLength =
        Math.max(
            options.appendsPerKey(),
            maxShare * appendsPerInvocation * totalWorkerCount / clusterCount);
  }

  /** Returns the greatest expected number of append attempts for a key of any slot. */
  double getMaxExpectedLength() {
    return maxExpectedLength;
  }

  public int getSlotCount() {
    return lifetimes.length;
  }

  /** Returns the number of invocations in which about as many keys retire as there are slots. */
  public long getRotationPeriod() {
    return rotationPeriod;
  }

  /** Returns the number of keys that have been live up to {@code invocationTotal}. */
  public long countKeys(long invocationTotal) {
    return IntStream.range(0, getSlotCount())
        .mapToLong(slot -> getGeneration(slot, invocationTotal) + 1)
        .sum();
  }

  /** Returns the keys that are live at any total from {@code firstTotal} to {@code lastTotal}. */
  public LongStream streamLiveKeys(long firstTotal, long lastTotal) {
    return IntStream.range(0, getSlotCount())
        .boxed()
        .flatMapToLong(
            slot ->
                LongStream.rangeClosed(
                        getGeneration(slot, firstTotal), getGeneration(slot, lastTotal))
                    .map(generation -> getKey(slot, generation)));
  }

  public int chooseSlot(RandomGenerator random) {
    int index =
        Arrays.binarySearch(
            cumulativeWeights, random.nextDouble(cumulativeWeights[lifetimes.length - 1]));
    return index >= 0 ? index : -index - 1;
  }

  /** Returns the generation of {@code slot} that is live at {@code invocationTotal}. */
  public long getGeneration(int slot, long invocationTotal) {
    return (invocationTotal + getPhase(slot)) / lifetimes[slot];
  }

  /** Returns the lowest invocation total at which {@code generation} is no longer live. */
  public long getRetirementTotal(int slot, long generation) {
    return (generation + 1) * lifetimes[slot] - getPhase(slot);
  }

  public long getKey(int slot, long generation) {
    return firstKey + generation * lifetimes.length + slot;
  }

  int findSlot(long key) {
    return (int) ((key - firstKey) % lifetimes.length);
  }

  long findGeneration(long key) {
    return (key - firstKey) / lifetimes.length;
  }

  public static long computeFirstKey(int clusterIndex) {
    return clusterIndex * KEYS_PER_CLUSTER;
  }

  public static int computeClusterIndex(long key) {
    return KeyRanges.findCluster(key);
  }

  /**
   * Returns the key to which a run appends its marker. It depends on the random {@code runId}, so
   * another run's data has no list there.
   */
  public static long computeMarkerKey(int clusterIndex, String runId) {
    return computeFirstKey(clusterIndex + 1) - 1 - Integer.toUnsignedLong(runId.hashCode());
  }

  /**
   * Returns whether {@code key} is reserved for a marker. Such a key has no slot and never retires.
   */
  public static boolean isMarkerKey(long key) {
    return key % KEYS_PER_CLUSTER >= KEYS_PER_CLUSTER - MARKER_KEY_COUNT;
  }

  public boolean hasRetired(long key, long invocationTotal) {
    return !isMarkerKey(key)
        && getRetirementTotal(findSlot(key), findGeneration(key)) <= invocationTotal;
  }

  /**
   * Shortens each slot's first generation, so that slots of equal weight do not rotate together.
   */
  private long getPhase(int slot) {
    return lifetimes[slot] / lifetimes.length * slot;
  }

  private static long clampLifetime(double lifetime, int minimum) {
    return Math.clamp(Math.round(lifetime), minimum, MAX_LIFETIME);
  }
}
