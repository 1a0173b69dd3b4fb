package io.isoproof.workload.worker;

import io.isoproof.history.digest.ExpectedDigests;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.workload.KeySelection;
import io.isoproof.workload.NodeRead;
import io.isoproof.workload.generator.KeyLayout;
import io.isoproof.workload.generator.SweepShare;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
  private final int nodeCount;
  private final Map<Integer, Long> batchCounts;
  private final Map<Integer, ListDigest> digestsByRange = new HashMap<>();
  private final Map<KeySelection, List<Chunk>> listChunksBySelection = new HashMap<>();

  /** By range, the offsets of its chunk's keys from its first key. Only one node computes them. */
  private final Map<Integer, BitSet> keyOffsetsByRange = new ConcurrentHashMap<>();

  /**
   * Keys that one session reads.
   *
   * @param ranges the ranges of a {@link KeySelection.Older} that have keys here
   * @param digests has the expected digest of exactly these keys, or is null to record their lists
   */
  record Chunk(LongList keys, List<Integer> ranges, @Nullable ExpectedDigests digests) {}

  KeyChunks(KeyLayout layout, int chunkSize, @Nullable ExpectedDigests expected, int nodeCount) {
    this.nodeCount = nodeCount;
    this.layout = layout;
    this.chunkSize = chunkSize;
    batchCounts = expected == null ? Map.of() : expected.batchCounts();
    for (ListDigest digest : expected == null ? List.<ListDigest>of() : expected.digests()) {
      digestsByRange.put(KeyRanges.findRange(digest.firstKey()), digest);
    }
  }

  /** The keys that digests leave out come first, so that the checker analyzes them meanwhile. */
  Stream<Chunk> streamChunks(NodeRead read) {
    Stream<Chunk> listChunks =
        listChunksBySelection.computeIfAbsent(read.keys(), this::createListChunks).stream();
    return read.keys() instanceof KeySelection.Older older
        ? Stream.concat(listChunks, streamRangeChunks(older, read.nodeIndex()))
        : listChunks;
  }

  /**
   * Each node starts at another range. In step, several nodes' replies for a range would be decoded
   * before the first is in {@link MatchedReplies}.
   */
  private Stream<Chunk> streamRangeChunks(KeySelection.Older older, int nodeIndex) {
    List<Integer> ranges = new ArrayList<>(older.ranges());
    Collections.rotate(ranges, -(int) ((long) ranges.size() * nodeIndex / nodeCount));
    return ranges.stream().map(range -> createRangeChunk(older, range));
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
    ListDigest digest = digestsByRange.get(range);
    if (digest == null) {
      return new Chunk(layout.listRetiredKeys(range, older.retiredCounts()), List.of(range), null);
    }
    BitSet offsets = keyOffsetsByRange.computeIfAbsent(range, _ -> findKeyOffsets(older, digest));
    long[] keys = new long[offsets.cardinality()];
    for (int index = 0, offset = -1; index < keys.length; index++) {
      offset = offsets.nextSetBit(offset + 1);
      keys[index] = digest.firstKey() + offset;
    }
    return new Chunk(
        LongArrayList.wrap(keys),
        List.of(range),
        new ExpectedDigests(batchCounts, List.of(digest)));
  }

  /** All selections of a task have the same {@code retiredCounts}. */
  private BitSet findKeyOffsets(KeySelection.Older older, ListDigest digest) {
    BitSet offsets = new BitSet();
    layout
        .listRetiredKeys(KeyRanges.findRange(digest.firstKey()), older.retiredCounts())
        .forEach(key -> offsets.set((int) (key - digest.firstKey())));
    digest.excludedKeys().forEach(key -> offsets.clear((int) (key - digest.firstKey())));
    return offsets;
  }

  private Stream<List<Long>> splitKeys(List<Long> keys) {
    return IntStream.iterate(0, start -> start < keys.size(), start -> start + chunkSize)
        .mapToObj(start -> keys.subList(start, Math.min(keys.size(), start + chunkSize)));
  }

  private static Chunk createChunk(List<Long> keys, List<Integer> ranges) {
    return new Chunk(new LongArrayList(keys), ranges, null);
  }
}
