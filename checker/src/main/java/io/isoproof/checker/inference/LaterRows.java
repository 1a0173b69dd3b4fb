package io.isoproof.checker.inference;

import io.isoproof.checker.inference.key.Append;
import io.isoproof.checker.inference.key.KeyState;
import io.isoproof.history.HistorySource;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.digest.KeyRanges;
import io.isoproof.history.digest.LongestReads;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * The rows of a growing history that follow some batch counts, and the lists that their keys had
 * before them. The pipeline's thread owns an instance.
 */
final class LaterRows {
  private final HistorySource history;
  private final Map<Integer, Long> batchCounts;
  private final List<BitSet> rowsByBlock = new ArrayList<>();
  private final BitSet blockIndexes = new BitSet();

  /** {@link #listsByKey} has the earlier lists of those of these keys that occur earlier. */
  private final LongSet searchedKeys = new LongOpenHashSet();

  private final Long2ObjectMap<long[]> listsByKey = new Long2ObjectOpenHashMap<>();

  LaterRows(HistorySource history, Map<Integer, Long> batchCounts) {
    this.history = history;
    this.batchCounts = batchCounts;
  }

  /** Finds the rows in the blocks that the history has gained. */
  void addNewBlocks() {
    for (int index = rowsByBlock.size(); index < history.getBlockCount(); index++) {
      rowsByBlock.add(history.selectRowsAfter(index, batchCounts));
      blockIndexes.set(index, !rowsByBlock.get(index).isEmpty());
    }
  }

  /** Returns, for the first key of each of some ranges, a superset of the rows' keys there. */
  Long2ObjectMap<LongSet> listKeysByRange(LongStream firstKeys) {
    Long2ObjectMap<LongSet> keysByRange = new Long2ObjectOpenHashMap<>();
    firstKeys.forEach(firstKey -> keysByRange.put(firstKey, new LongOpenHashSet()));
    TransactionBlock block = new TransactionBlock();
    for (int blockIndex : blockIndexes.stream().toArray()) {
      history.readKeys(blockIndex, block);
      for (int keyIndex = 0; keyIndex < block.getKeyCount(); keyIndex++) {
        long key = block.getKeys()[keyIndex];
        LongSet rangeKeys = keysByRange.get(KeyRanges.findFirstKey(key));
        if (rangeKeys != null) {
          rangeKeys.add(key);
        }
      }
    }
    return keysByRange;
  }

  /**
   * Returns the probable length of a key's earlier list, or -1 if it probably had none. A digest
   * includes only lists that have all ok appends of their key so far, and no other element.
   */
  int predictEarlierLength(KeyState state) {
    int length = 0;
    while (length < state.length
        && Append.isOk(state.getAppendAt(length))
        && !containsRank(Append.getRank(state.getAppendAt(length)))) {
      length++;
    }
    return length == 0 && state.firstRank >= getFirstBlockBase() ? -1 : length;
  }

  /** Returns the earlier lists of at least those of {@code keys} that occur earlier. */
  Long2ObjectMap<long[]> readEarlierLists(
      LongStream keys, LongFunction<KeyState> stateLoader, long firstSweepRank) {
    LongSet selectedKeys = LongOpenHashSet.toSet(keys.filter(searchedKeys::add));
    long tailRank = Math.min(getFirstBlockBase(), firstSweepRank);
    BitSet selectedBlocks = new BitSet();
    for (long key : selectedKeys) {
      KeyState state = stateLoader.apply(key);
      long reader =
          state.workloadRead == 0 ? state.firstRank : KeyState.getReadRank(state.workloadRead);
      // Before the tail, the state knows the longest read, unless the tail has replaced that.
      boolean isLongest =
          reader < tailRank && (state.ordered || state.conflictingReader >= tailRank);
      selectedBlocks.set(history.findBlockIndex(reader));
      selectedBlocks.set(
          history.findBlockIndex(isLongest ? tailRank : state.firstRank), history.getBlockCount());
    }
    LongestReads longestReads = new LongestReads(history, batchCounts, selectedKeys::contains);
    selectedBlocks.stream().forEach(longestReads::addBlock);
    listsByKey.putAll(longestReads.takeLists());
    return listsByKey;
  }

  private long getFirstBlockBase() {
    return history.getBlockBase(
        blockIndexes.isEmpty() ? rowsByBlock.size() : blockIndexes.nextSetBit(0));
  }

  private boolean containsRank(long rank) {
    if (rank < getFirstBlockBase()) {
      return false;
    }
    int blockIndex = history.findBlockIndex(rank);
    return rowsByBlock.get(blockIndex).get((int) (rank - history.getBlockBase(blockIndex)));
  }
}
