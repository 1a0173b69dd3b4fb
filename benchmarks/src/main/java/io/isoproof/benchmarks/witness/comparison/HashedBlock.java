package io.isoproof.benchmarks.witness.comparison;

import io.isoproof.api.MicroOperation;
import io.isoproof.benchmarks.witness.EventKind;
import io.isoproof.benchmarks.witness.Fingerprints;
import io.isoproof.history.HistorySource;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.TransactionBlock;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/** The fingerprints of one block of a history. Not modified after construction. */
final class HashedBlock {
  /** A transaction. If it is {@code open}, it has no completion, and so no result or end. */
  record Row(int stream, boolean open, long call, long result, long endEpochMillis) {}

  private final HistorySource history;
  private final int blockIndex;
  private final TransactionBlock block = new TransactionBlock();
  private final LongSummaryStatistics endEpochMillis = new LongSummaryStatistics();
  private final long[] fingerprints;

  HashedBlock(HistorySource history, int blockIndex) {
    this.history = history;
    this.blockIndex = blockIndex;
    history.readBlockWithWallTimes(blockIndex, block);
    LongArrayList completed = new LongArrayList(2 * block.getRowCount());
    for (int rowIndex = 0; rowIndex < block.getRowCount(); rowIndex++) {
      Row row = hashRow(rowIndex, 0);
      if (!row.open()) {
        completed.add(row.call());
        completed.add(row.result());
        endEpochMillis.accept(row.endEpochMillis());
      }
    }
    fingerprints = completed.toLongArray();
  }

  /** Returns the call and the result of each transaction that has a completion. */
  long[] getFingerprints() {
    return fingerprints;
  }

  LongSummaryStatistics getEndEpochMillis() {
    return endEpochMillis;
  }

  boolean hasOpenRows() {
    return endEpochMillis.getCount() < block.getRowCount();
  }

  /** Returns the IDs of the ok transactions without micro-operations, which digests have. */
  List<String> readEmptyTransactionIds() {
    int[] offsets = block.getOperationOffsets();
    List<Integer> rows =
        IntStream.range(0, block.getRowCount())
            .filter(
                row ->
                    offsets[row] == offsets[row + 1]
                        && block.getOutcomes()[row] == TransactionBlock.OK)
            .boxed()
            .toList();
    return rows.isEmpty()
        ? List.of()
        : history.readRows(blockIndex, rows, new TransactionBlock()).stream()
            .map(RecordedTransaction::id)
            .toList();
  }

  /** Decodes the block again in full, because its columns lack the streams. */
  List<Row> readRows() {
    List<RecordedTransaction> transactions = history.readTransactions(blockIndex);
    return IntStream.range(0, block.getRowCount())
        .mapToObj(rowIndex -> hashRow(rowIndex, transactions.get(rowIndex).timing().stream()))
        .toList();
  }

  private Row hashRow(int rowIndex, int stream) {
    int[] offsets = block.getOperationOffsets();
    List<MicroOperation> operations = new ArrayList<>(offsets[rowIndex + 1] - offsets[rowIndex]);
    for (int index = offsets[rowIndex]; index < offsets[rowIndex + 1]; index++) {
      operations.add(convertOperation(index));
    }
    EventKind outcome =
        switch (Outcome.fromCode(block.getOutcomes()[rowIndex])) {
          case OK -> EventKind.OK;
          case FAIL -> EventKind.FAIL;
          case INDETERMINATE -> EventKind.INDETERMINATE;
        };
    long call = Fingerprints.hashCall(operations);
    return new Row(
        stream,
        outcome == EventKind.INDETERMINATE && block.getProcesses()[rowIndex] < 0,
        call,
        Fingerprints.hashResult(call, outcome, operations),
        (block.getWallStartMicros()[rowIndex] + block.getLatencyMicros()[rowIndex]) / 1_000);
  }

  private MicroOperation convertOperation(int index) {
    long key = block.getKeys()[block.getKeyIndexes()[index]];
    long argument = block.getArguments()[index];
    if (block.getKinds()[index] == TransactionBlock.APPEND) {
      return new MicroOperation.Append(key, argument);
    }
    MicroOperation.Read read = new MicroOperation.Read(key);
    if (block.getKinds()[index] == TransactionBlock.READ) {
      int offset = TransactionBlock.getReadOffset(argument);
      read.setResult(
          Arrays.copyOfRange(
              block.getElements(), offset, offset + TransactionBlock.getReadLength(argument)));
    }
    return read;
  }
}
