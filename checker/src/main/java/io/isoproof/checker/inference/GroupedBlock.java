package io.isoproof.checker.inference;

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

  /** As {@link TransactionBlock#getElements}, with room for one more element. */
  long[] elements = LongArrays.EMPTY_ARRAY;

  /** At index g + 1, the argument of the last non-empty read of group g, or 0. */
  long[] lastReads = LongArrays.EMPTY_ARRAY;

  /** Pairs of process and rank, for the transactions whose process has no earlier ok row here. */
  final LongArrayList processHeads = new LongArrayList();

  /** Pairs of process and rank, for the last ok row of each process. */
  final LongArrayList processTails = new LongArrayList();

  long getRank(int operation) {
    return baseRank + OperationHeader.getRow(headers[operation]);
  }

  /** Prefetches a range of groups. Another thread wrote them, so they are not in this cache. */
  void prefetchGroups(int fromGroup, int toGroup, Prefetcher prefetcher) {
    prefetcher.prefetchRange(keys, fromGroup, toGroup);
    prefetcher.prefetchRange(lastReads, fromGroup + 1, toGroup + 1);
    prefetcher.prefetchRange(groupOffsets, fromGroup, toGroup);
    prefetcher.prefetchRange(headers, groupOffsets[fromGroup], groupOffsets[toGroup]);
    prefetcher.prefetchRange(arguments, groupOffsets[fromGroup], groupOffsets[toGroup]);
    long sum = 0;
    for (int group = fromGroup; group < toGroup; group++) {
      int offset = TransactionBlock.getReadOffset(lastReads[group + 1]);
      int length = TransactionBlock.getReadLength(lastReads[group + 1]);
      int third = length / 3;
      sum +=
          elements[offset]
              + elements[offset + third]
              + elements[offset + length - third]
              + elements[offset + length];
    }
    prefetcher.consumeSum(sum);
  }

  long estimateBytes() {
    return (long) Long.BYTES
            * ((long) keys.length + lastReads.length + arguments.length + elements.length)
        + (long) Integer.BYTES * ((long) groupOffsets.length + headers.length);
  }
}
