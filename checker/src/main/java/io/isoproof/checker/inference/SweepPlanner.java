package io.isoproof.checker.inference;

import static java.util.Objects.requireNonNull;

import io.isoproof.checker.graph.RankSet;
import io.isoproof.checker.inference.archive.KeyArchive;
import io.isoproof.checker.inference.archive.RangeTotals;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.checker.inference.rules.InferenceContext;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListDigest;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** Says what the final sweep should find, and what it has yet to find. One thread owns it. */
final class SweepPlanner {
  /** Bounds a message to about 5 MB. The ranges that exclude the most keys get no digest. */
  private static final int MAX_EXCLUDED_KEY_COUNT = 2_000_000;

  /** A partition lists more than its share of a page, because the shares are not equal. */
  private static final int PARTITION_QUOTA_MARGIN = 16;

  private final InferenceContext context;
  private final KeyPartitions keys;

  SweepPlanner(InferenceContext context, KeyPartitions keys) {
    this.context = context;
    this.keys = keys;
  }

  /**
   * Returns each range's digest of the longest reads. It leaves out {@code recentKeys} and the keys
   * that lack {@link KeyState#hasCompleteRead} or are {@link KeyState#isIrregular}.
   */
  List<ListDigest> computeDigests(LongStream recentKeys) {
    Long2ObjectMap<LongList> excludedByRange = new Long2ObjectOpenHashMap<>();
    RangeTotals totals =
        keys.sumIncludedKeys(
            recentKeys,
            key ->
                excludedByRange
                    .computeIfAbsent(KeyRanges.findFirstKey(key), _ -> new LongArrayList())
                    .add(key));
    List<Long> ranges = new ArrayList<>(totals.getSumsByRange().keySet());
    ranges.sort(
        Comparator.<Long>comparingInt(
                range -> excludedByRange.getOrDefault((long) range, LongList.of()).size())
            .thenComparing(Comparator.naturalOrder()));
    List<ListDigest> digests = new ArrayList<>();
    long excludedCount = 0;
    for (long range : ranges) {
      LongList excludedKeys = excludedByRange.getOrDefault(range, LongList.of());
      excludedCount += excludedKeys.size();
      if (excludedCount > MAX_EXCLUDED_KEY_COUNT) {
        break;
      }
      digests.add(totals.getSum(range).createDigest(range, excludedKeys));
    }
    return digests;
  }

  /** Returns a page of at most {@code pageSize} keys for each of {@code firstKeyByCluster}. */
  Map<Integer, KeyPage> listIncompleteKeys(
      Map<Integer, Long> firstKeyByCluster, int pageSize, DigestCoverage digests) {
    LongPredicate isRequested =
        key -> {
          Long firstKey = firstKeyByCluster.get(KeyRanges.findCluster(key));
          return firstKey != null && key >= firstKey;
        };
    Map<Integer, NavigableMap<Long, Integer>> lengthsByCluster = new HashMap<>();
    firstKeyByCluster.keySet().forEach(cluster -> lengthsByCluster.put(cluster, new TreeMap<>()));
    Map<Integer, Long> nextKeys = new HashMap<>();
    if (context.hasSweep()) {
      UnfinishedKeys unfinished =
          UnfinishedKeys.selectKeys(context, keys, digests, firstKeyByCluster::containsKey);
      long quota = 2L * pageSize / keys.partitions().size() + PARTITION_QUOTA_MARGIN;
      for (PartitionPage page :
          keys.mapPartitions(
              (worker, partition) ->
                  listPartition(partition, worker.archive, unfinished, isRequested, quota))) {
        page.lengths().forEach((key, length) -> getLengths(lengthsByCluster, key).put(key, length));
        page.nextKeys().forEach((cluster, key) -> nextKeys.merge(cluster, key, Math::min));
      }
      for (RecordedTransaction open : context.history().listOpenInvocations()) {
        listKeysMissingAppendsOf(open).stream()
            .filter(isRequested::test)
            .forEach(key -> addOpenAppend(key, getLengths(lengthsByCluster, key)));
      }
    }
    return createPages(lengthsByCluster, nextKeys, pageSize, digests);
  }

  /** A partition's incomplete keys, and for each cluster the first key that it did not examine. */
  private record PartitionPage(Map<Long, Integer> lengths, Map<Integer, Long> nextKeys) {}

