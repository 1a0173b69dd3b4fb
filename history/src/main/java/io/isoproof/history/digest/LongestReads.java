package io.isoproof.history.digest;

import io.isoproof.history.HistorySource;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.function.LongPredicate;

/**
 * Collects the lists that a {@link DigestRead} denotes: for each selected key that a completion
 * within some batch counts names, its longest read there. One thread owns an instance.
 */
public final class LongestReads {
  private final HistorySource history;
  private final Map<Integer, Long> batchCounts;
  private final LongPredicate isSelected;
  private final TransactionBlock block = new TransactionBlock();
  private Long2ObjectMap<long[]> listsByKey = new Long2ObjectOpenHashMap<>();
  private long elementCount;

  public LongestReads(
      HistorySource history, Map<Integer, Long> batchCounts, LongPredicate isSelected) {
    this.history = history;
    this.batchCounts = batchCounts;
    this.isSelected = isSelected;
  }

  public void addBlock(int blockIndex) {
    BitSet laterRows = history.selectRowsAfter(blockIndex, batchCounts);
    history.readOperations(blockIndex, block);
    long[] longestReads = new long[block.getKeyCount()];
    BitSet namedKeys = new BitSet();
    int[] offsets = block.getOperationOffsets();
    for (int row = laterRows.nextClearBit(0);
        row < block.getRowCount();
        row = laterRows.nextClearBit(row + 1)) {
      for (int operation = offsets[row]; operation < offsets[row + 1]; operation++) {
        int keyIndex = block.getKeyIndexes()[operation];
        long read = block.getArguments()[operation];
        namedKeys.set(keyIndex);
        if (block.getOutcomes()[row] == TransactionBlock.OK
            && block.getKinds()[operation] == TransactionBlock.READ
            && TransactionBlock.getReadLength(read)
                > TransactionBlock.getReadLength(longestReads[keyIndex])) {
          longestReads[keyIndex] = read;
        }
      }
    }
    namedKeys.stream().forEach(index -> addRead(block.getKeys()[index], longestReads[index]));
  }

  /** Returns the number of keys and list elements that {@link #takeLists} would return. */
  public long countValues() {
    return listsByKey.size() + elementCount;
  }

  /** Returns the lists of the blocks that were added since the last call. */
  public Long2ObjectMap<long[]> takeLists() {
    Long2ObjectMap<long[]> lists = listsByKey;
    listsByKey = new Long2ObjectOpenHashMap<>();
    elementCount = 0;
    return lists;
  }

  private void addRead(long key, long read) {
    if (!isSelected.test(key)) {
      return;
    }
    int offset = TransactionBlock.getReadOffset(read);
    int length = TransactionBlock.getReadLength(read);
    int knownLength = listsByKey.computeIfAbsent(key, _ -> LongArrays.EMPTY_ARRAY).length;
    if (length > knownLength) {
      listsByKey.put(key, Arrays.copyOfRange(block.getElements(), offset, offset + length));
      elementCount += length - knownLength;
    }
  }
}
