package io.isoproof.history.batch;

import static io.isoproof.history.codec.ByteReader.checkBound;
import static io.isoproof.history.codec.PackedColumns.readBoundedColumn;
import static io.isoproof.history.codec.PackedColumns.readColumn;
import static io.isoproof.history.codec.PackedColumns.writeColumn;

import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.codec.ByteReader;
import io.isoproof.history.codec.ByteWriter;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The completions of one batch, as reusable columns with one row for each. One thread owns an
 * instance, and only this class modifies the columns.
 */
public final class CompletionColumns {
  public final LongArrayList invocations = new LongArrayList();
  public final LongArrayList outcomes = new LongArrayList();
  public final LongArrayList processes = new LongArrayList();
  public final LongArrayList endStamps = new LongArrayList();
  public final LongArrayList durations = new LongArrayList();

  /** The wall start minus the start stamp. */
  public final LongArrayList wallStartDifferences = new LongArrayList();

  /** The latency minus the duration. */
  public final LongArrayList latencyDifferences = new LongArrayList();

  /** The three columns that follow hold positions in this list from 1, and 0 for null. */
  public final List<String> strings = new ArrayList<>();

  public final LongArrayList nodes = new LongArrayList();
  public final LongArrayList errors = new LongArrayList();
  public final LongArrayList databaseTransactionIds = new LongArrayList();
  public final RequestColumns requests = new RequestColumns();

  /** By read, one of the {@link ResultCodes}. */
  public final LongArrayList resultCodes = new LongArrayList();

  /** The lists of all reads, in order. */
  public final LongArrayList elements = new LongArrayList();

  private final LongArrayList[] rowColumns = {
    invocations,
    outcomes,
    processes,
    endStamps,
    durations,
    wallStartDifferences,
    latencyDifferences,
    nodes,
    errors,
    databaseTransactionIds
  };
  private final Object2IntOpenHashMap<String> stringPositions = new Object2IntOpenHashMap<>();
  private long characterCount;

  CompletionColumns() {}

  public int getRowCount() {
    return invocations.size();
  }

  /** Returns the total length of {@link #strings}. */
  long getCharacterCount() {
    return characterCount;
  }

  void clear() {
    for (LongArrayList column : rowColumns) {
      column.clear();
    }
    strings.clear();
    stringPositions.clear();
    characterCount = 0;
    requests.clear();
    resultCodes.clear();
    elements.clear();
  }

  void addCompletion(Completion completion, Request request) {
    Timing timing = completion.timing();
    long duration = timing.endStamp() - timing.startStamp();
    invocations.add(completion.invocation());
    outcomes.add(completion.outcome().getCode());
    processes.add(completion.process());
    endStamps.add(timing.endStamp());
    durations.add(duration);
    wallStartDifferences.add(timing.wallStartMicros() - timing.startStamp());
    latencyDifferences.add(timing.latencyMicros() - duration);
    nodes.add(internString(completion.node()));
    errors.add(internString(completion.error()));
    databaseTransactionIds.add(internString(completion.databaseTransactionId()));
    requests.addRequest(request);
    request.addResultsTo(resultCodes, elements);
  }

  /** Passes each row to {@code visitor}, in the buffer {@code request}. */
  void visitRows(int stream, Request request, BatchVisitor visitor) {
    int read = 0;
    int elementOffset = 0;
    for (int row = 0; row < getRowCount(); row++) {
      requests.copyRequest(row, request);
      for (int index = 0; index < request.getOperationCount(); index++) {
        long code = request.isAppend(index) ? 0 : resultCodes.getLong(read++);
        int length = ResultCodes.getLength(code);
        if (length >= 0) {
          request.setResult(index, elements.elements(), elementOffset, length);
          request.setQueryKind(index, QueryKind.fromCode(ResultCodes.getQueryKindCode(code)));
          elementOffset += length;
        }
      }
      visitor.visitCompletion(getCompletion(stream, row), request);
    }
  }

  void writeTo(ByteWriter writer) {
    writer.writeUnsigned(getRowCount());
    writer.writeUnsigned(strings.size());
    strings.forEach(writer::writeString);
    for (LongArrayList column : rowColumns) {
      writeColumn(writer, column);
    }
    requests.writeTo(writer);
    writeColumn(writer, resultCodes);
    writeColumn(writer, elements);
  }

  void readFrom(ByteReader reader) {
    int rowCount = reader.readBoundedInt("completion count", BatchFormat.MAX_EVENT_COUNT);
    strings.clear();
    characterCount = 0;
    for (int remaining = reader.readCount("string count"); remaining > 0; remaining--) {
      addString(reader.readString());
    }
    readBoundedColumn(reader, rowCount, invocations, "invocation number", Batch.MAX_SEQUENCE);
    readBoundedColumn(reader, rowCount, outcomes, "outcome", TransactionBlock.INDETERMINATE);
    readColumn(reader, rowCount, processes);
    readColumn(reader, rowCount, endStamps);
    readColumn(reader, rowCount, durations);
    readColumn(reader, rowCount, wallStartDifferences);
    readColumn(reader, rowCount, latencyDifferences);
    readBoundedColumn(reader, rowCount, nodes, "node index", strings.size());
    readBoundedColumn(reader, rowCount, errors, "error index", strings.size());
    readBoundedColumn(
        reader, rowCount, databaseTransactionIds, "transaction ID index", strings.size());
    requests.readFrom(reader, rowCount);
    readResults(reader, requests.kinds.size() - requests.values.size());
  }

  private void readResults(ByteReader reader, int readCount) {
    readBoundedColumn(reader, readCount, resultCodes, "result code", ResultCodes.MAX_CODE);
    long elementCount = 0;
    for (int read = 0; read < readCount; read++) {
      elementCount += ResultCodes.countElements(resultCodes.getLong(read));
    }
    checkBound("element count", elementCount, BatchFormat.MAX_VALUE_COUNT);
    readColumn(reader, (int) elementCount, elements);
  }

  private Completion getCompletion(int stream, int row) {
    long duration = durations.getLong(row);
    long startStamp = endStamps.getLong(row) - duration;
    return new Completion(
        invocations.getLong(row),
        Outcome.fromCode((int) outcomes.getLong(row)),
        processes.getLong(row),
        new Timing(
            stream,
            startStamp,
            endStamps.getLong(row),
            startStamp + wallStartDifferences.getLong(row),
            duration + latencyDifferences.getLong(row)),
        getString(nodes.getLong(row)),
        getString(errors.getLong(row)),
        getString(databaseTransactionIds.getLong(row)));
  }

  private @Nullable String getString(long position) {
    return position == 0 ? null : strings.get((int) position - 1);
  }

  private int internString(@Nullable String value) {
    if (value == null) {
      return 0;
    }
    int position = stringPositions.putIfAbsent(value, strings.size() + 1);
    if (position > 0) {
      return position;
    }
    addString(value);
    return strings.size();
  }

  private void addString(String value) {
    strings.add(value);
    characterCount += value.length();
  }
}
