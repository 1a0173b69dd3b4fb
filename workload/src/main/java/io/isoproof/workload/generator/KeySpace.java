package io.isoproof.workload.generator;

import static io.isoproof.history.digest.KeyRanges.KEYS_PER_LANE;
import static io.isoproof.history.digest.KeyRanges.LANES_PER_KEY_SPACE;

import io.isoproof.api.IndexTable;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.workload.shape.KeyOptions;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Maps the total of one key space's recorded invocations to the live keys of one cluster, so that
 * processes agree on the keys without a central generator. Immutable.
 *
 * <p>Each group of workers has its own slots. A slot has one live bucket of consecutive keys, which
 * is replaced by the slot's next generation after a fixed number of invocations. The slots are
 * divided among {@linkplain Lane lanes} of equal load, and each lane's keys ascend with time
 * (journal/key-layout.md).
 */
public final class KeySpace {
  static final long MAX_LIFETIME = 1L << 60;

  /**
   * A key space uses the upper half of each lane if it is in the {@link IndexTable}, else the
   * lower.
   */
  static final long MAX_KEYS_IN_LANE = KEYS_PER_LANE / 2;

  private final long firstKey;
  private final int bucketSize;
  private final int groupCount;
  private final int clusterWorkerCount;

  /** By the index of a slot within its group. */
  private final double[] cumulativeWeights;

  private final double totalWeight;

  /** Where the search of {@code cumulativeWeights} starts. It then takes one step on average. */
  private final int[] firstIndexByQuantile;

  private final long[] lifetimes;
  private final long rotationPeriod;
  private final double maxInvocationsPerKey;
  private final List<Lane> lanes = new ArrayList<>();
  private final byte[] laneIndexBySlot;

  /**
   * Each cluster gets an equal part of the invocations. A key lives for at least {@code
   * totalWorkerCount} invocations, so that every worker can contend for it.
   */
  KeySpace(KeyOptions options, long firstKey, int totalWorkerCount, int clusterCount) {
    this.firstKey = firstKey;
    bucketSize = options.bucketSize();
    clusterWorkerCount = Math.ceilDiv(totalWorkerCount, clusterCount);
    groupCount = options.countGroups(clusterWorkerCount);
    double[] weights = new double[options.liveKeyCount() / bucketSize];
    Arrays.setAll(weights, index -> options.distribution().computeWeight(index, options.skew()));
    cumulativeWeights = weights.clone();
    for (int index = 1; index < weights.length; index++) {
      cumulativeWeights[index] += cumulativeWeights[index - 1];
    }
    totalWeight = cumulativeWeights[weights.length - 1];
    firstIndexByQuantile = new int[weights.length + 1];
    for (int index = 0, quantile = 0; index < weights.length; index++) {
      for (; quantile <= findQuantile(cumulativeWeights[index]); quantile++) {
        firstIndexByQuantile[quantile] = index;
      }
    }
    double keysPerSlot = (double) bucketSize * groupCount * clusterCount;
    double invocationsPerSlot = options.invocationsPerKey() * keysPerSlot;
    lifetimes = new long[weights.length * groupCount];
    Arrays.setAll(
        lifetimes,
        slot ->
            clampLifetime(
                invocationsPerSlot * totalWeight / weights[slot % weights.length],
                totalWorkerCount));
    rotationPeriod = clampLifetime(invocationsPerSlot * weights.length, totalWorkerCount);
    // The first slot has the highest weight, so its lifetime is the most extended one.
    maxInvocationsPerKey = lifetimes[0] * (weights[0] / totalWeight) / keysPerSlot;
    laneIndexBySlot = new byte[lifetimes.length];
    divideSlotsIntoLanes();
  }

