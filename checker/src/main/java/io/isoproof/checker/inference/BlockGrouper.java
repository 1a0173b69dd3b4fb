package io.isoproof.checker.inference;

import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Turns a decoded block into a {@link GroupedBlock} with two counting sorts. The loops over
 * operations have no data-dependent branches. One thread owns an instance.
 */
final class BlockGrouper {
  private final int partitionCount;
  private int[] groupsByKey = IntArrays.EMPTY_ARRAY;
  private int[] headers = IntArrays.EMPTY_ARRAY;
  private int[] groups = IntArrays.EMPTY_ARRAY;
  private int[] sortedOperations = IntArrays.EMPTY_ARRAY;

  BlockGrouper(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  /** Returns the partition of a key or process. The hash differs from those of the hash tables. */
  static int findPartition(long identifier, int partitionCount) {
    return (int) Math.unsignedMultiplyHigh(HashCommon.murmurHash3(~identifier), partitionCount);
  }

  void groupBlock(TransactionBlock block, long baseRank, GroupedBlock target) {
    target.baseRank = baseRank;
    target.endRank = baseRank + block.getRowCount();
    target.elements = LongArrays.grow(target.elements, block.getElementCount() + 1, 0);
    System.arraycopy(block.getElements(), 0, target.elements, 0, block.getElementCount());
    sortKeys(block, target);
    markRowStarts(block);
    countOperations(block, target);
    findLastReads(block, target);
    sortOperations(block.getOperationCount(), target.groupOffsets);
    gatherOperations(block, target);
  }

  private void sortKeys(TransactionBlock block, GroupedBlock target) {
    int keyCount = block.getKeyCount();
    long[] keys = block.getKeys();
    int[] offsets = clearCounters(target.partitionOffsets, partitionCount + 2);
    groupsByKey = IntArrays.grow(groupsByKey, keyCount, 0);
    for (int index = 0; index < keyCount; index++) {
      groupsByKey[index] = findPartition(keys[index], partitionCount);
      offsets[groupsByKey[index] + 2]++;
    }
    accumulateCounters(offsets, partitionCount + 2);
    target.keys = LongArrays.grow(target.keys, keyCount, 0);
    for (int index = 0; index < keyCount; index++) {
      groupsByKey[index] = offsets[groupsByKey[index] + 1]++;
      target.keys[groupsByKey[index]] = keys[index];
    }
    target.partitionOffsets = offsets;
  }

  /** Stores each row's header at its first operation. Headers increase with the row. */
  private void markRowStarts(TransactionBlock block) {
    headers = clearCounters(headers, block.getOperationCount() + 1);
    int[] operationOffsets = block.getOperationOffsets();
    byte[] outcomes = block.getOutcomes();
    boolean[] sweepFlags = block.getSweepFlags();
    for (int row = 0; row < block.getRowCount(); row++) {
      headers[operationOffsets[row]] =
          row << OperationHeader.ROW_SHIFT
              | (sweepFlags[row] ? OperationHeader.SWEEP : 0)
              | outcomes[row];
    }
  }

  /** Assigns each operation to its key's group, or to an extra last group if it is ignored. */
  private void countOperations(TransactionBlock block, GroupedBlock target) {
    int ignoredGroup = block.getKeyCount();
    int[] offsets = clearCounters(target.groupOffsets, ignoredGroup + 3);
    groups = IntArrays.grow(groups, block.getOperationCount(), 0);
    byte[] kinds = block.getKinds();
    int[] keyIndexes = block.getKeyIndexes();
    int rowHeader = 0;
    for (int operation = 0; operation < block.getOperationCount(); operation++) {
      rowHeader = Math.max(rowHeader, headers[operation]);
      int kind = kinds[operation];
      // The product is 0 for an append, 1 for a read of an ok transaction, and larger otherwise.
      int ignoredMask = (1 - kind * (OperationHeader.getOutcome(rowHeader) + 1)) >> 31;
      int group = Math.max(groupsByKey[keyIndexes[operation]], ignoredGroup & ignoredMask);
      headers[operation] = rowHeader | (kind & TransactionBlock.READ) * OperationHeader.READ;
      groups[operation] = group;
      offsets[group + 2]++;
    }
    accumulateCounters(offsets, ignoredGroup + 3);
    target.groupOffsets = offsets;
  }

  private void findLastReads(TransactionBlock block, GroupedBlock target) {
    long[] lastReads = LongArrays.grow(target.lastReads, block.getKeyCount() + 2, 0);
    Arrays.fill(lastReads, 0, block.getKeyCount() + 1, 0);
    long[] arguments = block.getArguments();
    byte[] kinds = block.getKinds();
    for (int operation = 0; operation < block.getOperationCount(); operation++) {
      long range = arguments[operation];
      int length =
          TransactionBlock.getReadLength(range) & -(kinds[operation] & TransactionBlock.READ);
      lastReads[(groups[operation] + 1) & (-length >> 31)] = range;
    }
    target.lastReads = lastReads;
  }

  private void sortOperations(int operationCount, int[] groupOffsets) {
    sortedOperations = clearCounters(sortedOperations, operationCount);
    for (int operation = 0; operation < operationCount; operation++) {
      sortedOperations[groupOffsets[groups[operation] + 1]++] = operation;
    }
  }

  /** Writes in sequence, because the arrays of {@code target} are not in this processor's cache. */
  private void gatherOperations(TransactionBlock block, GroupedBlock target) {
    int count = target.groupOffsets[block.getKeyCount()];
    target.headers = IntArrays.grow(target.headers, count, 0);
    target.arguments = LongArrays.grow(target.arguments, count, 0);
    long[] arguments = block.getArguments();
    for (int index = 0; index < count; index++) {
      int operation = sortedOperations[index];
      target.headers[index] = headers[operation];
      target.arguments[index] = arguments[operation];
    }
  }

  private static int[] clearCounters(int[] counters, int count) {
    int[] cleared = IntArrays.grow(counters, count, 0);
    Arrays.fill(cleared, 0, count, 0);
    return cleared;
  }

  private static void accumulateCounters(int[] counters, int count) {
    for (int index = 1; index < count; index++) {
      counters[index] += counters[index - 1];
    }
  }
}
