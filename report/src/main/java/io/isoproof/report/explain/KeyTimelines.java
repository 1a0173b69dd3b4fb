package io.isoproof.report.explain;

import com.fasterxml.jackson.databind.json.JsonMapper;
import io.isoproof.history.HistorySource;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.select.KeyScan;
import io.isoproof.proof.Proof;
import io.isoproof.proof.ProofTransaction;
import io.isoproof.report.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The timelines of the keys of some proofs. A fleet's checker stores them with its results, because
 * the history stays on the recorders' machines (journal/explain.md).
 *
 * @param complete false if only the blocks near the proofs' transactions were searched
 */
public record KeyTimelines(Map<String, KeyTimeline> timelinesByKey, boolean complete) {
  public static final String FILE_NAME = "timelines.json";

  /** How many transactions a checker searches, which bounds the delay of its verdict. */
  private static final long MAX_STORED_SCAN_COUNT = 5_000_000;

  private static final int MAX_ENTRY_COUNT = 500;

  /** Bounds the operations and errors of one key, which long lists would make megabytes. */
  private static final int MAX_TEXT_LENGTH = 100_000;

  public KeyTimelines {
    Objects.requireNonNull(timelinesByKey, "timelinesByKey is missing");
  }

  /** Searches the whole history. */
  public static KeyTimelines readFromHistory(HistorySource history, Proof proof) {
    return scanHistory(history, List.of(proof), Long.MAX_VALUE);
  }

  /** Writes the timelines of {@code proofs}, the most important first, after a bounded search. */
  public static void storeTimelines(HistorySource history, List<Proof> proofs, Path directory)
      throws IOException {
    KeyTimelines timelines = scanHistory(history, proofs, MAX_STORED_SCAN_COUNT);
    TextFiles.replaceFile(
        directory.resolve(FILE_NAME), new JsonMapper().writeValueAsString(timelines));
  }

  /** Returns what {@link #storeTimelines} wrote to {@code directory}, if anything. */
  public static Optional<KeyTimelines> findStoredTimelines(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    return Files.exists(file)
        ? Optional.of(new JsonMapper().readValue(file.toFile(), KeyTimelines.class))
        : Optional.empty();
  }

  /** Searches about {@code maxScanCount} transactions at most. */
  static KeyTimelines scanHistory(HistorySource history, List<Proof> proofs, long maxScanCount) {
    Map<String, Set<Long>> proofRanksByKey = indexProofRanks(proofs);
    BitSet blocks = selectBlocks(history, proofs, maxScanCount);
    KeyScan scan = new KeyScan(history, Math.min(16, Runtime.getRuntime().availableProcessors()));

    Map<Long, List<Long>> keysByRank = new HashMap<>();
    Map<String, KeyTimeline> timelinesByKey = new TreeMap<>();
    scan.findRanksByKey(blocks.stream(), history.createKeyTest(proofRanksByKey.keySet()))
        .forEach(
            (key, ranks) -> {
              String name = history.formatKey(key);
              Set<Long> proofRanks = Objects.requireNonNull(proofRanksByKey.get(name));
              Set<Long> nearestRanks = selectNearestRanks(ranks, proofRanks);
              nearestRanks.forEach(
                  rank -> keysByRank.computeIfAbsent(rank, _ -> new ArrayList<>()).add(key));
              timelinesByKey.put(
                  name,
                  new KeyTimeline(name, new ArrayList<>(), ranks.size() - nearestRanks.size()));
            });

    for (Map<String, KeyTimeline.Entry> entriesByKey :
        scan.mapTransactions(
            keysByRank.keySet(),
            (rank, transaction) ->
                createEntries(
                    history, rank, transaction, keysByRank.getOrDefault(rank, List.of())))) {
      entriesByKey.forEach(
          (key, entry) -> Objects.requireNonNull(timelinesByKey.get(key)).entries().add(entry));
    }
    // An unknown start, which is negative, comes last.
    Comparator<KeyTimeline.Entry> order =
        Comparator.comparing(KeyTimeline.Entry::startMicros, Long::compareUnsigned)
            .thenComparing(KeyTimeline.Entry::id);
    Set<String> proofIds =
        proofs.stream()
            .flatMap(proof -> proof.transactions().stream())
            .map(ProofTransaction::id)
            .collect(Collectors.toSet());
    for (KeyTimeline timeline : timelinesByKey.values()) {
      timeline.entries().sort(order);
      removeRereads(timeline.entries(), proofIds);
    }
    timelinesByKey.replaceAll((_, timeline) -> limitTextLength(timeline, proofIds));
    return new KeyTimelines(timelinesByKey, blocks.cardinality() == history.getBlockCount());
  }

  /** Returns the ranks of the proofs' transactions on each key that gets a timeline. */
  private static Map<String, Set<Long>> indexProofRanks(Collection<Proof> proofs) {
    Map<String, Set<Long>> ranksByKey = new HashMap<>();
    for (Proof proof : proofs) {
      List<String> keys = CitedAppends.collectCitations(proof).listTimelineKeys();
      for (ProofTransaction transaction : proof.transactions()) {
        transaction.operations().stream()
            .filter(operation -> keys.contains(operation.key()))
            .forEach(
                operation ->
                    ranksByKey
                        .computeIfAbsent(operation.key(), _ -> new TreeSet<>())
                        .add(transaction.rank()));
      }
    }
    return ranksByKey;
  }