  private void divideSlotsIntoLanes() {
    double totalRate = Arrays.stream(lifetimes).mapToDouble(lifetime -> 1.0 / lifetime).sum();
    double rate = 0;
    int firstSlot = 0;
    for (int slot = 0; slot < lifetimes.length; slot++) {
      laneIndexBySlot[slot] = (byte) lanes.size();
      rate += 1.0 / lifetimes[slot];
      int laneCount = lanes.size() + 1;
      if (slot == lifetimes.length - 1
          || (laneCount < LANES_PER_KEY_SPACE
              && rate >= totalRate * laneCount / LANES_PER_KEY_SPACE)) {
        lanes.add(new Lane(firstSlot, Arrays.copyOfRange(lifetimes, firstSlot, slot + 1)));
        firstSlot = slot + 1;
      }
    }
  }

  /** Returns the greatest number of its group's invocations that one key is expected to get. */
  double getMaxInvocationsPerKey() {
    return maxInvocationsPerKey;
  }

  public int getSlotCount() {
    return lifetimes.length;
  }

  public int getBucketSize() {
    return bucketSize;
  }

  /** Returns the number of keys that are live at a time, in all groups. */
  public int countLiveKeys() {
    return lifetimes.length * bucketSize;
  }

  /** Returns the number of invocations in which about as many keys retire as are live. */
  public long getRotationPeriod() {
    return rotationPeriod;
  }

  /** Returns the number of invocations in which {@code keyCount} keys of each group retire. */
  public long getRotationPeriod(int keyCount) {
    return (long) ((double) rotationPeriod * keyCount * groupCount / countLiveKeys());
  }

  /** Returns the number of keys that have been live up to {@code invocationTotal}. */
  long countKeys(long invocationTotal) {
    return bucketSize
        * IntStream.range(0, getSlotCount())
            .mapToLong(slot -> getGeneration(slot, invocationTotal) + 1)
            .sum();
  }

  /** Returns the keys that are live at any total from {@code firstTotal} to {@code lastTotal}. */
  LongStream streamLiveKeys(long firstTotal, long lastTotal) {
    // Nested streams would occupy the JIT compiler for a second at the start of the sweep.
    LongList keys = new LongArrayList();
    for (int slot = 0; slot < getSlotCount(); slot++) {
      long lastGeneration = getGeneration(slot, lastTotal);
      for (long generation = getGeneration(slot, firstTotal);
          generation <= lastGeneration;
          generation++) {
        long bucketKey = getKey(slot, generation);
        for (int offset = 0; offset < bucketSize; offset++) {
          keys.add(bucketKey + offset);
        }
      }
    }
    return keys.longStream();
  }

  /** Returns the group of the worker with {@code workerIndex} within its cluster. */
  int findGroup(int workerIndex) {
    return (int) ((long) workerIndex * groupCount / clusterWorkerCount);
  }

  /** Chooses a slot of the first group by its weight. */
  public int chooseSlot(RandomGenerator random) {
    double weight = random.nextDouble(totalWeight);
    int index = firstIndexByQuantile[findQuantile(weight)];
    while (cumulativeWeights[index] < weight) {
      index++;
    }
    return index;
  }

  private int findQuantile(double cumulativeWeight) {
    return (int) (cumulativeWeight / totalWeight * cumulativeWeights.length);
  }

  /**
   * Chooses a slot of {@code group}. If {@code keyCount} is less than the group's live keys, which
   * requires equal weights, the choice is among the keys that retire next. Each key then still gets
   * the same number of invocations.
   */
  int chooseSlot(RandomGenerator random, int group, int keyCount, long invocationTotal) {
    int slotCount = getSlotsPerGroup();
    int firstSlot = group * slotCount;
    if (keyCount >= slotCount * bucketSize) {
      return firstSlot + chooseSlot(random);
    }
    long remainingCount =
        getRetirementTotal(firstSlot, getGeneration(firstSlot, invocationTotal)) - invocationTotal;
    long nextIndex =
        Math.min(slotCount - 1, (remainingCount - 1) / (lifetimes[firstSlot] / slotCount));
    return firstSlot + Math.floorMod(nextIndex - random.nextInt(keyCount / bucketSize), slotCount);
  }

