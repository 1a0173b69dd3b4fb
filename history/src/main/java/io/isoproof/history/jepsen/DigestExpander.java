package io.isoproof.history.jepsen;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import io.isoproof.history.HistorySource;
import io.isoproof.history.KeyIntervals;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import io.isoproof.history.digest.DigestFinder;
import io.isoproof.history.digest.DigestRead;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.ListSum;
import io.isoproof.history.digest.LongestReads;
import io.isoproof.history.storage.ScratchSpace;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongImmutableList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the digests of a history by the reads that they denote. One pass over the history sorts
 * those lists by range into a scratch file. Safe for concurrent use after construction.
 */
final class DigestExpander implements AutoCloseable {
  private static final long MAX_BUFFERED_VALUE_COUNT = 2 << 20;

  private final Long2ObjectMap<Expansion> expansionsByRank = new Long2ObjectOpenHashMap<>();
  private @Nullable BlockStore store;

  /** A digest, and the blocks of the store that have lists of its range. */
  private record Expansion(DigestRead read, IntList blockIndexes) {}

  /** Leaves out digests of which {@code filter} can select no read. */
  DigestExpander(HistorySource history, ExportFilter filter, BlockSurvey survey) {
    // Only a run has digests, and its keys are decimal numbers.
    Set<Long> firstKeys =
        filter.keyNames().stream()
            .filter(name -> name.matches("[0-9]{1,18}"))
            .map(name -> KeyRanges.findFirstKey(Long.parseLong(name)))
            .collect(toSet());
    List<DigestRead> selectedReads =
        new DigestFinder(history)
            .findReads().stream()
                .filter(
                    read ->
                        filter.keyNames().isEmpty() || firstKeys.contains(read.digest().firstKey()))
                .filter(
                    read -> survey.overlapsTimeRange(history.findBlockIndex(read.rank()), filter))
                .toList();
    DigestRead.groupByBatchCounts(selectedReads)
        .forEach(reads -> storeLists(history, reads, survey));
  }

  LongStream streamRanks() {
    return expansionsByRank.keySet().longStream();
  }

  boolean isDigest(long rank) {
    return expansionsByRank.containsKey(rank);
  }

  /** Returns at least the number of keys and elements that {@link #listReads} returns. */
  long estimateValueCount(long rank) {
    return getExpansion(rank).blockIndexes().intStream().mapToLong(getStore()::getRowCount).sum();
  }

  /** Returns the reads of the digest at {@code rank}, or none if a gap hides some of its lists. */
  List<MicroOperation.Read> listReads(long rank) {
    Expansion expansion = getExpansion(rank);
    SortedMap<Long, long[]> lists = new TreeMap<>();
    for (int blockIndex : expansion.blockIndexes()) {
      ByteReader reader = getStore().readBlock(blockIndex);
      while (reader.getRemaining() > 0) {
        long key = reader.readSigned();
        long[] values = new long[reader.readCount("list length")];
        Arrays.setAll(values, _ -> reader.readSigned());
        if (expansion.read().digest().includesKey(key)) {
          lists.merge(key, values, (known, next) -> next.length > known.length ? next : known);
        }
      }
    }
    ListSum sum = new ListSum();
    lists.forEach(sum::addList);
    if (!sum.matchesDigest(expansion.read().digest())) {
      return List.of();
    }
    return lists.entrySet().stream()
        .map(list -> new MicroOperation.Read(list.getKey(), LongImmutableList.of(list.getValue())))
        .toList();
  }

  /** Returns {@code transaction}, which is the digest at {@code rank}, with its reads. */
  RecordedTransaction expandTransaction(long rank, RecordedTransaction transaction) {
    return new RecordedTransaction(
        transaction.id(),
        transaction.process(),
        transaction.outcome(),
        transaction.sweepKind(),
        List.copyOf(listReads(rank)),
        transaction.timing(),
        transaction.node(),
        transaction.error(),
        transaction.databaseTransactionId());
  }

  @Override
  public void close() {
    if (store != null) {
      store.close();
    }
  }

  /** Stores the lists of {@code reads}, which have the same batch counts. */
  private void storeLists(HistorySource history, List<DigestRead> reads, BlockSurvey survey) {
    Map<Integer, Long> batchCounts = reads.getFirst().batchCounts();
    Map<Long, IntList> blocksByRange = new HashMap<>();
    LongPredicate isSelected =
        KeyIntervals.ofIntervals(
            LongOpenHashSet.toSet(reads.stream().mapToLong(read -> read.digest().firstKey())),
            KeyRanges::findFirstKey,
            KeyRanges::findLastKey);
    LongestReads longestReads = new LongestReads(history, batchCounts, isSelected);
    for (int index :
        survey.selectBlocksWithKey(survey.streamAllBlocks(), isSelected).stream().toArray()) {
      longestReads.addBlock(index);
      if (longestReads.countValues() > MAX_BUFFERED_VALUE_COUNT) {
        writeRanges(longestReads.takeLists(), blocksByRange);
      }
    }
    writeRanges(longestReads.takeLists(), blocksByRange);
    for (DigestRead read : reads) {
      expansionsByRank.put(
          read.rank(),
          new Expansion(read, blocksByRange.getOrDefault(read.digest().firstKey(), IntList.of())));
    }
  }

  private void writeRanges(Long2ObjectMap<long[]> lists, Map<Long, IntList> blocksByRange) {
    if (store == null) {
      store = new BlockStore(new ScratchSpace(Path.of(System.getProperty("java.io.tmpdir"))));
    }
    lists.long2ObjectEntrySet().stream()
        .collect(groupingBy(list -> KeyRanges.findFirstKey(list.getLongKey())))
        .forEach(
            (firstKey, rangeLists) ->
                blocksByRange
                    .computeIfAbsent(firstKey, _ -> new IntArrayList())
                    .add(writeBlock(rangeLists)));
  }

  private int writeBlock(List<Long2ObjectMap.Entry<long[]>> lists) {
    ByteWriter writer = new ByteWriter();
    int valueCount = 0;
    for (Long2ObjectMap.Entry<long[]> list : lists) {
      writer.writeSigned(list.getLongKey());
      writer.writeUnsigned(list.getValue().length);
      Arrays.stream(list.getValue()).forEach(writer::writeSigned);
      valueCount += 1 + list.getValue().length;
    }
    int blockIndex = getStore().getBlockCount();
    getStore().writeBlock(blockIndex, valueCount, writer.toByteArray());
    return blockIndex;
  }

  private Expansion getExpansion(long rank) {
    return requireNonNull(expansionsByRank.get(rank));
  }

  private BlockStore getStore() {
    return requireNonNull(store);
  }
}