  private PartitionPage listPartition(
      KeyPartition partition,
      KeyArchive archive,
      UnfinishedKeys unfinished,
      LongPredicate isRequested,
      long quota) {
    PartitionPage page = new PartitionPage(new HashMap<>(), new HashMap<>());
    Map<Integer, Integer> counts = new HashMap<>();
    partition.visitUnfinishedKeys(
        unfinished,
        archive,
        key -> {
          if (!isRequested.test(key)) {
            return false;
          }
          boolean isFull = counts.getOrDefault(KeyRanges.findCluster(key), 0) >= quota;
          if (isFull) {
            page.nextKeys().putIfAbsent(KeyRanges.findCluster(key), key);
          }
          return !isFull;
        },
        state -> {
          int expectedLength = state.computeExpectedLength(getCommittedRanks());
          if (unfinished.digests().findShortestSweptLength(state) < expectedLength) {
            page.lengths().put(state.key, expectedLength);
            counts.merge(KeyRanges.findCluster(state.key), 1, Integer::sum);
          }
        });
    return page;
  }

  /** {@code endKeys} has, for some clusters, the first key that was not examined. */
  private Map<Integer, KeyPage> createPages(
      Map<Integer, NavigableMap<Long, Integer>> lengthsByCluster,
      Map<Integer, Long> endKeys,
      int pageSize,
      DigestCoverage digests) {
    Map<Integer, Long> nextKeys = new HashMap<>(endKeys);
    List<KeyPage.Entry> entries = new ArrayList<>();
    lengthsByCluster.forEach(
        (cluster, lengths) -> {
          Long endKey = endKeys.get(cluster);
          List<KeyPage.Entry> examined =
              (endKey == null ? lengths : lengths.headMap(endKey))
                  .entrySet().stream()
                      .map(entry -> new KeyPage.Entry(entry.getKey(), entry.getValue()))
                      .toList();
          entries.addAll(examined.subList(0, Math.min(pageSize, examined.size())));
          if (examined.size() > pageSize) {
            nextKeys.put(cluster, examined.get(pageSize).key());
          }
        });
    LongFunction<KeyState> stateLoader = key -> keys.loadState(0, key);
    ServedLengths served =
        new ServedLengths(
            context,
            stateLoader,
            digests,
            new UncommittedElements(context, stateLoader).selectIncompleteEntries(entries, digests),
            Map.of());
    Map<Integer, KeyPage> pages = new TreeMap<>();
    for (int cluster : lengthsByCluster.keySet()) {
      pages.put(
          cluster,
          new KeyPage(
              served.getEntries(cluster),
              served.selectIncompleteNodes(cluster),
              nextKeys.get(cluster)));
    }
    return pages;
  }

  private static NavigableMap<Long, Integer> getLengths(
      Map<Integer, NavigableMap<Long, Integer>> lengthsByCluster, long key) {
    return requireNonNull(lengthsByCluster.get(KeyRanges.findCluster(key)));
  }

  private void addOpenAppend(long key, Map<Long, Integer> lengths) {
    lengths.computeIfAbsent(
        key, _ -> keys.loadState(0, key).computeExpectedLength(getCommittedRanks()));
    lengths.merge(key, 1, Integer::sum);
  }

  /**
   * A dead worker's open invocation is in no block yet. It committed if a read returned an append.
   */
  private List<Long> listKeysMissingAppendsOf(RecordedTransaction invocation) {
    boolean observed = false;
    List<Long> missingKeys = new ArrayList<>();
    for (MicroOperation operation : invocation.microOperations()) {
      if (operation instanceof MicroOperation.Append(long key, long value)) {
        KeyState state = keys.loadState(0, key);
        int element = state.elements.findElement(value);
        boolean isSwept = element >= 0 && state.isSwept(element);
        observed |=
            context.settings().permitsDirtyReads()
                ? isSwept
                : element >= 0 && state.isRead(element);
        if (!isSwept) {
          missingKeys.add(key);
        }
      }
    }
    return observed ? missingKeys : List.of();
  }

  private RankSet getCommittedRanks() {
    return context.settings().permitsDirtyReads()
        ? context.graph().getSweptRanks()
        : context.graph().getObservedRanks();
  }
}