  /** Returns the generation of {@code slot} that is live at {@code invocationTotal}. */
  public long getGeneration(int slot, long invocationTotal) {
    return (invocationTotal + getPhase(slot)) / lifetimes[slot];
  }

  /** Returns the lowest invocation total at which {@code generation} is no longer live. */
  public long getRetirementTotal(int slot, long generation) {
    return (generation + 1) * lifetimes[slot] - getPhase(slot);
  }

  /** Returns the first key of the bucket of one generation. */
  public long getKey(int slot, long generation) {
    int laneIndex = laneIndexBySlot[slot];
    long position = lanes.get(laneIndex).getPosition(slot, generation);
    if (position >= MAX_KEYS_IN_LANE / bucketSize) {
      throw new IllegalStateException(
          "generation %d of slot %d exceeds the limit of %d keys in a lane"
              .formatted(generation, slot, MAX_KEYS_IN_LANE));
    }
    return firstKey + laneIndex * KEYS_PER_LANE + position * bucketSize;
  }

  int findSlot(long key) {
    return findLane(key).findSlot(findPosition(key));
  }

  long findGeneration(long key) {
    return findLane(key).findGeneration(findPosition(key));
  }

  /** Returns the index of {@code key} within its bucket. */
  int findBucketIndex(long key) {
    return (int) ((key - firstKey) % KEYS_PER_LANE % bucketSize);
  }

  boolean hasRetired(long key, long invocationTotal) {
    return getRetirementTotal(findSlot(key), findGeneration(key)) <= invocationTotal;
  }

  /** Returns the last key that has retired at {@code invocationTotal}, of each lane with one. */
  LongStream streamLastRetiredKeys(long invocationTotal) {
    long[] lastKeys = new long[lanes.size()];
    for (int slot = 0; slot < getSlotCount(); slot++) {
      long generation = getGeneration(slot, invocationTotal) - 1;
      if (generation >= 0) {
        int laneIndex = laneIndexBySlot[slot];
        lastKeys[laneIndex] =
            Math.max(lastKeys[laneIndex], getKey(slot, generation) + bucketSize - 1);
      }
    }
    return Arrays.stream(lastKeys).filter(key -> key > 0);
  }

  /** Returns the first key of the lane of {@code key}. */
  long findLaneStart(long key) {
    return key - (key - firstKey) % KEYS_PER_LANE;
  }

  /** Returns the keys of one of the {@link KeyRanges} that have retired, in ascending order. */
  LongList listRetiredKeys(long rangeFirstKey, long rangeLastKey, long invocationTotal) {
    LongList keys = new LongArrayList();
    long laneStart = findLaneStart(rangeFirstKey);
    findLane(rangeFirstKey)
        .visitGenerations(
            findPosition(rangeFirstKey),
            findPosition(rangeLastKey),
            (slot, generation, position) -> {
              if (getRetirementTotal(slot, generation) <= invocationTotal) {
                long bucketKey = laneStart + position * bucketSize;
                long lastKey = Math.min(rangeLastKey, bucketKey + bucketSize - 1);
                for (long key = Math.max(rangeFirstKey, bucketKey); key <= lastKey; key++) {
                  keys.add(key);
                }
              }
            });
    return keys;
  }

  private Lane findLane(long key) {
    return lanes.get((int) ((key - firstKey) / KEYS_PER_LANE));
  }

  private long findPosition(long key) {
    return (key - firstKey) % KEYS_PER_LANE / bucketSize;
  }

  private int getSlotsPerGroup() {
    return cumulativeWeights.length;
  }

  /**
   * Shortens each slot's first generation, so that slots of equal weight do not rotate together.
   */
  private long getPhase(int slot) {
    int slotCount = getSlotsPerGroup();
    return lifetimes[slot] / slotCount * (slot % slotCount)
        + lifetimes[slot] / lifetimes.length * (slot / slotCount);
  }

  private static long clampLifetime(double lifetime, int minimum) {
    return Math.clamp(Math.round(lifetime), minimum, MAX_LIFETIME);
  }
}
