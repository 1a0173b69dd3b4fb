package io.isoproof.history.jepsen;

import io.isoproof.history.Gap;
import io.isoproof.history.HistoryFormatException;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.run.HistoryWriter;
import io.isoproof.history.run.RunHistory;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Converts a Jepsen history to a run directory that gets the same verdict under every model. */
public final class JepsenImporter {
  /** Gives segments of about 50,000 typical transactions. Smaller ones compress worse. */
  private static final int BLOCKS_PER_TASK = 4;

  /** Spreads the fixed cost of a batch (journal/jepsen-export.md). */
  private static final int MAX_BATCH_SIZE = 256;

  /** Far below the limit of a batch. A larger transaction has a batch of its own. */
  private static final int MAX_BATCH_WORD_COUNT = 1 << 18;

  private JepsenImporter() {}

  /**
   * Writes {@code history} to {@code runDirectory}, which must not hold a history already, and
   * verifies that it can be read.
   */
  public static void importHistory(JepsenHistory history, Path runDirectory, int threadCount) {
    int batchSize =
        Math.clamp(MAX_BATCH_WORD_COUNT / (history.getMaxWordCount() + 1), 1, MAX_BATCH_SIZE);
    try (HistoryWriter writer = new HistoryWriter(runDirectory, threadCount)) {
      for (int index = 0; index < history.getBlockCount(); index += BLOCKS_PER_TASK) {
        int start = index;
        int end = Math.min(start + BLOCKS_PER_TASK, history.getBlockCount());
        writer.appendAll(
            Math.toIntExact(history.getBlockBase(end) - history.getBlockBase(start)),
            batchSize,
            () -> streamTransactions(history, start, end));
      }
      history.getGaps().forEach(writer::addGap);
      writer.setMissingIndexes(history.hasMissingIndexes());
      history.getControlRecords().forEach(record -> writer.appendControlRecord(record.json()));
      writer.setDisplayNames(NameTable.FIRST_CODE, history.getNameTable().listNames());
      writer.seal();
    }
    List<Gap> storedGaps = RunHistory.findGaps(runDirectory);
    if (storedGaps.size() > history.getGaps().size()) {
      throw new HistoryFormatException(
          "the imported history cannot be read back. " + storedGaps.getFirst().description());
    }
  }

  private static Stream<RecordedTransaction> streamTransactions(
      JepsenHistory history, int startBlock, int endBlock) {
    return IntStream.range(startBlock, endBlock)
        .mapToObj(history::readTransactions)
        .flatMap(List::stream)
        .map(
            transaction ->
                replaceEnd(transaction, history.addSkewBound(transaction.timing().endStamp())));
  }

  private static RecordedTransaction replaceEnd(RecordedTransaction transaction, long endStamp) {
    Timing timing = transaction.timing();
    return new RecordedTransaction(
        transaction.id(),
        transaction.process(),
        transaction.outcome(),
        transaction.sweepKind(),
        transaction.microOperations(),
        new Timing(
            0, timing.startStamp(), endStamp, timing.wallStartMicros(), timing.latencyMicros()),
        transaction.node(),
        transaction.error(),
        transaction.databaseTransactionId());
  }
}
