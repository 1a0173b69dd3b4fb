package io.isoproof.history.segment;

import io.isoproof.history.batch.CompletionColumns;
import io.isoproof.history.codec.ByteWriter;
import io.isoproof.history.codec.ColumnWriter;
import io.isoproof.history.codec.Deltas;
import io.isoproof.history.codec.ZigZag;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Writes the fields of each row that the checker does not need, for {@link SegmentRows}. The
 * segment encoder's thread owns it.
 */
final class DetailEncoder {
  private final LongArrayList invocationDeltas = new LongArrayList();
  private final Map<String, Integer> stringIndexes = new HashMap<>();
  private final ByteWriter strings = new ByteWriter();
  private final Long2IntOpenHashMap nodesByProcess = new Long2IntOpenHashMap();
  private final LongArrayList nodeChanges = new LongArrayList();
  private final LongArrayList errors = new LongArrayList();
  private final LongArrayList databaseTransactionIds = new LongArrayList();

  /** The position in the segment's dictionary of each position in a batch's. */
  private final LongArrayList stringPositions = new LongArrayList();

  private long[] previousInvocations = new long[0];

  void startSegment(int streamCount) {
    previousInvocations = new long[streamCount];
    Stream.of(invocationDeltas, nodeChanges, errors, databaseTransactionIds)
        .forEach(LongArrayList::clear);
    stringIndexes.clear();
    strings.clear();
    nodesByProcess.clear();
  }

  void addBatch(int streamIndex, CompletionColumns completions) {
    stringPositions.size(1);
    completions.strings.forEach(value -> stringPositions.add(internString(value)));
    long previousInvocation = previousInvocations[streamIndex];
    for (int row = 0; row < completions.getRowCount(); row++) {
      long invocation = completions.invocations.getLong(row);
      invocationDeltas.add(ZigZag.encode(invocation - previousInvocation));
      previousInvocation = invocation;
      int node = translatePosition(completions.nodes, row);
      nodeChanges.add(node ^ nodesByProcess.put(completions.processes.getLong(row), node));
      errors.add(translatePosition(completions.errors, row));
      databaseTransactionIds.add(translatePosition(completions.databaseTransactionIds, row));
    }
    previousInvocations[streamIndex] = previousInvocation;
  }

  void writeSection(ColumnWriter columns) {
    columns.writeBlob(strings);
    columns.writeColumn(invocationDeltas);
    columns.writeColumn(nodeChanges);
    columns.writeColumn(errors);
    Deltas.encodeInPlace(databaseTransactionIds.elements(), databaseTransactionIds.size());
    columns.writeColumn(databaseTransactionIds);
  }

  private int translatePosition(LongArrayList batchColumn, int row) {
    return (int) stringPositions.getLong((int) batchColumn.getLong(row));
  }

  /** Returns the string's position in the dictionary, from 1. Position 0 stands for null. */
  private int internString(String value) {
    Integer index = stringIndexes.get(value);
    if (index == null) {
      index = stringIndexes.size() + 1;
      stringIndexes.put(value, index);
      strings.writeString(value);
    }
    return index;
  }
}
