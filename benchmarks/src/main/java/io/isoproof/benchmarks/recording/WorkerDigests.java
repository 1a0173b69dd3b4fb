package io.isoproof.benchmarks.recording;

import io.isoproof.history.HistorySource;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;

/**
 * For each worker, a count and an order-sensitive hash of its committed transactions with their
 * keys, values and read results. A lost, repeated, altered or reordered transaction changes it.
 * Confined to one thread.
 */
public final class WorkerDigests {
  /** The digests of all workers, combined. */
  public record Total(int workerCount, long transactionCount, long hash) {}

  private final Long2LongMap hashesByProcess = new Long2LongOpenHashMap();
  private long transactionCount;

  /** Computes the total of a recorded history. */
  public static Total digestHistory(HistorySource history) {
    WorkerDigests digests = new WorkerDigests();
    TransactionBlock block = new TransactionBlock();
    for (int blockIndex = 0; blockIndex < history.getBlockCount(); blockIndex++) {
      history.readBlock(blockIndex, block);
      for (int row = 0; row < block.getRowCount(); row++) {
        digests.addTransaction(block.getProcesses()[row], hashRow(block, row));
      }
    }
    return combine(List.of(digests));
  }

  /** Combines digests of disjoint sets of workers. */
  static Total combine(List<WorkerDigests> parts) {
    return new Total(
        parts.stream().mapToInt(part -> part.hashesByProcess.size()).sum(),
        parts.stream().mapToLong(part -> part.transactionCount).sum(),
        parts.stream().flatMapToLong(part -> part.hashesByProcess.values().longStream()).sum());
  }

  static long extendHash(long hash, long value) {
    return HashCommon.mix(hash + value + 1);
  }

  void addTransaction(long process, long transactionHash) {
    hashesByProcess.put(
        process, extendHash(hashesByProcess.getOrDefault(process, process), transactionHash));
    transactionCount++;
  }

  private static long hashRow(TransactionBlock block, int row) {
    long hash = block.getOutcomes()[row];
    for (int i = block.getOperationOffsets()[row]; i < block.getOperationOffsets()[row + 1]; i++) {
      hash = extendHash(hash, block.getKeys()[block.getKeyIndexes()[i]]);
      long argument = block.getArguments()[i];
      if (block.getKinds()[i] == TransactionBlock.APPEND) {
        hash = extendHash(hash, ~argument);
      } else if (block.getKinds()[i] == TransactionBlock.READ) {
        int offset = TransactionBlock.getReadOffset(argument);
        hash =
            extendHash(
                hash,
                hashList(block.getElements(), offset, TransactionBlock.getReadLength(argument)));
      }
    }
    return hash;
  }

  static long hashList(long[] elements, int offset, int length) {
    long hash = 0;
    for (int i = offset; i < offset + length; i++) {
      hash = extendHash(hash, elements[i]);
    }
    return hash;
  }
}
