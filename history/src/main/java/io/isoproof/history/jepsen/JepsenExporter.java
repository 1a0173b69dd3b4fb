package io.isoproof.history.jepsen;

import io.isoproof.history.Gap;
import io.isoproof.history.HistorySource;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Writes a history as Jepsen operations. Elle takes line order as real-time order, so a completion
 * precedes an invocation exactly if its latest end precedes that transaction's earliest start. The
 * operations pass through a priority queue that holds a few blocks. One thread owns an instance.
 */
public final class JepsenExporter {
  private final HistorySource history;
  private final OperationWriter writer;
  private final ExportPlan plan;
  private final TransactionSelector selector;
  private final ProcessAllocator processes;
  private final TransactionBlock block = new TransactionBlock();
  private final PriorityQueue<Event> invocations = new PriorityQueue<>();
  private final PriorityQueue<Event> completions = new PriorityQueue<>();
  private long transactionCount;

  private record Transaction(
      RecordedTransaction recorded, List<MicroOperation> microOperations, long latestEnd) {}

  /** An operation to write. The {@code process} of an invocation is the original one. */
  private record Event(long time, long rank, long process, Transaction transaction)
      implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return time != other.time ? Long.compare(time, other.time) : Long.compare(rank, other.rank);
    }
  }

  private JepsenExporter(HistorySource history, ExportFilter filter, OperationWriter writer) {
    this.history = history;
    this.writer = writer;
    plan = new ExportPlan(history);
    selector = new TransactionSelector(history, filter, plan.getOriginMicros());
    processes = new ProcessAllocator(plan.getMaxProcess());
  }

  /** Writes the selected part of {@code history}, and returns its number of transactions. */
  public static long exportHistory(
      HistorySource history, ExportFilter filter, JepsenFormat format, OutputStream output)
      throws IOException {
    return new JepsenExporter(history, filter, new OperationWriter(history, format, output))
        .writeHistory();
  }

  private long writeHistory() throws IOException {
    for (Gap gap : history.getGaps()) {
      writer.beginOperation("info", "gap");
      writer.writeKeyword("process", OperationParser.GAP_MARKER_PROCESS);
      writer.writeString("value", gap.description());
      writer.endOperation();
    }
    for (int blockIndex : plan.listBlocksWithEarlyStarts()) {
      enqueueInvocations(blockIndex, true);
    }
    for (int blockIndex = 0; blockIndex < history.getBlockCount(); blockIndex++) {
      writeInvocationsUpTo(plan.getWatermark(blockIndex) - 1);
      enqueueInvocations(blockIndex, false);
    }
    writeInvocationsUpTo(Timing.NO_END);
    while (!completions.isEmpty()) {
      writeCompletion(completions.remove());
    }
    writer.endHistory();
    return transactionCount;
  }

  /** Enqueues the selected rows that start before the block's watermark, or else the others. */
  private void enqueueInvocations(int blockIndex, boolean beforeWatermark) {
    history.readBlockWithWallTimes(blockIndex, block);
    long[] starts = block.getEarliestStarts();
    int[] rows =
        selector.selectRows(block).stream()
            .filter(row -> (starts[row] < plan.getWatermark(blockIndex)) == beforeWatermark)
            .toArray();
    List<RecordedTransaction> recorded =
        rows.length == 0 ? List.of() : history.readTransactions(blockIndex);
    for (int row : rows) {
      RecordedTransaction original = recorded.get(row);
      Transaction transaction =
          new Transaction(
              original, selector.selectMicroOperations(original), block.getLatestEnds()[row]);
      long rank = history.getBlockBase(blockIndex) + row;
      invocations.add(new Event(starts[row], rank, original.process(), transaction));
    }
  }

  private void writeInvocationsUpTo(long lastTime) throws IOException {
    while (!invocations.isEmpty() && invocations.element().time() <= lastTime) {
      Event invocation = invocations.remove();
      while (!completions.isEmpty() && completions.element().time() < invocation.time()) {
        writeCompletion(completions.remove());
      }
      Transaction transaction = invocation.transaction();
      long process = processes.acquireId(invocation.process());
      writeCommonFields("invoke", process, transaction.recorded(), 0);
      writer.writeValue(transaction.microOperations(), false);
      writer.endOperation();
      completions.add(new Event(transaction.latestEnd(), invocation.rank(), process, transaction));
      transactionCount++;
    }
  }

  private void writeCompletion(Event completion) throws IOException {
    RecordedTransaction recorded = completion.transaction().recorded();
    String type =
        switch (recorded.outcome()) {
          case OK -> "ok";
          case FAIL -> "fail";
          case INDETERMINATE -> "info";
        };
    writeCommonFields(
        type, completion.process(), recorded, Math.max(0, recorded.timing().latencyMicros()));
    writer.writeValue(completion.transaction().microOperations(), recorded.outcome() == Outcome.OK);
    writer.writeString("node", recorded.node());
    writer.writeString("error", recorded.error());
    writer.writeString("database-transaction-id", recorded.databaseTransactionId());
    writer.writeString("id", recorded.id());
    if (recorded.sweep()) {
      writer.writeKeyword("isoproof", "sweep");
    }
    writer.endOperation();
    processes.releaseId(recorded.process(), completion.process());
  }

  private void writeCommonFields(
      String type, long process, RecordedTransaction recorded, long offsetMicros) {
    writer.beginOperation(type, "txn");
    writer.writeInteger("process", process);
    long startMicros = recorded.timing().wallStartMicros();
    if (startMicros != Timing.UNKNOWN) {
      writer.writeInteger("time", (startMicros - plan.getOriginMicros() + offsetMicros) * 1000);
    }
  }
}
