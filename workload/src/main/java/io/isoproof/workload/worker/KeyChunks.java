package io.isoproof.workload.worker;

import io.isoproof.history.digest.ExpectedDigests;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.workload.KeySelection;
import io.isoproof.workload.generator.KeyLayout;
import io.isoproof.workload.generator.SweepShare;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the {@link KeySelection}s of one task into the units of work of a session. The nodes of a
 * task mostly have equal selections, and share the chunks whose lists are recorded. Owned by the
 * task's thread, but any thread may consume a stream.
 */
final class KeyChunks {
  private final KeyLayout layout;
  private final int chunkSize;
  private final Map<Integer, Long> batchCounts;
  private final Map<Integer, ListDigest> digestsByRange = new HashMap<>();
  private final Map<KeySelection, List<Chunk>> listChunksBySelection = new HashMap<>();

  /**
   * Keys that one session reads.
   *
   * @param ranges the ranges of a {@link KeySelection.Older} that have keys here
   * @param digests has the expected digest of exactly these keys, or is null to record their lists
   */
  record Chunk(LongList keys, List<Integer> ranges, @Nullable ExpectedDigests digests) {}

  KeyChunks(KeyLayout layout, int chunkSize, @Nullable ExpectedDigests expected) {
    this.layout = layout;
    this.chunkSize = chunkSize;
    batchCounts = expected == null ? Map.of() : expected.batchCounts();
    for (ListDigest digest : expected == null ? List.<ListDigest>of() : expected.digests()) {
      digestsByRange.put(KeyRanges.findRange(digest.firstKey()), digest);
    }
  }

  /** The keys that digests leave out come first, so that the checker analyzes them meanwhile. */
  Stream<Chunk> streamChunks(KeySelection selection) {
    Stream<Chunk> listChunks =
        listChunksBySelection.computeIfAbsent(selection, this::createListChunks).stream();
    return selection instanceof KeySelection.Older older
        ? Stream.concat(
            listChunks, older.ranges().stream().map(range -> createRangeChunk(older, range)))
        : listChunks;
  }

  private List<Chunk> createListChunks(KeySelection selection) {
    Stream<Chunk> chunks =
        switch (selection) {
          case KeySelection.Marker marker ->
              Stream.of(createChunk(List.of(marker.key()), List.of()));
          case KeySelection.Listed listed ->
              splitKeys(listed.keys()).map(keys -> createChunk(keys, List.of()));
          case KeySelection.Recent recent ->
              createShare(recent).streamChunks().map(keys -> createChunk(keys, List.of()));
          case KeySelection.Older older ->
              splitKeys(listExcludedKeys(older)).map(keys -> createChunk(keys, listRanges(keys)));
          case KeySelection.IndexBuckets buckets ->
              IndexComparison.streamBuckets(layout, buckets.retiredCounts(), buckets.lastCounts())
                  .sorted()
                  .gather(Gatherers.windowFixed(IndexComparison.MAX_BUCKET_COUNT))
                  .map(keys -> createChunk(keys, List.of()));
        };
    return chunks.toList();
  }

  private SweepShare createShare(KeySelection.Recent recent) {
    return new SweepShare(
        layout,
        recent.retiredCounts(),
        recent.lastCounts(),
        recent.shareIndex(),
        recent.shareCount(),
        chunkSize);
  }

  private LongList listExcludedKeys(KeySelection.Older older) {
    LongList keys = new LongArrayList();
    for (int range : older.ranges()) {
      ListDigest digest = digestsByRange.get(range);
      for (long key : digest == null ? List.<Long>of() : digest.excludedKeys()) {
        if (layout.hasRetired(key, older.retiredCounts())) {
          keys.add(key);
        }
      }
    }
    return keys;
  }

  private static List<Integer> listRanges(List<Long> keys) {
    Set<Integer> ranges = new LinkedHashSet<>();
    keys.forEach(key -> ranges.add(KeyRanges.findRange(key)));
    return List.copyOf(ranges);
  }

  private Chunk createRangeChunk(KeySelection.Older older, int range) {
    LongList keys = layout.listRetiredKeys(range, older.retiredCounts());
    ListDigest digest = digestsByRange.get(range);
    if (digest == null) {
      return new Chunk(keys, List.of(range), null);
    }
    if (!digest.excludedKeys().isEmpty()) {
      keys.removeAll(new LongOpenHashSet(digest.excludedKeys()));
    }
    return new Chunk(keys, List.of(range), new ExpectedDigests(batchCounts, List.of(digest)));
  }

  private Stream<List<Long>> splitKeys(List<Long> keys) {
    return IntStream.iterate(0, start -> start < keys.size(), start -> start + chunkSize)
        .mapToObj(start -> keys.subList(start, Math.min(keys.size(), start + chunkSize)));
  }

  private static Chunk createChunk(List<Long> keys, List<Integer> ranges) {
    return new Chunk(new LongArrayList(keys), ranges, null);
  }
}
