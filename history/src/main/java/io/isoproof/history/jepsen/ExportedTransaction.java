package io.isoproof.history.jepsen;

import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.TransactionBlock;
import java.util.List;
import java.util.function.Supplier;

/**
 * What an export needs to order a transaction, and where to find the rest of it.
 *
 * @param weight roughly the number of values in its text
 */
record ExportedTransaction(
    long rank,
    long process,
    long earliestStart,
    long latestEnd,
    long wallStartMicros,
    long weight,
    Supplier<RecordedTransaction> decoder) {
  private static final int FIXED_FIELD_WEIGHT = 16;
  private static final int MICRO_OPERATION_WEIGHT = 3;

  /** Describes {@code row} of {@code block}, whose transactions are {@code rows}. */
  static ExportedTransaction fromRow(
      long rank, TransactionBlock block, List<RecordedTransaction> rows, int row) {
    return new ExportedTransaction(
        rank,
        block.getProcesses()[row],
        block.getEarliestStarts()[row],
        block.getLatestEnds()[row],
        block.getWallStartMicros()[row],
        computeWeight(block, row),
        () -> rows.get(row));
  }

  RecordedTransaction decodeTransaction() {
    return decoder.get();
  }

  /** Returns a copy that does not reference the other transactions of the block. */
  ExportedTransaction detachFromBlock() {
    RecordedTransaction recorded = decodeTransaction();
    return new ExportedTransaction(
        rank, process, earliestStart, latestEnd, wallStartMicros, weight, () -> recorded);
  }

  /** Returns a detached copy with the reads that this digest denotes, which it loads lazily. */
  ExportedTransaction expandDigest(DigestExpander digests) {
    long digestRank = rank; // Capturing the field would keep the block reachable.
    RecordedTransaction recorded = decodeTransaction();
    return new ExportedTransaction(
        rank,
        process,
        earliestStart,
        latestEnd,
        wallStartMicros,
        weight + digests.estimateValueCount(rank),
        () -> digests.expandTransaction(digestRank, recorded));
  }

  int compareStarts(ExportedTransaction other) {
    return earliestStart != other.earliestStart
        ? Long.compare(earliestStart, other.earliestStart)
        : Long.compare(rank, other.rank);
  }

  private static long computeWeight(TransactionBlock block, int row) {
    long weight = FIXED_FIELD_WEIGHT;
    int[] offsets = block.getOperationOffsets();
    for (int operation = offsets[row]; operation < offsets[row + 1]; operation++) {
      weight += MICRO_OPERATION_WEIGHT;
      if (block.getKinds()[operation] == TransactionBlock.READ) {
        weight += TransactionBlock.getReadLength(block.getArguments()[operation]);
      }
    }
    return weight;
  }
}
