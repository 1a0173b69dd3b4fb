package io.isoproof.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.shape.FixedShape;
import io.isoproof.workload.shape.KeyDistribution;
import io.isoproof.workload.shape.RandomShape;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.function.Supplier;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;

class KeyCoverageTest {
  private static final int WORKER_COUNT = 10;

  @Provide
  Arbitrary<KeyLayout> layouts() {
    return Combinators.combine(
            Arbitraries.of(KeyDistribution.class),
            Arbitraries.integers().between(1, 1_500),
            Arbitraries.of(0, 1, 2),
            Arbitraries.of(1, 1, 3, 16),
            Arbitraries.of(0.0, 0.5, 1.0),
            Arbitraries.of(1, 32))
        .as(
            (distribution, slotCount, groupSize, bucketSize, readFraction, appendsPerKey) ->
                new FixedShape(
                    "test",
                    1,
                    4,
                    readFraction,
                    Math.ceilDiv(slotCount, bucketSize) * bucketSize,
                    distribution,
                    distribution.getDefaultSkew(),
                    appendsPerKey,
                    groupSize,
                    bucketSize,
                    1))
        .map(shape -> new WorkloadOptions(List.of(shape, new RandomShape()), 2, 1_000))
        .map(options -> new KeyLayout(options, WORKER_COUNT, 1, 2));
  }

  @Property(seed = "1", tries = 200)
  void olderRangesAndRecentSharesContainEveryKeyOnce(
      @ForAll("layouts") KeyLayout layout,
      @ForAll @LongRange(max = 100_000) long firstCount,
      @ForAll @LongRange(max = 100_000) long secondCount,
      @ForAll @IntRange(max = 5_000) int recentKeyCount,
      @ForAll @IntRange(min = 1, max = 5) int shareCount) {
    InvocationCounts counts = new InvocationCounts(3, List.of(firstCount, secondCount));
    InvocationCounts retiredCounts = layout.rewindCounts(counts, recentKeyCount);
    LongList keys = new LongArrayList();

    for (int shareIndex = 0; shareIndex < shareCount; shareIndex++) {
      new SweepShare(layout, retiredCounts, counts, shareIndex, shareCount, 7)
          .streamChunks()
          .forEach(keys::addAll);
    }
    for (int range : layout.listRetiredRanges(retiredCounts)) {
      LongList rangeKeys = layout.listRetiredKeys(range, retiredCounts);
      assertThat(rangeKeys.longStream().allMatch(key -> KeyRanges.findRange(key) == range))
          .isTrue();
      keys.addAll(rangeKeys);
    }

    long[] expectedKeys = listKeys(layout, layout.countKeySpaces(), counts, true);
    assertThat(keys.longStream().sorted().distinct().toArray()).isEqualTo(expectedKeys);
    assertThat(layout.countKeys(counts)).isEqualTo(keys.size()).isEqualTo(expectedKeys.length);
  }

  @Property(seed = "3", tries = 200)
  void keyIdentifiesItsClusterSlotAndGeneration(
      @ForAll("layouts") KeyLayout layout, @ForAll @IntRange(max = 100_000_000) int total) {
    KeySpace keySpace = layout.getKeySpace(0);
    for (int slot = 0; slot < keySpace.getSlotCount(); slot += 1 + slot / 8) {
      long generation = keySpace.getGeneration(slot, total);
      long key = keySpace.getKey(slot, generation) + keySpace.getBucketSize() - 1;

      assertThat(KeyRanges.findCluster(key)).isEqualTo(1);
      assertThat(layout.findShapeIndex(key)).isZero();
      assertThat(keySpace.findSlot(key)).isEqualTo(slot);
      assertThat(keySpace.findGeneration(key)).isEqualTo(generation);
      assertThat(keySpace.findBucketIndex(key)).isEqualTo(keySpace.getBucketSize() - 1);
    }
  }

  @Property(seed = "2", tries = 200)
  void workersReadEveryRetiredKeyOnceAfterTheDelay(
      @ForAll("layouts") KeyLayout layout, @ForAll @IntRange(min = 1, max = 5) int workerCount) {
    LongList keys = new LongArrayList();

    for (int workerIndex = 0; workerIndex < workerCount; workerIndex++) {
      RetiredKeys retiredKeys =
          new RetiredKeys(layout.getKeySpace(0), workerIndex, workerCount, 100, 0);
      for (long total : new long[] {0, 50, 150, 151, 900, 20_100}) {
        drainKeys(() -> retiredKeys.pollKeys(total), keys);
      }
    }

    assertThat(keys.longStream().sorted().toArray())
        .isEqualTo(listKeys(layout, 1, InvocationCounts.of(20_000), false));
  }

  private static void drainKeys(Supplier<LongList> source, LongList keys) {
    for (LongList chunk = source.get(); !chunk.isEmpty(); chunk = source.get()) {
      keys.addAll(chunk);
    }
  }

  private static long[] listKeys(
      KeyLayout layout, int keySpaceCount, InvocationCounts counts, boolean includeLive) {
    LongList keys = new LongArrayList();
    for (int index = 0; index < keySpaceCount; index++) {
      KeySpace keySpace = layout.getKeySpace(index);
      for (int slot = 0; slot < keySpace.getSlotCount(); slot++) {
        long generationCount =
            keySpace.getGeneration(slot, counts.getTotal(index)) + (includeLive ? 1 : 0);
        for (long generation = 0; generation < generationCount; generation++) {
          for (int offset = 0; offset < keySpace.getBucketSize(); offset++) {
            keys.add(keySpace.getKey(slot, generation) + offset);
          }
        }
      }
    }
    return keys.longStream().sorted().toArray();
  }
}
