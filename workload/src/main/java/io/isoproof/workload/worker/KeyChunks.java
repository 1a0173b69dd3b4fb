package io.isoproof.workload.worker;

import static java.util.stream.Collectors.toMap;

import io.isoproof.history.digest.ExpectedDigests;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.workload.KeySelection;
import io.isoproof.workload.generator.KeyLayout;
import io.isoproof.workload.generator.SweepShare;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Divides a {@link KeySelection} lazily into the units of work of a session. */
record KeyChunks(KeyLayout layout, int chunkSize, @Nullable ExpectedDigests digests) {
  /**
   * Keys that one session reads.
   *
   * @param ranges the ranges of a {@link KeySelection.Older} that have keys here
   * @param digests has the expected digest of exactly these keys, or is null to record their lists
   */
  record Chunk(LongList keys, List<Integer> ranges, @Nullable ExpectedDigests digests) {}

  Stream<Chunk> streamChunks(KeySelection selection) {
    return switch (selection) {
      case KeySelection.Marker marker -> Stream.of(createChunk(List.of(marker.key()), List.of()));
      case KeySelection.Listed listed ->
          splitKeys(listed.keys().stream()).map(keys -> createChunk(keys, List.of()));
      case KeySelection.Recent recent -> streamRecentChunks(recent);
      case KeySelection.Older older -> streamOlderChunks(older);
      case KeySelection.IndexBuckets buckets ->
          IndexComparison.streamBuckets(layout, buckets.retiredCounts(), buckets.lastCounts())
              .sorted()
              .gather(Gatherers.windowFixed(IndexComparison.MAX_BUCKET_COUNT))
              .map(keys -> createChunk(keys, List.of()));
    };
  }

  private Stream<Chunk> streamRecentChunks(KeySelection.Recent recent) {
    SweepShare share =
        new SweepShare(
            layout,
            recent.retiredCounts(),
            recent.lastCounts(),
            recent.shareIndex(),
            recent.shareCount(),
            chunkSize);
    return share.streamChunks().map(keys -> createChunk(keys, List.of()));
  }

  /** The keys that digests leave out come first, so that the checker analyzes them meanwhile. */
  private Stream<Chunk> streamOlderChunks(KeySelection.Older older) {
    ExpectedDigests expected = digests == null ? new ExpectedDigests(Map.of(), List.of()) : digests;
    Map<Integer, ListDigest> digestsByRange =
        expected.digests().stream()
            .collect(toMap(digest -> KeyRanges.findRange(digest.firstKey()), digest -> digest));
    Stream<Long> excludedKeys =
        older.ranges().stream()
            .flatMap(range -> Stream.ofNullable(digestsByRange.get(range)))
            .flatMap(digest -> digest.excludedKeys().stream())
            .filter(key -> layout.hasRetired(key, older.retiredCounts()));

    return Stream.concat(
        splitKeys(excludedKeys)
            .map(
                keys ->
                    createChunk(keys, keys.stream().map(KeyRanges::findRange).distinct().toList())),
        older.ranges().stream()
            .map(
                range ->
                    createRangeChunk(
                        layout.listRetiredKeys(range, older.retiredCounts()),
                        range,
                        digestsByRange.get(range),
                        expected.batchCounts())));
  }

  private static Chunk createRangeChunk(
      LongList keys, int range, @Nullable ListDigest digest, Map<Integer, Long> batchCounts) {
    if (digest == null) {
      return new Chunk(keys, List.of(range), null);
    }
    if (!digest.excludedKeys().isEmpty()) {
      keys.removeAll(new LongOpenHashSet(digest.excludedKeys()));
    }
    return new Chunk(keys, List.of(range), new ExpectedDigests(batchCounts, List.of(digest)));
  }

  private Stream<List<Long>> splitKeys(Stream<Long> keys) {
    return keys.gather(Gatherers.windowFixed(chunkSize));
  }

  private static Chunk createChunk(List<Long> keys, List<Integer> ranges) {
    return new Chunk(new LongArrayList(keys), ranges, null);
  }
}
