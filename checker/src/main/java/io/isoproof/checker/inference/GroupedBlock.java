package io.isoproof.checker.inference;

import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import org.jspecify.annotations.Nullable;

/**
 * A block's appends and ok reads, grouped by partition and then by key, and in rank order within a
 * key. One thread fills it in one phase, and all threads read it in the next.
 */
final class GroupedBlock {
  long baseRank;
  long endRank;
  @Nullable BlockSummary summary;

  /** Partition p has the groups {@code [partitionOffsets[p], partitionOffsets[p+1])}. */
  int[] partitionOffsets = IntArrays.EMPTY_ARRAY;

  /** The key of each group. */
  long[] keys = LongArrays.EMPTY_ARRAY;

  /** Group g has the operations {@code [groupOffsets[g], groupOffsets[g+1])}. */
  int[] groupOffsets = IntArrays.EMPTY_ARRAY;

  /** The {@link OperationHeader} of each operation. */
  int[] headers = IntArrays.EMPTY_ARRAY;

  /** As {@link TransactionBlock#getArguments}. */
  long[] arguments = LongArrays.EMPTY_ARRAY;

  /** As {@link TransactionBlock#getElements}. */
  long[] elements = LongArrays.EMPTY_ARRAY;

  /** Pairs of process and rank, for the transactions whose process has no earlier ok row here. */
  final LongArrayList processHeads = new LongArrayList();

  /** Pairs of process and rank, for the last ok row of each process. */
  final LongArrayList processTails = new LongArrayList();

  long getRank(int operation) {
    return baseRank + OperationHeader.getRow(headers[operation]);
  }

  long estimateBytes() {
    return (long) Long.BYTES * ((long) keys.length + arguments.length + elements.length)
        + (long) Integer.BYTES * ((long) groupOffsets.length + headers.length);
  }
}
