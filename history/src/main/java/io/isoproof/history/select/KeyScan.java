package io.isoproof.history.select;

import io.isoproof.history.HistorySource;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the transactions on a few keys. Of a block without one of them, it reads only the bounds or
 * the key dictionary. Each key test must be thread-safe.
 */
public record KeyScan(HistorySource history, int threadCount) {
  /** Returns those of {@code blockIndexes} with a key that passes {@code keyTest}. */
  public BitSet selectBlocks(IntStream blockIndexes, LongPredicate keyTest) {
    BitSet selected = new BitSet();
    int[] candidates =
        blockIndexes
            .parallel()
            .filter(
                index ->
                    history
                        .findBounds(index)
                        .map(bounds -> bounds.mayHaveKey(keyTest))
                        .orElse(true))
            .toArray();
    new ParallelBlockReader(history::readKeys, threadCount)
        .mapBlocks(
            Arrays.stream(candidates),
            (index, block) -> selectKeys(block, keyTest).isEmpty() ? -1 : index)
        .filter(index -> index >= 0)
        .forEach(selected::set);
    return selected;
  }

  /** Returns, for each key that passes {@code keyTest}, the ascending ranks of its transactions. */
  public Map<Long, LongList> findRanksByKey(IntStream blockIndexes, LongPredicate keyTest) {
    Map<Long, LongList> ranksByKey = new HashMap<>();
    new ParallelBlockReader(history::readOperations, threadCount)
        .mapBlocks(
            selectBlocks(blockIndexes, keyTest).stream(),
            (index, block) -> findRanks(history.getBlockBase(index), block, keyTest))
        .forEachOrdered(
            blockRanks ->
                blockRanks.forEach(
                    (key, ranks) ->
                        ranksByKey.computeIfAbsent(key, _ -> new LongArrayList()).addAll(ranks)));
    return ranksByKey;
  }

  /** Returns the result of {@code mapper} for each of {@code ranks} and its transaction. */
  public <T> List<T> mapTransactions(
      Collection<Long> ranks, BiFunction<Long, RecordedTransaction, T> mapper) {
    Map<Integer, List<Long>> ranksByBlock =
        ranks.stream()
            .collect(
                Collectors.groupingBy(history::findBlockIndex, TreeMap::new, Collectors.toList()));
    return new ParallelBlockReader((_, _) -> {}, threadCount)
        .mapBlocks(
            ranksByBlock.keySet().stream().mapToInt(Integer::intValue),
            (index, buffer) ->
                mapRows(index, ranksByBlock.getOrDefault(index, List.of()), buffer, mapper))
        .flatMap(List::stream)
        .toList();
  }

  private <T> List<T> mapRows(
      int blockIndex,
      List<Long> ranks,
      TransactionBlock buffer,
      BiFunction<Long, RecordedTransaction, T> mapper) {
    long baseRank = history.getBlockBase(blockIndex);
    List<RecordedTransaction> transactions =
        history.readRows(
            blockIndex, ranks.stream().map(rank -> (int) (rank - baseRank)).toList(), buffer);
    return IntStream.range(0, ranks.size())
        .mapToObj(index -> mapper.apply(ranks.get(index), transactions.get(index)))
        .toList();
  }

  private static Map<Long, LongList> findRanks(
      long baseRank, TransactionBlock block, LongPredicate keyTest) {
    BitSet keyIndexes = selectKeys(block, keyTest);
    Map<Long, LongList> ranksByKey = new HashMap<>();
    int[] offsets = block.getOperationOffsets();
    for (int row = 0; row < block.getRowCount(); row++) {
      for (int operation = offsets[row]; operation < offsets[row + 1]; operation++) {
        int keyIndex = block.getKeyIndexes()[operation];
        if (keyIndexes.get(keyIndex)) {
          LongList ranks =
              ranksByKey.computeIfAbsent(block.getKeys()[keyIndex], _ -> new LongArrayList());
          if (ranks.isEmpty() || ranks.getLong(ranks.size() - 1) != baseRank + row) {
            ranks.add(baseRank + row);
          }
        }
      }
    }
    return ranksByKey;
  }

  private static BitSet selectKeys(TransactionBlock block, LongPredicate keyTest) {
    BitSet keyIndexes = new BitSet();
    long[] keys = block.getKeys();
    for (int index = 0; index < block.getKeyCount(); index++) {
      if (keyTest.test(keys[index])) {
        keyIndexes.set(index);
      }
    }
    return keyIndexes;
  }
}
