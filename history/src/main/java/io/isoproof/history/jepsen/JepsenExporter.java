package io.isoproof.history.jepsen;

import io.isoproof.history.HistorySource;
import io.isoproof.history.PossibleLoss;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.jepsen.OperationFormatter.Marker;
import io.isoproof.history.select.ParallelBlockReader;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes a history as Jepsen operations. Blocks are decoded and sorted in parallel, merged a few at
 * a time, and formatted in parallel. One thread owns an instance.
 */
public final class JepsenExporter {
  /**
   * This many threads for formatting, and half as many for decoding, saturate the merging thread.
   */
  private static final int MAX_THREAD_COUNT = 12;

  private static final long HEAP_BYTES_PER_THREAD = 256 << 20;

  private final HistorySource history;
  private final int threadCount = chooseThreadCount(MAX_THREAD_COUNT);
  private final ParallelBlockReader reader;
  private final ExportPlan plan;
  private final DigestExpander digests;
  private final TransactionSelector selector;
  private final BlockSurvey survey;
  private long transactionCount;

  private record SortedRun(int blockIndex, List<ExportedTransaction> transactions) {}

  private JepsenExporter(
      HistorySource history, DigestExpander digests, ExportFilter filter, BlockSurvey survey) {
    this.history = history;
    this.digests = digests;
    this.survey = survey;
    // A filter discards most rows of most blocks, so decoding then limits the export.
    reader =
        filter.equals(ExportFilter.ALL)
            ? new ParallelBlockReader(history::readBlockWithWallTimes, Math.ceilDiv(threadCount, 2))
            : survey.createReader(history::readBlockWithWallTimes);
    selector = new TransactionSelector(history, digests, filter, survey);
    plan = new ExportPlan(survey.createReader(history::readTimes), selector.getBlocks());
  }

  /** Writes the selected part of {@code history}, and returns its number of transactions. */
  public static long exportHistory(
      HistorySource history, ExportFilter filter, JepsenFormat format, OutputStream output)
      throws IOException {
    return exportHistory(history, filter, List.of(), format, output);
  }

  /** As the other overload, with {@code controlRecords} that a {@link JepsenHistory} returns. */
  public static long exportHistory(
      HistorySource history,
      ExportFilter filter,
      List<String> controlRecords,
      JepsenFormat format,
      OutputStream output)
      throws IOException {
    return exportHistory(history, filter, controlRecords, ExportedRun.NONE, format, output);
  }

  /** As the other overloads, with the faults and the time origin of {@code run}. */
  public static long exportHistory(
      HistorySource history,
      ExportFilter filter,
      List<String> controlRecords,
      ExportedRun run,
      JepsenFormat format,
      OutputStream output)
      throws IOException {
    BlockSurvey survey =
        new BlockSurvey(history, run.workloadStartMicros(), chooseThreadCount(Integer.MAX_VALUE));
    try (DigestExpander digests = new DigestExpander(history, filter, survey)) {
      JepsenExporter exporter = new JepsenExporter(history, digests, filter, survey);
      NemesisOperations nemesis =
          new NemesisOperations(history, format, run.faults(), filter, survey.getOriginMicros());
      return exporter.writeHistory(controlRecords, nemesis, format, output);
    }
  }

  private long writeHistory(
      List<String> controlRecords,
      NemesisOperations nemesis,
      JepsenFormat format,
      OutputStream output)
      throws IOException {
    OperationFormatter formatter =
        new OperationFormatter(history, format, selector, survey.getOriginMicros());
    try (ExportWriter writer = new ExportWriter(formatter, nemesis, output, threadCount)) {
      writer.beginHistory(listMarkers(controlRecords));
      mergeBlocks(
          new OperationMerger(
              new ProcessAllocator(survey.getMaxProcess()), writer::writeOperation));
      writer.endHistory();
    } catch (ExportWriter.OutputException exception) {
      throw exception.getCause();
    }
    output.flush();
    return transactionCount;
  }

  private List<Marker> listMarkers(List<String> controlRecords) {
    List<Marker> markers = new ArrayList<>();
    history.getGaps().forEach(gap -> markers.add(new Marker("gap", gap.description())));
    controlRecords.forEach(json -> markers.add(new Marker(OperationParser.RECORD_FUNCTION, json)));
    if (PossibleLoss.findReason(history).isPresent()) {
      markers.add(
          new Marker(OperationParser.SPARSE_FUNCTION, "The original may lack some operations."));
    }
    return markers;
  }

  private void mergeBlocks(OperationMerger merger) {
    reader
        .mapBlocks(
            plan.streamBlocksWithEarlyStarts(), (index, block) -> sortRows(index, block, true))
        .forEachOrdered(run -> addRun(merger, run));
    reader
        .mapBlocks(plan.streamBlocks(), (index, block) -> sortRows(index, block, false))
        .forEachOrdered(
            run -> {
              merger.emitOperationsUpTo(plan.getWatermark(run.blockIndex()) - 1);
              addRun(merger, run);
            });
    merger.emitRemainingOperations();
  }

  private void addRun(OperationMerger merger, SortedRun run) {
    merger.addRun(run.transactions());
    transactionCount += run.transactions().size();
  }

  /** Sorts the selected rows that start before the block's watermark, or else the others. */
  private SortedRun sortRows(int blockIndex, TransactionBlock block, boolean beforeWatermark) {
    long base = history.getBlockBase(blockIndex);
    long[] starts = block.getEarliestStarts();
    int[] rows =
        selector.selectRows(base, block).stream()
            .filter(row -> (starts[row] < plan.getWatermark(blockIndex)) == beforeWatermark)
            .toArray();
    List<RecordedTransaction> recorded =
        rows.length == 0 ? List.of() : history.readTransactions(blockIndex);
    List<ExportedTransaction> transactions = new ArrayList<>(rows.length);
    for (int row : rows) {
      ExportedTransaction transaction =
          ExportedTransaction.fromRow(base + row, block, recorded, row);
      boolean outlivesBlock = beforeWatermark || transaction.latestEnd() == Timing.NO_END;
      if (digests.isDigest(base + row)) {
        transactions.add(transaction.expandDigest(digests));
      } else {
        transactions.add(outlivesBlock ? transaction.detachFromBlock() : transaction);
      }
    }
    transactions.sort(ExportedTransaction::compareStarts);
    return new SortedRun(blockIndex, transactions);
  }

  private static int chooseThreadCount(int maxCount) {
    Runtime runtime = Runtime.getRuntime();
    return Math.clamp(
        runtime.maxMemory() / HEAP_BYTES_PER_THREAD,
        1,
        Math.min(runtime.availableProcessors(), maxCount));
  }
}
