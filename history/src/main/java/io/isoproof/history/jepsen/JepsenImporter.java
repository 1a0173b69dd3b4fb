package io.isoproof.history.jepsen;

import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.run.HistoryWriter;
import java.nio.file.Path;

/** Converts a Jepsen history to a run directory that gets the same verdict under every model. */
public final class JepsenImporter {
  private JepsenImporter() {}

  /** Writes {@code history} to {@code runDirectory}, which must not hold a history already. */
  public static void importHistory(JepsenHistory history, Path runDirectory, int threadCount) {
    try (HistoryWriter writer = new HistoryWriter(runDirectory, threadCount)) {
      for (int blockIndex = 0; blockIndex < history.getBlockCount(); blockIndex++) {
        for (RecordedTransaction transaction : history.readTransactions(blockIndex)) {
          writer.append(
              replaceEnd(transaction, history.addSkewBound(transaction.timing().endStamp())));
        }
      }
      history.getGaps().forEach(writer::addGap);
      writer.setDisplayNames(NameTable.FIRST_CODE, history.getNameTable().listNames());
      writer.seal();
    }
  }

  private static RecordedTransaction replaceEnd(RecordedTransaction transaction, long endStamp) {
    Timing timing = transaction.timing();
    return new RecordedTransaction(
        transaction.id(),
        transaction.process(),
        transaction.outcome(),
        transaction.sweep(),
        transaction.microOperations(),
        new Timing(
            0, timing.startStamp(), endStamp, timing.wallStartMicros(), timing.latencyMicros()),
        transaction.node(),
        transaction.error(),
        transaction.databaseTransactionId());
  }
}
