package io.isoproof.checker.inference.grouping;

import io.isoproof.checker.inference.key.KeySpaceClocks;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;

/**
 * Turns a decoded block into a {@link GroupedBlock} with two counting sorts. The loops over
 * operations have no unpredictable branches. One thread owns an instance.
 */
public final class BlockGrouper {
  private final int partitionCount;
  private int[] groupsByKey = IntArrays.EMPTY_ARRAY;
  private int[] headers = IntArrays.EMPTY_ARRAY;

  // These two are indexed by the block's key index.
  private int[] cursors = IntArrays.EMPTY_ARRAY;
  private int[] longestReads = IntArrays.EMPTY_ARRAY;

  public BlockGrouper(int partitionCount) {
    this.partitionCount = partitionCount;
  }

  /** Returns the partition of a key or process. The hash differs from those of the hash tables. */
  public static int findPartition(long identifier, int partitionCount) {
    return (int) Math.unsignedMultiplyHigh(HashCommon.murmurHash3(~identifier), partitionCount);
  }

  /** Fills {@code target}, which takes over the element pool of {@code block}. */
  public void groupBlock(TransactionBlock block, long baseRank, GroupedBlock target) {
    target.baseRank = baseRank;
    target.endRank = baseRank + block.getRowCount();
    target.elements = LongArrays.grow(block.takeElements(target.elements), 1);
    sortKeys(block, target);
    markRowStarts(block);
    countOperations(block);
    countOperationsByClock(block, target.operationCountsByClock);
    reserveGroups(block.getKeyCount(), target);
    clearOperations(block, target);
    scatterOperations(block, target);
    finishGroups(block.getKeyCount(), target);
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
    byte[] sweepKinds = block.getSweepKinds();
    for (int row = 0; row < block.getRowCount(); row++) {
      headers[operationOffsets[row]] =
          row << OperationHeader.ROW_SHIFT
              | (sweepKinds[row] != 0 ? OperationHeader.SWEEP : 0)
              | outcomes[row];
    }
  }

  private void countOperations(TransactionBlock block) {
    cursors = clearCounters(cursors, block.getKeyCount());
    int[] keyIndexes = block.getKeyIndexes();
    for (int operation = 0; operation < block.getOperationCount(); operation++) {
      cursors[keyIndexes[operation]]++;
    }
  }

  private void countOperationsByClock(TransactionBlock block, int[] counts) {
    Arrays.fill(counts, 0);
    long[] keys = block.getKeys();
    for (int index = 0; index < block.getKeyCount(); index++) {
      counts[KeySpaceClocks.findClock(keys[index])] += cursors[index];
    }
  }

  /** Replaces each key's operation count in {@link #cursors} by the start of its group. */
  private void reserveGroups(int keyCount, GroupedBlock target) {
    int[] starts = clearCounters(target.groupStarts, keyCount + 1);
    for (int index = 0; index < keyCount; index++) {
      starts[groupsByKey[index] + 1] = cursors[index];
    }
    accumulateCounters(starts, keyCount + 1);
    for (int index = 0; index < keyCount; index++) {
      cursors[index] = starts[groupsByKey[index]];
    }
    target.groupStarts = starts;
  }

  /** Sequential stores bring the array into the cache faster than scattered ones would. */
  private void clearOperations(TransactionBlock block, GroupedBlock target) {
    int count = block.getOperationCount();
    if (target.operations.length < count) {
      target.operations = new long[count + count / 8];
    } else {
      Arrays.fill(target.operations, 0, count, 0);
    }
    target.wideArguments.clear();
    longestReads = clearCounters(longestReads, block.getKeyCount());
  }

  /** An operation that is ignored does not advance its key's cursor. */
  private void scatterOperations(TransactionBlock block, GroupedBlock target) {
    byte[] kinds = block.getKinds();
    byte[] queryKinds = block.getQueryKinds();
    int[] keyIndexes = block.getKeyIndexes();
    long[] arguments = block.getArguments();
    long[] operations = target.operations;
    int rowHeader = 0;
    for (int operation = 0, count = block.getOperationCount(); operation < count; operation++) {
      rowHeader = Math.max(rowHeader, headers[operation]);
      int kind = kinds[operation];
      int readMask = -(kind & TransactionBlock.READ);
      int code = target.encodeArgument(kind, arguments[operation]);
      int keyIndex = keyIndexes[operation];
      operations[cursors[keyIndex]] =
          GroupedOperation.pack(
              rowHeader
                  | (readMask & OperationHeader.READ)
                  | OperationHeader.encodeQueryKind(queryKinds[operation]),
              code);
      // The product is 0 for an append, 1 for a read of an ok transaction, and larger otherwise.
      cursors[keyIndex] += (kind * (OperationHeader.getOutcome(rowHeader) + 1) - 2) >>> 31;
      longestReads[keyIndex] = Math.max(longestReads[keyIndex], code & readMask);
    }
  }

  private void finishGroups(int keyCount, GroupedBlock target) {
    target.groupEnds = clearCounters(target.groupEnds, keyCount);
    target.longestReads = clearCounters(target.longestReads, keyCount);
    for (int index = 0; index < keyCount; index++) {
      target.groupEnds[groupsByKey[index]] = cursors[index];
      target.longestReads[groupsByKey[index]] = longestReads[index];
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
