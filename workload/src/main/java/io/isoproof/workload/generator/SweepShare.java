package io.isoproof.workload.generator;

import io.isoproof.history.batch.InvocationCounts;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One share of the keys that are live at any time from {@code firstCounts} to {@code lastCounts}.
 * Keys ascend, so a chunk consists of a few contiguous ranges.
 */
public record SweepShare(
    KeyLayout layout,
    InvocationCounts firstCounts,
    InvocationCounts lastCounts,
    int shareIndex,
    int shareCount,
    int chunkSize) {
  public SweepShare {
    if (shareIndex < 0 || shareIndex >= shareCount) {
      throw new IllegalArgumentException(
          "shareIndex " + shareIndex + " is out of range for shareCount " + shareCount);
    }
  }

  public Stream<LongList> streamChunks() {
    LongList keys = LongArrayList.toList(layout.streamLiveKeys(firstCounts, lastCounts).sorted());
    return IntStream.iterate(
            shareIndex * chunkSize,
            start -> start < keys.size(),
            start -> start + shareCount * chunkSize)
        .mapToObj(
            start ->
                new LongArrayList(keys.subList(start, Math.min(keys.size(), start + chunkSize))));
  }
}
