package io.isoproof.checker.inference;

import static java.util.Objects.requireNonNull;

import io.isoproof.checker.inference.archive.RangeTotals;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.checker.inference.rules.InferenceContext;
import io.isoproof.history.HistorySource;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.digest.DigestFinder;
import io.isoproof.history.digest.DigestRead;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.history.digest.ListSum;
import io.isoproof.history.digest.LongestReads;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Finds the lists that a history's digests denote. A digest that equals the running sum of its
 * range denotes the present version orders. Otherwise a later record has changed one of them, and
 * the earlier lists are read from the history. The pipeline's thread owns an instance.
 */
final class DigestResolver {
  private final HistorySource history;
  private final KeyPartitions keys;
  private final DigestFinder finder;
  private final AtomicLong firstSweepRank;
  private final Map<Map<Integer, Long>, EarlierLists> earlierListsByBatchCounts = new HashMap<>();

  /** For each digest that has matched, the sum of all of its range's keys at that time. */
  private final IdentityHashMap<ListDigest, ListDigest> matchedTotals = new IdentityHashMap<>();

  private DigestCoverage coverage = new DigestCoverage(List.of());
  private long coveredTransactionCount;

  /**
   * The longest reads, within some batch counts, of those {@code searchedKeys} that occur there.
   */
  private record EarlierLists(LongSet searchedKeys, Long2ObjectMap<long[]> listsByKey) {}

  DigestResolver(InferenceContext context, KeyPartitions keys) {
    history = context.history();
    firstSweepRank = context.firstSweepRank();
    finder = new DigestFinder(history);
    this.keys = keys;
  }

  /** Does the part of {@link #resolveDigests} that later blocks cannot outdate. */
  void decodeNewDigests() {
    List<DigestRead> _ = finder.findReads();
  }

  /**
   * Returns the reads of the digests in all blocks, which must be analyzed. A digest that matches
   * no recorded lists, as after a gap, has none.
   */
  DigestCoverage resolveDigests() {
    if (coveredTransactionCount < history.getTransactionCount()) {
      coveredTransactionCount = history.getTransactionCount();
      coverage = matchDigests(finder.findReads());
    }
    return coverage;
  }

  private DigestCoverage matchDigests(List<DigestRead> reads) {
    RangeTotals totals = reads.isEmpty() ? new RangeTotals() : keys.sumLongestReads();
    List<DigestCoverage.Entry> entries = new ArrayList<>();
    List<DigestRead> outdatedReads = new ArrayList<>();
    IdentityHashMap<ListDigest, Boolean> matchesByDigest = matchFirstDigests(reads, totals);
    for (DigestRead read : reads) {
      var entry = new DigestCoverage.Entry(read, LongSet.of(), Long2ObjectMaps.emptyMap());
      if (matchesByDigest.computeIfAbsent(read.digest(), _ -> matchesDigest(entry, totals))) {
        entries.add(entry);
      } else {
        outdatedReads.add(read);
      }
    }
    for (List<DigestRead> group : DigestRead.groupByBatchCounts(outdatedReads)) {
      resolveLaterKeys(group).stream()
          .filter(entry -> matchesDigest(entry, totals))
          .forEach(entries::add);
    }
    return new DigestCoverage(entries);
  }

