package io.isoproof.checker.inference.grouping;

import io.isoproof.checker.storage.Prefetcher;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;

/**
 * One partition's groups in a batch of blocks, sorted by key and then by block. In that order, a
 * key's state is loaded once for a batch, however many blocks use it. One thread owns an instance.
 */
public final class KeyOrderedGroups {
  // Each group has these fields in groupFields.
  private static final int BLOCK_INDEX = 0;
  private static final int FIRST_OPERATION = 1;
  private static final int END_OPERATION = 2;
  private static final int LONGEST_READ = 3;
  private static final int FIELD_COUNT = 4;

  private static final int LONGS_PER_CACHE_LINE = 8;

  /** The processor's own prefetcher takes over in a longer list. */
  private static final int MAX_PREFETCHED_LINE_COUNT = 5;

  private static final GroupedBlock[] NO_BLOCKS = {};

  private final Prefetcher prefetcher = new Prefetcher();
  private final Long2IntOpenHashMap indexesByKey = new Long2IntOpenHashMap(4, 0.4f);
  private GroupedBlock[] blocks = NO_BLOCKS;

  /** The elements of block b at index 2b, and its operations at 2b + 1. */
  private long[][] arrays = {};

  private long[] keys = LongArrays.EMPTY_ARRAY;

  /** The key at index k has the groups {@code [groupOffsets[k], groupOffsets[k+1])}. */
  private int[] groupOffsets = IntArrays.EMPTY_ARRAY;

  /** The key index of each group, in block order. */
  private int[] keyIndexes = IntArrays.EMPTY_ARRAY;

  private int[] groupFields = IntArrays.EMPTY_ARRAY;

  /** Replaces the contents by the groups of {@code partition}. {@code batch} is in rank order. */
  public void sortGroups(List<GroupedBlock> batch, int partition) {
    blocks = batch.toArray(NO_BLOCKS);
    arrays = new long[2 * blocks.length][];
    int groupCount = 0;
    for (int blockIndex = 0; blockIndex < blocks.length; blockIndex++) {
      GroupedBlock block = blocks[blockIndex];
      arrays[2 * blockIndex] = block.elements;
      arrays[2 * blockIndex + 1] = block.operations;
      groupCount += block.partitionOffsets[partition + 1] - block.partitionOffsets[partition];
    }
    keyIndexes = IntArrays.grow(keyIndexes, groupCount, 0);
    groupFields = IntArrays.grow(groupFields, Math.multiplyExact(groupCount, FIELD_COUNT), 0);
    indexesByKey.clear();
    for (int blockIndex = 0, position = 0; blockIndex < blocks.length; blockIndex++) {
      position = indexKeys(blocks[blockIndex], partition, position);
    }
    reserveGroups(groupCount);
    for (int blockIndex = 0, position = 0; blockIndex < blocks.length; blockIndex++) {
      position = scatterGroups(blockIndex, partition, position);
    }
  }

  /** Drops the references to the batch, whose blocks may then be collected. */
  public void releaseBlocks() {
    blocks = NO_BLOCKS;
    Arrays.fill(arrays, LongArrays.EMPTY_ARRAY);
  }

  public GroupedBlock getLastBlock() {
    return blocks[blocks.length - 1];
  }

  public int getKeyCount() {
    return indexesByKey.size();
  }

  public long getKey(int keyIndex) {
    return keys[keyIndex];
  }

  /** Returns the first group of a key, or the group count for {@link #getKeyCount}. */
  public int getFirstGroup(int keyIndex) {
    return groupOffsets[keyIndex];
  }

  public GroupedBlock getBlock(int group) {
    return blocks[groupFields[group * FIELD_COUNT + BLOCK_INDEX]];
  }

  /** Returns the index of a group's first operation in its block. */
  public int getFirstOperation(int group) {
    return groupFields[group * FIELD_COUNT + FIRST_OPERATION];
  }

  public int getEndOperation(int group) {
    return groupFields[group * FIELD_COUNT + END_OPERATION];
  }

