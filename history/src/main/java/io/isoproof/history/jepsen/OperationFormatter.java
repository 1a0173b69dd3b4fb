package io.isoproof.history.jepsen;

import io.isoproof.history.HistorySource;
import io.isoproof.history.MicroOperation;
import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.history.RecordedTransaction;
import io.isoproof.history.Timing;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Chooses the fields of exported operations, and returns UTF-8 text. Safe for concurrent use. */
final class OperationFormatter {
  private final HistorySource history;
  private final JepsenFormat format;
  private final TransactionSelector selector;
  private final long originMicros;
  private final Map<String, String> namesByJsonLiteral = new ConcurrentHashMap<>();

  @SuppressWarnings("ThreadLocalUsage") // The formatting threads end with the export.
  private final ThreadLocal<OperationWriter> writers = ThreadLocal.withInitial(this::createWriter);

  /** An operation that carries a property of the whole history. */
  record Marker(String function, String value) {}

  OperationFormatter(
      HistorySource history, JepsenFormat format, TransactionSelector selector, long originMicros) {
    this.history = history;
    this.format = format;
    this.selector = selector;
    this.originMicros = originMicros;
  }

  /** Returns the start of the history, with one operation for each of {@code markers}. */
  byte[] formatHeader(List<Marker> markers) {
    OperationWriter writer = createWriter();
    writer.beginHistory();
    for (int index = 0; index < markers.size(); index++) {
      writer.beginOperation(index, "info", markers.get(index).function());
      writer.writeKeyword("process", OperationParser.MARKER_PROCESS);
      writer.writeString("value", markers.get(index).value());
      writer.endOperation();
    }
    return writer.takeText();
  }

  byte[] formatOperations(List<ExportedOperation> operations, long firstIndex) {
    OperationWriter writer = writers.get();
    long index = firstIndex;
    for (ExportedOperation operation : operations) {
      writeOperation(writer, index++, operation);
    }
    return writer.takeText();
  }

  byte[] formatFooter() {
    OperationWriter writer = createWriter();
    writer.endHistory();
    return writer.takeText();
  }

  private OperationWriter createWriter() {
    return new OperationWriter(history, format, namesByJsonLiteral);
  }

  private void writeOperation(OperationWriter writer, long index, ExportedOperation operation) {
    RecordedTransaction recorded = operation.transaction().decodeTransaction();
    boolean isCompletion = operation.isCompletion();
    writer.beginOperation(
        index, isCompletion ? formatOutcome(recorded.outcome()) : "invoke", "txn");
    writer.writeInteger("process", operation.process());
    Timing timing = recorded.timing();
    if (timing.wallStartMicros() != Timing.UNKNOWN) {
      long offsetMicros = isCompletion ? Math.max(0, timing.latencyMicros()) : 0;
      writer.writeInteger("time", (timing.wallStartMicros() - originMicros + offsetMicros) * 1000);
    }
    List<MicroOperation> microOperations = selector.selectMicroOperations(recorded);
    boolean withResults = isCompletion && recorded.outcome() == Outcome.OK;
    writer.writeValue(microOperations, withResults);
    if (withResults) {
      writer.writeQueryIndexes(
          OperationParser.KEY_RANGE_FIELD, microOperations, QueryKind.KEY_RANGE);
      writer.writeQueryIndexes(
          OperationParser.SECONDARY_INDEX_FIELD, microOperations, QueryKind.SECONDARY_INDEX);
    }
    if (isCompletion) {
      writeDetails(writer, recorded);
    }
    writer.endOperation();
  }

  private static void writeDetails(OperationWriter writer, RecordedTransaction recorded) {
    writer.writeString("node", recorded.node());
    writer.writeString("error", recorded.error());
    writer.writeString("database-transaction-id", recorded.databaseTransactionId());
    writer.writeString("id", recorded.id());
    switch (recorded.sweepKind()) {
      case NONE -> {}
      case CONCLUSIVE -> writer.writeKeyword("isoproof", "sweep");
      case ROUTED -> writer.writeKeyword("isoproof", "routed");
      case PINNED -> writer.writeKeyword("isoproof", "pinned");
    }
  }

  private static String formatOutcome(Outcome outcome) {
    return switch (outcome) {
      case OK -> "ok";
      case FAIL -> "fail";
      case INDETERMINATE -> "info";
    };
  }
}
