package io.isoproof.history.segment;

import io.isoproof.history.batch.Completion;
import io.isoproof.history.codec.ByteWriter;
import io.isoproof.history.codec.ColumnWriter;
import io.isoproof.history.codec.Deltas;
import io.isoproof.history.codec.ZigZag;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes the fields of each row that the checker does not need, for {@link SegmentRows}. The
 * segment encoder's thread owns it.
 */
final class DetailEncoder {
  private final long[] previousInvocations;
  private final LongArrayList invocationDeltas = new LongArrayList();
  private final Map<String, Integer> stringIndexes = new HashMap<>();
  private final ByteWriter strings = new ByteWriter();
  private final Long2IntOpenHashMap nodesByProcess = new Long2IntOpenHashMap();
  private final LongArrayList nodeChanges = new LongArrayList();
  private final LongArrayList errors = new LongArrayList();
  private final LongArrayList databaseTransactionIds = new LongArrayList();

  DetailEncoder(int streamCount) {
    previousInvocations = new long[streamCount];
  }

  void addRow(int streamIndex, Completion completion) {
    invocationDeltas.add(ZigZag.encode(completion.invocation() - previousInvocations[streamIndex]));
    previousInvocations[streamIndex] = completion.invocation();
    int node = internString(completion.node());
    nodeChanges.add(node ^ nodesByProcess.put(completion.process(), node));
    errors.add(internString(completion.error()));
    databaseTransactionIds.add(internString(completion.databaseTransactionId()));
  }

  void writeSection(ColumnWriter columns) {
    columns.writeBlob(strings);
    columns.writeColumn(invocationDeltas);
    columns.writeColumn(nodeChanges);
    columns.writeColumn(errors);
    Deltas.encodeInPlace(databaseTransactionIds.elements(), databaseTransactionIds.size());
    columns.writeColumn(databaseTransactionIds);
  }

  /** Returns 0 for null, and otherwise the string's position in the dictionary, from 1. */
  private int internString(@Nullable String value) {
    if (value == null) {
      return 0;
    }
    Integer index = stringIndexes.get(value);
    if (index == null) {
      index = stringIndexes.size() + 1;
      stringIndexes.put(value, index);
      strings.writeString(value);
    }
    return index;
  }
}
