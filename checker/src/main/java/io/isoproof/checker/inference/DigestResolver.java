package io.isoproof.checker.inference;

import static java.util.Objects.requireNonNull;

import io.isoproof.checker.inference.archive.RangeTotals;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.checker.inference.rules.InferenceContext;
import io.isoproof.history.HistorySource;
import io.isoproof.history.digest.DigestFinder;
import io.isoproof.history.digest.DigestRead;
import io.isoproof.history.digest.ListDigest;
import io.isoproof.history.digest.ListSum;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMaps;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/**
 * Finds the lists that a history's digests denote. A digest that equals the running sum of its
 * range denotes the present version orders. Otherwise a later record has changed some of them. The
 * earlier lists are then predicted from the keys' states, and read from the history if the sum
 * refutes that. The pipeline's thread owns an instance.
 */
final class DigestResolver {
  private final HistorySource history;
  private final KeyPartitions keys;
  private final DigestFinder finder;
  private final AtomicLong firstSweepRank;
  private final Map<Map<Integer, Long>, LaterRows> laterRowsByBatchCounts = new HashMap<>();

  /** Every node repeats a digest, as the same object. */
  private final IdentityHashMap<ListDigest, Match> matchesByDigest = new IdentityHashMap<>();

  private DigestCoverage coverage = new DigestCoverage(List.of());
  private long coveredTransactionCount;

  /**
   * What a digest denotes, as in {@link DigestCoverage.Entry}. That holds while the sum of all of
   * its range's keys equals {@code total}.
   */
  private record Match(ListDigest total, LongSet laterKeys, Long2ObjectMap<long[]> earlierLists) {}

  /** The present sums of all keys in the range of {@code digest}, and of those that it includes. */
  private record Candidate(ListDigest digest, ListSum total, ListSum includedSum) {}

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
    matchesByDigest
        .values()
        .removeIf(match -> !totals.getSum(match.total().firstKey()).matchesDigest(match.total()));
    List<DigestRead> unmatchedReads =
        reads.stream().filter(read -> !matchesByDigest.containsKey(read.digest())).toList();
    for (List<DigestRead> group : DigestRead.groupByBatchCounts(unmatchedReads)) {
      List<Candidate> outdated = createCandidates(group, totals);
      outdated.removeIf(each -> tryMatch(each, LongSet.of(), Long2ObjectMaps.emptyMap()));
      if (!outdated.isEmpty()) {
        matchEarlierLists(outdated, group.getFirst().batchCounts());
      }
    }
    List<DigestCoverage.Entry> entries = new ArrayList<>();
    for (DigestRead read : reads) {
      Match match = matchesByDigest.get(read.digest());
      if (match != null) {
        entries.add(new DigestCoverage.Entry(read, match.laterKeys(), match.earlierLists()));
      }
    }
    return new DigestCoverage(entries);
  }

  /** Returns a candidate for each distinct digest. The first ones of all ranges share one pass. */
  private List<Candidate> createCandidates(List<DigestRead> reads, RangeTotals totals) {
    Map<Long, ListDigest> firstDigests = new HashMap<>();
    reads.forEach(read -> firstDigests.putIfAbsent(read.digest().firstKey(), read.digest()));
    RangeTotals excluded =
        keys.subtractLongestReads(
            firstDigests.values().stream()
                .flatMapToLong(digest -> digest.excludedKeys().stream().mapToLong(key -> key)));
    Set<ListDigest> digests = Collections.newSetFromMap(new IdentityHashMap<>());
    List<Candidate> candidates = new ArrayList<>();
    for (DigestRead read : reads) {
      ListDigest digest = read.digest();
      if (!digests.add(digest)) {
        continue;
      }
      ListSum includedSum = new ListSum();
      includedSum.addSum(totals.getSum(digest.firstKey()));
      if (digest.equals(firstDigests.get(digest.firstKey()))) {
        includedSum.addSum(excluded.getSum(digest.firstKey()));
      } else {
        digest.excludedKeys().forEach(key -> keys.subtractLongestRead(key, includedSum));
      }
      candidates.add(new Candidate(digest, totals.getSum(digest.firstKey()), includedSum));
    }
    return candidates;
  }

  private void matchEarlierLists(List<Candidate> outdated, Map<Integer, Long> batchCounts) {
    LaterRows rows =
        laterRowsByBatchCounts.computeIfAbsent(
            batchCounts, _ -> new LaterRows(history, batchCounts));
    rows.addNewBlocks();
    Long2ObjectMap<LongSet> keysByRange =
        rows.listKeysByRange(outdated.stream().mapToLong(each -> each.digest().firstKey()));
    outdated.removeIf(each -> tryPredictedLists(each, streamLaterKeys(each, keysByRange), rows));
    Long2ObjectMap<long[]> earlierLists =
        rows.readEarlierLists(
            outdated.stream().flatMapToLong(each -> streamLaterKeys(each, keysByRange)),
            key -> keys.loadState(0, key),
            firstSweepRank.get());
    for (Candidate candidate : outdated) {
      tryMatch(
          candidate, LongOpenHashSet.toSet(streamLaterKeys(candidate, keysByRange)), earlierLists);
    }
  }

  private static LongStream streamLaterKeys(
      Candidate candidate, Long2ObjectMap<LongSet> keysByRange) {
    return requireNonNull(keysByRange.get(candidate.digest().firstKey()))
        .longStream()
        .filter(candidate.digest()::includesKey);
  }

  private boolean tryPredictedLists(Candidate candidate, LongStream laterKeys, LaterRows rows) {
    LongSet changedKeys = new LongOpenHashSet();
    Long2ObjectMap<long[]> earlierLists = new Long2ObjectOpenHashMap<>();
    for (long key : laterKeys.toArray()) {
      KeyState state = keys.loadState(0, key);
      int length = rows.predictEarlierLength(state);
      if (length < state.length) {
        changedKeys.add(key);
        if (length >= 0) {
          earlierLists.put(key, Arrays.copyOf(state.copyOrder(), length));
        }
      }
    }
    return tryMatch(candidate, changedKeys, earlierLists);
  }

  /** Records the match, and returns true, if the sum confirms the lists of {@code laterKeys}. */
  private boolean tryMatch(
      Candidate candidate, LongSet laterKeys, Long2ObjectMap<long[]> earlierLists) {
    ListSum sum = new ListSum();
    sum.addSum(candidate.includedSum());
    for (long key : laterKeys) {
      keys.subtractLongestRead(key, sum);
      if (earlierLists.containsKey(key)) {
        sum.addList(key, earlierLists.get(key));
      }
    }
    ListDigest digest = candidate.digest();
    if (!sum.matchesDigest(digest)) {
      return false;
    }
    ListDigest total = candidate.total().createDigest(digest.firstKey(), List.of());
    matchesByDigest.put(digest, new Match(total, laterKeys, earlierLists));
    return true;
  }
}
