package io.isoproof.checker.inference;

import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.history.HistorySource;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.digest.KeyRanges;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds what each node last returned to the sweep for some keys. The history has those reads even
 * after the node or the coordinator is lost. One thread owns an instance.
 */
final class ServedLengths {
  private final HistorySource history;
  private final LongFunction<KeyState> stateLoader;
  private final List<KeyPage.Entry> entries;

  /** Elements that the lengths exclude. No digest has one. */
  private final Map<Long, LongSet> ignoredValuesByKey;

  private final Long2IntMap indexesByKey = new Long2IntOpenHashMap();
  private final Map<Long, DigestCoverage.Entry> digestsByRank = new HashMap<>();
  private final Map<Long, List<Long>> keysByRange;
  private final Map<String, int[]> lengthsByNode = new HashMap<>();

  ServedLengths(
      HistorySource history,
      LongFunction<KeyState> stateLoader,
      DigestCoverage digests,
      List<KeyPage.Entry> entries,
      Map<Long, LongSet> ignoredValuesByKey) {
    this.ignoredValuesByKey = ignoredValuesByKey;
    this.history = history;
    this.stateLoader = stateLoader;
    this.entries = entries;
    entries.forEach(entry -> indexesByKey.put(entry.key(), indexesByKey.size()));
    keysByRange =
        entries.stream()
            .map(KeyPage.Entry::key)
            .collect(Collectors.groupingBy(KeyRanges::findFirstKey));
    for (long firstKey : keysByRange.keySet()) {
      digests.listEntries(firstKey).forEach(entry -> digestsByRank.put(entry.read().rank(), entry));
    }
  }

  /** Returns {@link KeyPage#lengthsByNode}. */
  Map<String, List<Integer>> findLengths(long firstSweepRank) {
    TransactionBlock block = new TransactionBlock();
    for (int blockIndex = history.findBlockIndex(firstSweepRank);
        !entries.isEmpty() && blockIndex < history.getBlockCount();
        blockIndex++) {
      addBlock(blockIndex, block);
    }
    Map<String, List<Integer>> incompleteLengths = new TreeMap<>();
    lengthsByNode.forEach(
        (node, lengths) -> {
          if (IntStream.range(0, lengths.length).anyMatch(index -> isIncomplete(lengths, index))) {
            incompleteLengths.put(node, IntArrayList.wrap(lengths));
          }
        });
    return incompleteLengths;
  }

  private boolean isIncomplete(int[] lengths, int index) {
    return entries.get(index).isIncomplete(lengths[index]);
  }

  private void addBlock(int blockIndex, TransactionBlock block) {
    history.readOperations(blockIndex, block);
    long baseRank = history.getBlockBase(blockIndex);
    List<Integer> rows =
        IntStream.range(0, block.getRowCount())
            .filter(row -> digestsByRank.containsKey(baseRank + row) || isSelected(block, row))
            .boxed()
            .toList();
    List<RecordedTransaction> transactions =
        rows.isEmpty() ? List.of() : history.readRows(blockIndex, rows, block);
    for (int index = 0; index < rows.size(); index++) {
      addTransaction(baseRank + rows.get(index), transactions.get(index));
    }
  }

  /** Selects the sweep's transactions. Its probe is an unmarked transaction of one append. */
  private boolean isSelected(TransactionBlock block, int row) {
    int[] offsets = block.getOperationOffsets();
    return (block.getSweepKind(row) != SweepKind.NONE || offsets[row + 1] - offsets[row] == 1)
        && IntStream.range(offsets[row], offsets[row + 1])
            .anyMatch(
                operation ->
                    indexesByKey.containsKey(block.getKeys()[block.getKeyIndexes()[operation]]));
  }

  private void addTransaction(long rank, RecordedTransaction transaction) {
    String node = transaction.node();
    boolean isNodeRead =
        transaction.outcome() == Outcome.OK
            && (transaction.sweepKind() == SweepKind.PINNED
                || transaction.sweepKind() == SweepKind.ROUTED);
    DigestCoverage.Entry digest = digestsByRank.get(rank);
    if (digest != null && node != null) {
      for (long key : keysByRange.getOrDefault(digest.read().digest().firstKey(), List.of())) {
        if (digest.coversKey(key)) {
          setLength(node, key, digest.getListLength(stateLoader.apply(key)));
        }
      }
    }
    for (MicroOperation operation : transaction.microOperations()) {
      if (!indexesByKey.containsKey(operation.key())) {
        continue;
      }
      if (operation instanceof MicroOperation.Append append) {
        addAppend(append, transaction.outcome());
      } else if (isNodeRead
          && node != null
          && operation instanceof MicroOperation.Read read
          && read.values() != null) {
        LongSet ignoredValues = ignoredValuesByKey.getOrDefault(read.key(), LongSet.of());
        setLength(
            node,
            read.key(),
            (int)
                read.values().stream()
                    .filter(value -> !ignoredValues.contains((long) value))
                    .count());
      }
    }
  }

  private void setLength(String node, long key, int length) {
    int[] lengths =
        lengthsByNode.computeIfAbsent(
            node,
            _ -> {
              int[] unread = new int[entries.size()];
              Arrays.fill(unread, KeyPage.UNREAD);
              return unread;
            });
    lengths[indexesByKey.get(key)] = length;
  }

  /** An append of the sweep is no evidence against a node that was read before it. */
  private void addAppend(MicroOperation.Append append, Outcome outcome) {
    if (outcome == Outcome.OK || isSwept(append)) {
      int index = indexesByKey.get(append.key());
      for (int[] lengths : lengthsByNode.values()) {
        lengths[index] += isIncomplete(lengths, index) ? 1 : 0;
      }
    }
  }

  private boolean isSwept(MicroOperation.Append append) {
    KeyState state = stateLoader.apply(append.key());
    int element = state.elements.findElement(append.value());
    return element >= 0 && state.isSwept(element);
  }
}
