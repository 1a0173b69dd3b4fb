package io.isoproof.history.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertIterableEquals;

import io.isoproof.history.HistorySource;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** A transaction with the interval that a source's block gives it. */
public record TimedRow(RecordedTransaction transaction, long earliestStart, long latestEnd) {
  /** Asserts that each process has equal rows in equal order. Ranks may differ. */
  public static void assertSameHistory(List<TimedRow> expected, List<TimedRow> actual) {
    Comparator<TimedRow> byProcess = Comparator.comparingLong(row -> row.transaction().process());
    assertIterableEquals(
        expected.stream().sorted(byProcess).toList(), actual.stream().sorted(byProcess).toList());
  }

  /** Reads all rows in rank order, and checks that columns and transaction objects agree. */
  public static List<TimedRow> readRows(HistorySource source) {
    List<TimedRow> rows = new ArrayList<>();
    TransactionBlock block = new TransactionBlock();
    Request request = new Request();
    for (int blockIndex = 0; blockIndex < source.getBlockCount(); blockIndex++) {
      assertEquals(rows.size(), source.getBlockBase(blockIndex));
      source.readBlockWithWallTimes(blockIndex, block);
      List<RecordedTransaction> transactions = source.readTransactions(blockIndex);
      assertEquals(transactions.size(), block.getRowCount());
      for (int row = 0; row < block.getRowCount(); row++) {
        RecordedTransaction transaction = transactions.get(row);
        request.copyRow(block, row);
        assertEquals(transaction.microOperations(), request.toMicroOperations());
        assertEquals(transaction.sweepKind(), block.getSweepKind(row));
        assertEquals(transaction.process(), block.getProcesses()[row]);
        assertEquals(transaction.outcome().getCode(), block.getOutcomes()[row]);
        assertEquals(transaction.timing().wallStartMicros(), block.getWallStartMicros()[row]);
        assertEquals(transaction.timing().latencyMicros(), block.getLatencyMicros()[row]);
        rows.add(
            new TimedRow(transaction, block.getEarliestStarts()[row], block.getLatestEnds()[row]));
      }
    }
    assertEquals(rows.size(), source.getTransactionCount());
    return rows;
  }
}