  /**
   * Returns whether the first digest of each range denotes the present version orders. Every node
   * repeats it, as the same object. A match lasts while the sum of its whole range is unchanged.
   */
  private IdentityHashMap<ListDigest, Boolean> matchFirstDigests(
      List<DigestRead> reads, RangeTotals totals) {
    Map<Long, ListDigest> digestsByRange = new HashMap<>();
    reads.forEach(read -> digestsByRange.putIfAbsent(read.digest().firstKey(), read.digest()));
    IdentityHashMap<ListDigest, Boolean> matches = new IdentityHashMap<>();
    List<ListDigest> unmatched = new ArrayList<>();
    for (ListDigest digest : digestsByRange.values()) {
      ListDigest matchedTotal = matchedTotals.get(digest);
      if (matchedTotal != null && totals.getSum(digest.firstKey()).matchesDigest(matchedTotal)) {
        matches.put(digest, true);
      } else {
        unmatched.add(digest);
      }
    }
    RangeTotals included =
        keys.subtractLongestReads(
            unmatched.stream()
                .flatMapToLong(digest -> digest.excludedKeys().stream().mapToLong(key -> key)));
    included.addTotals(totals);
    for (ListDigest digest : unmatched) {
      boolean isMatch = included.getSum(digest.firstKey()).matchesDigest(digest);
      matches.put(digest, isMatch);
      if (isMatch) {
        matchedTotals.put(
            digest, totals.getSum(digest.firstKey()).createDigest(digest.firstKey(), List.of()));
      }
    }
    return matches;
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

  /** Returns an entry for each of {@code outdated}, which have the same batch counts. */
  private List<DigestCoverage.Entry> resolveLaterKeys(List<DigestRead> outdated) {
    Map<Integer, Long> batchCounts = outdated.getFirst().batchCounts();
    Map<Long, LongSet> laterKeysByRange = new HashMap<>();
    outdated.forEach(read -> laterKeysByRange.put(read.digest().firstKey(), new LongOpenHashSet()));
    int firstLaterBlock = collectLaterKeys(batchCounts, laterKeysByRange);
    EarlierLists earlier =
        earlierListsByBatchCounts.computeIfAbsent(
            batchCounts,
            _ -> new EarlierLists(new LongOpenHashSet(), new Long2ObjectOpenHashMap<>()));
    LongSet unsearchedKeys = new LongOpenHashSet();
    List<DigestCoverage.Entry> entries = new ArrayList<>();
    for (DigestRead read : outdated) {
      LongSet laterKeys =
          LongOpenHashSet.toSet(
              requireNonNull(laterKeysByRange.get(read.digest().firstKey()))
                  .longStream()
                  .filter(read.digest()::includesKey));
      laterKeys.longStream().filter(earlier.searchedKeys()::add).forEach(unsearchedKeys::add);
      entries.add(new DigestCoverage.Entry(read, laterKeys, earlier.listsByKey()));
    }
    earlier.listsByKey().putAll(readEarlierLists(batchCounts, unsearchedKeys, firstLaterBlock));
    return entries;
  }

  /**
   * Adds each key that a row after {@code batchCounts} names to its range's set, if it has one.
   * Returns the first block with such a row.
   */
  private int collectLaterKeys(Map<Integer, Long> batchCounts, Map<Long, LongSet> keysByRange) {
    int firstLaterBlock = history.getBlockCount();
    TransactionBlock block = new TransactionBlock();
    for (int blockIndex = 0; blockIndex < history.getBlockCount(); blockIndex++) {
      int[] rows = history.selectRowsAfter(blockIndex, batchCounts).stream().toArray();
      if (rows.length > 0) {
        history.readOperations(blockIndex, block);
        firstLaterBlock = Math.min(firstLaterBlock, blockIndex);
      }
      for (int row : rows) {
        int[] offsets = block.getOperationOffsets();
        for (int operation = offsets[row]; operation < offsets[row + 1]; operation++) {
          long key = block.getKeys()[block.getKeyIndexes()[operation]];
          LongSet rangeKeys = keysByRange.get(KeyRanges.findFirstKey(key));
          if (rangeKeys != null) {
            rangeKeys.add(key);
          }
        }
      }
    }
    return firstLaterBlock;
  }

  /** Reads the blocks that can hold the longest earlier read of one of {@code selectedKeys}. */
  private Long2ObjectMap<long[]> readEarlierLists(
      Map<Integer, Long> batchCounts, LongSet selectedKeys, int firstLaterBlock) {
    long tailRank = Math.min(history.getBlockBase(firstLaterBlock), firstSweepRank.get());
    BitSet blockIndexes = new BitSet();
    for (long key : selectedKeys) {
      KeyState state = keys.loadState(0, key);
      long reader =
          state.workloadRead == 0 ? state.firstRank : KeyState.getReadRank(state.workloadRead);
      // Before the tail, the state knows the longest read, unless the tail has replaced that.
      boolean isLongest =
          reader < tailRank && (state.ordered || state.conflictingReader >= tailRank);
      blockIndexes.set(history.findBlockIndex(reader));
      blockIndexes.set(
          history.findBlockIndex(isLongest ? tailRank : state.firstRank), history.getBlockCount());
    }
    LongestReads longestReads = new LongestReads(history, batchCounts, selectedKeys::contains);
    blockIndexes.stream().forEach(longestReads::addBlock);
    return longestReads.takeLists();
  }
}
