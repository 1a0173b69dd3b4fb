package io.isoproof.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.workload.KeyDistribution;
import io.isoproof.workload.WorkloadOptions;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class KeyCoverageTest {
  @Property(seed = "1", tries = 200)
  void sweepSharesContainEveryKeyOnce(
      @ForAll KeyDistribution distribution,
      @ForAll @IntRange(min = 1, max = 1_500) int slotCount,
      @ForAll @IntRange(max = 100_000) int invocationTotal,
      @ForAll @IntRange(min = 1, max = 5) int shareCount) {
    KeySpace keySpace = createKeySpace(distribution, slotCount);
    LongList keys = new LongArrayList();

    for (int shareIndex = 0; shareIndex < shareCount; shareIndex++) {
      new SweepShare(keySpace, 0, invocationTotal, shareIndex, shareCount, 7)
          .streamChunks()
          .forEach(keys::addAll);
    }

    assertThat(keys.longStream().sorted().toArray())
        .isEqualTo(listKeys(keySpace, invocationTotal, true));
  }

  @Example
  void sweepOfSeveralGroupsContainsEveryKeyOnceAndMostlyConsecutively() {
    KeySpace keySpace = createKeySpace(KeyDistribution.ZIPF, 10_000);
    LongList keys = new LongArrayList();

    for (int shareIndex = 0; shareIndex < 2; shareIndex++) {
      new SweepShare(keySpace, 0, 70_000_000, shareIndex, 2, 999)
          .streamChunks()
          .forEach(keys::addAll);
    }

    assertThat(keys.longStream().sorted().toArray())
        .hasSizeGreaterThan(2_500_000)
        .isEqualTo(listKeys(keySpace, 70_000_000, true));
    long consecutiveCount =
        IntStream.range(1, keys.size())
            .filter(index -> keys.getLong(index) == keys.getLong(index - 1) + 1)
            .count();
    assertThat(consecutiveCount).isGreaterThan(keys.size() * 3L / 4);
  }

  @Property(seed = "2", tries = 200)
  void workersReadEveryRetiredKeyOnceAfterTheDelay(
      @ForAll KeyDistribution distribution,
      @ForAll @IntRange(min = 1, max = 1_500) int slotCount,
      @ForAll @IntRange(min = 1, max = 5) int workerCount) {
    KeySpace keySpace = createKeySpace(distribution, slotCount);
    LongList keys = new LongArrayList();

    for (int workerIndex = 0; workerIndex < workerCount; workerIndex++) {
      RetiredKeys retiredKeys = new RetiredKeys(keySpace, workerIndex, workerCount, 100, 0);
      for (long total : new long[] {0, 50, 150, 151, 900, 20_100}) {
        drainKeys(() -> retiredKeys.pollKeys(total), keys);
      }
    }

    assertThat(keys.longStream().sorted().toArray()).isEqualTo(listKeys(keySpace, 20_000, false));
  }

  private static KeySpace createKeySpace(KeyDistribution distribution, int slotCount) {
    return new KeySpace(
        new WorkloadOptions(
            1, 4, 0.5, slotCount, distribution, distribution.getDefaultSkew(), 32, 2, 1_000),
        5);
  }

  private static void drainKeys(Supplier<LongList> source, LongList keys) {
    for (LongList chunk = source.get(); !chunk.isEmpty(); chunk = source.get()) {
      keys.addAll(chunk);
    }
  }

  private static long[] listKeys(KeySpace keySpace, long invocationTotal, boolean includeLive) {
    LongList keys = new LongArrayList();
    for (int slot = 0; slot < keySpace.getSlotCount(); slot++) {
      long generationCount = keySpace.getGeneration(slot, invocationTotal) + (includeLive ? 1 : 0);
      for (long generation = 0; generation < generationCount; generation++) {
        keys.add(keySpace.getKey(slot, generation));
      }
    }
    return keys.longStream().sorted().toArray();
  }
}
