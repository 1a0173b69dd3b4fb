package io.isoproof.workload.generator;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One share of the keys that are live at any total from {@code firstTotal} to {@code lastTotal}.
 *
 * <p>Keys are grouped by time of retirement, and ascend within a group. The live checker archives
 * keys in order of retirement, so it needs only one group's state in memory at a time. Databases
 * store keys in ascending order, so a chunk consists of a few contiguous ranges.
 */
public record SweepShare(
    KeySpace keySpace,
    long firstTotal,
    long lastTotal,
    int shareIndex,
    int shareCount,
    int chunkSize) {
  /** About this many keys retire in each group. */
  private static final int GROUP_KEY_COUNT = 1 << 20;

  public SweepShare {
    if (shareIndex < 0 || shareIndex >= shareCount) {
      throw new IllegalArgumentException(
          "shareIndex " + shareIndex + " is out of range for shareCount " + shareCount);
    }
  }

  /** Returns the chunks of this share, computing one group at a time. */
  public Stream<LongList> streamChunks() {
    double rotationCount = Math.ceilDiv(GROUP_KEY_COUNT, keySpace.getSlotCount());
    long groupPeriod =
        (long) Math.min(lastTotal + 1.0, rotationCount * keySpace.getRotationPeriod());
    return Stream.iterate(firstTotal, total -> total <= lastTotal, total -> total + groupPeriod)
        .flatMap(total -> selectChunks(listGroupKeys(total, total + groupPeriod)));
  }

  /** Returns the keys that retire between the two totals. The last group includes the live keys. */
  private LongList listGroupKeys(long startTotal, long endTotal) {
    LongList keys =
        LongArrayList.toList(
            keySpace
                .streamLiveKeys(startTotal, Math.min(endTotal, lastTotal))
                .filter(key -> endTotal > lastTotal || keySpace.hasRetired(key, endTotal)));
    keys.unstableSort(null);
    return keys;
  }

  private Stream<LongList> selectChunks(LongList keys) {
    return IntStream.iterate(
            shareIndex * chunkSize,
            start -> start < keys.size(),
            start -> start + shareCount * chunkSize)
        .mapToObj(
            start ->
                new LongArrayList(keys.subList(start, Math.min(keys.size(), start + chunkSize))));
  }
}
