package io.isoproof.checker.inference;

import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toSet;

import io.isoproof.checker.inference.archive.RangeTotals;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.history.HistorySource;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.digest.DigestRead;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.history.digest.ListSum;
import io.isoproof.history.digest.LongestReads;
import io.isoproof.history.digest.ReleasedDigests;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Finds the lists that a history's digests denote. A digest that equals the running sum of its
 * range denotes the present version orders. Otherwise a later record has changed one of them, and
 * the earlier lists are read from the history. The pipeline's thread owns an instance.
 */
final class DigestResolver {
  private final HistorySource history;
  private final KeyPartitions keys;
  private final List<DigestRead> reads = new ArrayList<>();
  private final Map<Map<Integer, Long>, EarlierLists> earlierListsByBatchCounts = new HashMap<>();
  private int searchedBlockCount;

  /**
   * The longest reads, within some batch counts, of those {@code searchedKeys} that occur there.
   */
  private record EarlierLists(LongSet searchedKeys, Long2ObjectMap<long[]> listsByKey) {}

  DigestResolver(HistorySource history, KeyPartitions keys) {
    this.history = history;
    this.keys = keys;
  }

  /**
   * Returns the reads of the digests in all blocks, which must be analyzed. A digest that matches
   * no recorded lists, as after a gap, has none.
   */
  DigestCoverage resolveDigests() {
    reads.addAll(DigestRead.findReads(history, searchedBlockCount));
    searchedBlockCount = history.getBlockCount();
    RangeTotals totals = reads.isEmpty() ? new RangeTotals() : keys.sumLongestReads();
    Map<Boolean, List<DigestCoverage.Entry>> entriesByMatch =
        reads.stream()
            .map(read -> new DigestCoverage.Entry(read, LongSet.of(), Long2ObjectMaps.emptyMap()))
            .collect(partitioningBy(entry -> matchesDigest(entry, totals)));
    List<DigestCoverage.Entry> entries = new ArrayList<>(entriesByMatch.get(true));
    DigestRead.groupByBatchCounts(
            entriesByMatch.getOrDefault(false, List.of()).stream()
                .map(DigestCoverage.Entry::read)
                .toList())
        .forEach(
            (batchCounts, outdated) ->
                resolveLaterKeys(batchCounts, outdated).stream()
                    .filter(entry -> matchesDigest(entry, totals))
                    .forEach(entries::add));
    return new DigestCoverage(entries);
  }

  /** Describes the first of a stored history's {@link ReleasedDigests} that does not match. */
  Optional<String> explainReleasedMismatch() {
    Map<Long, ListDigest> digests = ReleasedDigests.readDigests(history);
    RangeTotals totals = new RangeTotals();
    keys.visitAllKeys(
        (_, state) -> {
          if (state.sweepReader == KeyState.NONE && state.length > 0) {
            synchronized (totals) {
              totals.getSum(state.key).addList(state.key, state.copyOrder());
            }
          }
        });
    return LongStream.concat(
            Arrays.stream(totals.listRanges()),
            digests.keySet().stream().mapToLong(Long::longValue))
        .sorted()
        .mapToObj(range -> digests.getOrDefault(range, new ListDigest(range, 0, 0, List.of())))
        .filter(digest -> !totals.getSum(digest.firstKey()).matchesDigest(digest))
        .findFirst()
        .map(
            digest ->
                ("The final sweep's digest of the keys %d to %d differs from their recorded reads, and their lists were not read again."
                        + " A lost write would go unnoticed; inspect the database or repeat the run.")
                    .formatted(
                        digest.firstKey(),
                        KeyRanges.getLastKey(KeyRanges.findRange(digest.firstKey()))));
  }

  private boolean matchesDigest(DigestCoverage.Entry entry, RangeTotals totals) {
    ListDigest digest = entry.read().digest();
    ListSum sum = new ListSum();
    sum.addSum(totals.getSum(digest.firstKey()));
    for (long key : digest.excludedKeys()) {
      keys.subtractLongestRead(key, sum);
    }
    for (long key : entry.laterKeys()) {
      keys.subtractLongestRead(key, sum);
      if (entry.earlierLists().containsKey(key)) {
        sum.addList(key, entry.earlierLists().get(key));
      }
    }
    return sum.matchesDigest(digest);
  }

  private List<DigestCoverage.Entry> resolveLaterKeys(
      Map<Integer, Long> batchCounts, List<DigestRead> outdated) {
    Map<Long, LongSet> laterKeysByRange =
        findLaterKeys(
            batchCounts, outdated.stream().map(read -> read.digest().firstKey()).collect(toSet()));
    EarlierLists earlier =
        earlierListsByBatchCounts.computeIfAbsent(
            batchCounts,
            _ -> new EarlierLists(new LongOpenHashSet(), new Long2ObjectOpenHashMap<>()));
    LongSet unsearchedKeys = new LongOpenHashSet();
    List<DigestCoverage.Entry> entries = new ArrayList<>();
    for (DigestRead read : outdated) {
      LongSet laterKeys =
          LongOpenHashSet.toSet(
              laterKeysByRange
                  .getOrDefault(read.digest().firstKey(), LongSet.of())
                  .longStream()
                  .filter(read.digest()::includesKey));
      laterKeys.longStream().filter(earlier.searchedKeys()::add).forEach(unsearchedKeys::add);
      entries.add(new DigestCoverage.Entry(read, laterKeys, earlier.listsByKey()));
    }
    earlier.listsByKey().putAll(readEarlierLists(batchCounts, unsearchedKeys));
    return entries;
  }

  /** Returns the keys of {@code ranges} that the rows after {@code batchCounts} name. */
  private Map<Long, LongSet> findLaterKeys(Map<Integer, Long> batchCounts, Set<Long> ranges) {
    Map<Long, LongSet> keysByRange = new HashMap<>();
    TransactionBlock block = new TransactionBlock();
    for (int blockIndex = 0; blockIndex < history.getBlockCount(); blockIndex++) {
      int[] rows = history.selectRowsAfter(blockIndex, batchCounts).stream().toArray();
      if (rows.length > 0) {
        history.readOperations(blockIndex, block);
      }
      for (int row : rows) {
        int[] offsets = block.getOperationOffsets();
        for (int operation = offsets[row]; operation < offsets[row + 1]; operation++) {
          long key = block.getKeys()[block.getKeyIndexes()[operation]];
          if (ranges.contains(KeyRanges.findFirstKey(key))) {
            keysByRange
                .computeIfAbsent(KeyRanges.findFirstKey(key), _ -> new LongOpenHashSet())
                .add(key);
          }
        }
      }
    }
    return keysByRange;
  }

  /** Reads the history from the first use of any of {@code selectedKeys} on. */
  private Long2ObjectMap<long[]> readEarlierLists(
      Map<Integer, Long> batchCounts, LongSet selectedKeys) {
    LongestReads longestReads = new LongestReads(history, batchCounts, selectedKeys::contains);
    int firstBlockIndex =
        selectedKeys
            .longStream()
            .mapToInt(key -> history.findBlockIndex(keys.loadState(0, key).firstRank))
            .min()
            .orElse(history.getBlockCount());
    for (int index = firstBlockIndex; index < history.getBlockCount(); index++) {
      longestReads.addBlock(index);
    }
    return longestReads.takeLists();
  }
}
