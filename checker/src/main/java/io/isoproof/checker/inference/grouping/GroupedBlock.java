package io.isoproof.checker.inference.grouping;

import io.isoproof.checker.inference.key.KeySpaceClocks;
import io.isoproof.checker.storage.Prefetcher;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/**
 * A block's appends and ok reads, grouped by partition and then by key, and in rank order within a
 * key. One thread fills it in one phase, and all threads read it in the next.
 */
public final class GroupedBlock {
  public long baseRank;
  public long endRank;
  public @Nullable BlockSummary summary;

  public final int[] operationCountsByClock = new int[KeySpaceClocks.CLOCK_COUNT];

  /** The clocks at the end of the block. The pipeline's thread sets them between the phases. */
  public KeySpaceClocks clocks = KeySpaceClocks.START;

  /** Partition p has the groups {@code [partitionOffsets[p], partitionOffsets[p+1])}. */
  public int[] partitionOffsets = IntArrays.EMPTY_ARRAY;

  /** The key of each group. */
  public long[] keys = LongArrays.EMPTY_ARRAY;

  /** Group g has the operations {@code [groupStarts[g], groupEnds[g])}. */
  public int[] groupStarts = IntArrays.EMPTY_ARRAY;

  public int[] groupEnds = IntArrays.EMPTY_ARRAY;

  /** Each group's greatest code of a narrow read, or 0. It is only a hint for prefetching. */
  int[] longestReads = IntArrays.EMPTY_ARRAY;

  /** The {@link GroupedOperation}s. */
  long[] operations = LongArrays.EMPTY_ARRAY;

  final LongArrayList wideArguments = new LongArrayList();

  /** As {@link TransactionBlock#getElements}, but never of length 0. */
  public long[] elements = LongArrays.EMPTY_ARRAY;

  /** Pairs of process and rank, for the transactions whose process has no earlier ok row here. */
  public final LongArrayList processHeads = new LongArrayList();

  /** Pairs of process and rank, for the last ok row of each process. */
  public final LongArrayList processTails = new LongArrayList();

  int encodeArgument(int kind, long argument) {
    if (GroupedOperation.isNarrow(kind, argument)) {
      return GroupedOperation.encodeNarrowArgument(argument);
    }
    wideArguments.add(argument);
    return ~(wideArguments.size() - 1);
  }

  /** Returns an operation's argument, as in {@link TransactionBlock#getArguments}. */
  public long getArgument(int operation) {
    return OperationHeader.isRead(getHeader(operation))
        ? getReadRange(operation)
        : getAppendedValue(operation);
  }

  public long getReadRange(int operation) {
    int code = GroupedOperation.getCode(operations[operation]);
    return code < 0 ? wideArguments.getLong(~code) : GroupedOperation.decodeNarrowRead(code);
  }

  public long getAppendedValue(int operation) {
    int code = GroupedOperation.getCode(operations[operation]);
    return code < 0 ? wideArguments.getLong(~code) : code;
  }

  /** Returns the code of an operation's argument; see {@link GroupedOperation}. */
  public int getCode(int operation) {
    return GroupedOperation.getCode(operations[operation]);
  }

  public int getHeader(int operation) {
    return GroupedOperation.getHeader(operations[operation]);
  }

  public long getRank(int operation) {
    return baseRank + OperationHeader.getRow(getHeader(operation));
  }

  /** Prefetches a range of groups. Another thread wrote them, so they are not in this cache. */
  void prefetchGroups(int fromGroup, int toGroup, Prefetcher prefetcher) {
    prefetcher.prefetchRange(groupStarts, fromGroup, toGroup);
    prefetcher.prefetchRange(groupEnds, fromGroup, toGroup);
    prefetcher.prefetchRange(longestReads, fromGroup, toGroup);
    prefetcher.prefetchRange(operations, groupStarts[fromGroup], groupStarts[toGroup]);
    if (!wideArguments.isEmpty()) {
      prefetchWideArguments(groupStarts[fromGroup], groupStarts[toGroup], prefetcher);
    }
  }

  public long estimateBytes() {
    return (long) Long.BYTES
            * ((long) keys.length
                + operations.length
                + wideArguments.elements().length
                + elements.length)
        + (long) Integer.BYTES
            * ((long) groupStarts.length + groupEnds.length + longestReads.length);
  }

  private void prefetchWideArguments(int from, int to, Prefetcher prefetcher) {
    long[] arguments = wideArguments.elements();
    long sum = 0;
    for (int operation = from; operation < to; operation++) {
      sum += arguments[Math.max(~GroupedOperation.getCode(operations[operation]), 0)];
    }
    prefetcher.consumeSum(sum);
  }
}