  /** The first proof, which {@code isoproof explain} takes by default, gets half of the blocks. */
  private static BitSet selectBlocks(HistorySource history, List<Proof> proofs, long maxScanCount) {
    BitSet blocks = new BitSet();
    if (history.getTransactionCount() <= maxScanCount) {
      blocks.set(0, history.getBlockCount());
    } else {
      addNearbyBlocks(history, proofs.subList(0, 1), maxScanCount / 2, blocks);
      addNearbyBlocks(history, proofs, maxScanCount / 2, blocks);
    }
    return blocks;
  }

  /** Adds the blocks of {@code proofs} in their order, and then ever farther neighbors of those. */
  private static void addNearbyBlocks(
      HistorySource history, List<Proof> proofs, long maxScanCount, BitSet blocks) {
    int[] centers =
        proofs.stream()
            .flatMap(proof -> proof.transactions().stream())
            .mapToInt(transaction -> history.findBlockIndex(transaction.rank()))
            .distinct()
            .toArray();
    long scanCount = 0;
    for (var indexes = streamNeighbors(centers, history.getBlockCount()).iterator();
        indexes.hasNext() && scanCount < maxScanCount; ) {
      int index = indexes.nextInt();
      if (!blocks.get(index)) {
        blocks.set(index);
        scanCount += history.getBlockBase(index + 1) - history.getBlockBase(index);
      }
    }
  }

  /** Takes ever farther neighbors in {@code ranks} of each of {@code proofRanks}. */
  private static Set<Long> selectNearestRanks(List<Long> ranks, Set<Long> proofRanks) {
    int[] centers =
        proofRanks.stream()
            .mapToInt(rank -> Collections.binarySearch(ranks, rank))
            .map(index -> index < 0 ? -index - 1 : index)
            .toArray();
    return streamNeighbors(centers, ranks.size())
        .limit(MAX_ENTRY_COUNT)
        .mapToObj(ranks::get)
        .collect(Collectors.toSet());
  }

  /** Keeps ever farther neighbors of the proofs' transactions, up to {@link #MAX_TEXT_LENGTH}. */
  private static KeyTimeline limitTextLength(KeyTimeline timeline, Set<String> proofIds) {
    List<KeyTimeline.Entry> entries = timeline.entries();
    int[] centers =
        IntStream.range(0, entries.size())
            .filter(index -> proofIds.contains(entries.get(index).id()))
            .toArray();
    BitSet keptIndexes = new BitSet();
    long textLength = 0;
    for (var indexes =
            streamNeighbors(centers.length == 0 ? new int[] {0} : centers, entries.size())
                .iterator();
        indexes.hasNext() && textLength < MAX_TEXT_LENGTH; ) {
      int index = indexes.nextInt();
      KeyTimeline.Entry entry = entries.get(index);
      keptIndexes.set(index);
      textLength += entry.operations().length() + Objects.toString(entry.error(), "").length();
    }
    return new KeyTimeline(
        timeline.key(),
        keptIndexes.stream().mapToObj(entries::get).toList(),
        timeline.omittedCount() + entries.size() - keptIndexes.cardinality());
  }

  /** Returns each index below {@code count} once, by its distance from the nearest center. */
  private static IntStream streamNeighbors(int[] centers, int count) {
    return IntStream.rangeClosed(0, count)
        .flatMap(
            distance ->
                IntStream.of(centers)
                    .flatMap(center -> IntStream.of(center - distance, center + distance)))
        .filter(index -> index >= 0 && index < count)
        .distinct();
  }

  /** The sweep rereads an incomplete key on each node until its timeout. */
  private static void removeRereads(List<KeyTimeline.Entry> entries, Set<String> proofIds) {
    Map<String, String> resultsByNode = new HashMap<>();
    entries.removeIf(
        entry ->
            entry.sweep()
                && entry
                    .operations()
                    .equals(resultsByNode.put(String.valueOf(entry.node()), entry.operations()))
                && !proofIds.contains(entry.id()));
  }

  private static Map<String, KeyTimeline.Entry> createEntries(
      HistorySource history, long rank, RecordedTransaction recorded, List<Long> keys) {
    // A transaction of the sweep has up to 1,000 reads, which need not be formatted.
    ProofTransaction transaction =
        ProofTransaction.fromRecorded(
            history,
            rank,
            new RecordedTransaction(
                recorded.id(),
                recorded.process(),
                recorded.outcome(),
                recorded.sweepKind(),
                recorded.microOperations().stream()
                    .filter(operation -> keys.contains(operation.key()))
                    .toList(),
                recorded.timing(),
                recorded.node(),
                recorded.error(),
                recorded.databaseTransactionId()));
    Map<String, KeyTimeline.Entry> entriesByKey = new HashMap<>();
    keys.stream()
        .map(history::formatKey)
        .forEach(key -> entriesByKey.put(key, KeyTimeline.createEntry(key, transaction)));
    return entriesByKey;
  }

  /** Returns those of the timelines that {@code citations} name. */
  List<KeyTimeline> selectTimelines(CitedAppends citations) {
    return citations.listTimelineKeys().stream()
        .map(timelinesByKey::get)
        .filter(Objects::nonNull)
        .toList();
  }
}