  /**
   * Prefetches the operations and lists of the groups {@code [fromGroup, toGroup)}. The loads have
   * a loop of their own, because the reorder window holds more iterations of a shorter loop.
   */
  public void prefetchGroups(int fromGroup, int toGroup) {
    long[] lines = prefetcher.getBuffer((toGroup - fromGroup) * (MAX_PREFETCHED_LINE_COUNT + 1));
    int lineCount = 0;
    for (int group = fromGroup; group < toGroup; group++) {
      long range =
          GroupedOperation.decodeNarrowRead(groupFields[group * FIELD_COUNT + LONGEST_READ]);
      int length = TransactionBlock.getReadLength(range);
      long array = (2L * groupFields[group * FIELD_COUNT + BLOCK_INDEX]) << Integer.SIZE;
      long first = array + TransactionBlock.getReadOffset(range);
      for (int line = 0; line < MAX_PREFETCHED_LINE_COUNT; line++) {
        lines[lineCount + line] = first + Math.min(line * LONGS_PER_CACHE_LINE, length - 1);
      }
      lineCount +=
          Math.min(
              (length + 2 * LONGS_PER_CACHE_LINE - 2) / LONGS_PER_CACHE_LINE * Math.min(length, 1),
              MAX_PREFETCHED_LINE_COUNT);
      lines[lineCount] = array + (1L << Integer.SIZE) + getFirstOperation(group);
      lineCount += Math.min(getEndOperation(group) - getFirstOperation(group), 1);
    }
    prefetcher.consumeSum(loadLines(arrays, lines, lineCount));
  }

  /** Each of {@code lines} has an index into {@code arrays}, and then one into that array. */
  private static long loadLines(long[][] arrays, long[] lines, int lineCount) {
    long sum = 0;
    for (int index = 0; index < lineCount; index++) {
      sum += arrays[(int) (lines[index] >>> Integer.SIZE)][(int) lines[index]];
    }
    return sum;
  }

  /** Fills {@link #keyIndexes} from {@code position} on, and returns the next position. */
  private int indexKeys(GroupedBlock block, int partition, int position) {
    int from = block.partitionOffsets[partition];
    int to = block.partitionOffsets[partition + 1];
    prefetcher.prefetchRange(block.keys, from, to);
    keys = LongArrays.grow(keys, getKeyCount() + to - from, getKeyCount());
    for (int group = from; group < to; group++) {
      long key = block.keys[group];
      int keyIndex = indexesByKey.getOrDefault(key, getKeyCount());
      if (keyIndex == getKeyCount()) {
        indexesByKey.put(key, keyIndex);
        keys[keyIndex] = key;
      }
      keyIndexes[position++] = keyIndex;
    }
    return position;
  }

  /** Stores the first group of key k in {@code groupOffsets[k + 1]}, which is then its cursor. */
  private void reserveGroups(int groupCount) {
    int offsetCount = getKeyCount() + 2;
    groupOffsets = IntArrays.grow(groupOffsets, offsetCount, 0);
    Arrays.fill(groupOffsets, 0, offsetCount, 0);
    for (int position = 0; position < groupCount; position++) {
      groupOffsets[keyIndexes[position] + 2]++;
    }
    for (int index = 1; index < offsetCount; index++) {
      groupOffsets[index] += groupOffsets[index - 1];
    }
  }

  private int scatterGroups(int blockIndex, int partition, int position) {
    GroupedBlock block = blocks[blockIndex];
    int from = block.partitionOffsets[partition];
    int to = block.partitionOffsets[partition + 1];
    block.prefetchGroups(from, to, prefetcher);
    for (int group = from; group < to; group++) {
      int offset = groupOffsets[keyIndexes[position++] + 1]++ * FIELD_COUNT;
      groupFields[offset + BLOCK_INDEX] = blockIndex;
      groupFields[offset + FIRST_OPERATION] = block.groupStarts[group];
      groupFields[offset + END_OPERATION] = block.groupEnds[group];
      groupFields[offset + LONGEST_READ] = block.longestReads[group];
    }
    return position;
  }
}
