package io.isoproof.history.segment;

import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.TransactionBlockBuilder;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.Request;
import io.isoproof.history.codec.ColumnWriter;
import io.isoproof.history.codec.Deltas;
import io.isoproof.history.codec.ZigZag;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;

/** Writes the section that {@link RowDecoder} reads. The segment encoder's thread owns it. */
final class RowEncoder {
  private final List<StreamRange> ranges;
  private final TransactionBlockBuilder builder = new TransactionBlockBuilder();
  private final LongArrayList batchStreams = new LongArrayList();
  private final LongArrayList batchRowCounts = new LongArrayList();
  private final IntArrayList rowStreams = new IntArrayList();

  RowEncoder(List<StreamRange> ranges) {
    this.ranges = ranges;
  }

  int getRowCount() {
    return rowStreams.size();
  }

  void addRow(Completion completion, Request request) {
    Timing timing = completion.timing();
    builder.beginTransaction(
        completion.outcome(),
        completion.process(),
        request.getSweepKind(),
        timing.startStamp(),
        timing.endStamp());
    request.addOperationsTo(builder);
  }

  /** Assigns the rows added since the last call to one batch of a stream. */
  void finishBatch(int streamIndex) {
    batchStreams.add(streamIndex);
    batchRowCounts.add(builder.getRowCount() - rowStreams.size());
    while (rowStreams.size() < builder.getRowCount()) {
      rowStreams.add(streamIndex);
    }
  }

  void writeSection(ColumnWriter columns) {
    TransactionBlock block = builder.build();
    columns.writeCount(block.getOperationCount());
    columns.writeCount(block.getKeyCount());
    columns.writeCount(block.getElementCount());
    columns.writeCount(batchStreams.size());
    columns.writeColumn(batchStreams);
    columns.writeColumn(batchRowCounts);
    writeHeaders(columns, block);
    writeProcesses(columns, block);
    writeStamps(columns, block);
    writeOperations(columns, block);
    columns.writeColumn(block.getKeys(), block.getKeyCount());
    columns.writeColumn(block.getElements(), block.getElementCount());
  }

  private static void writeHeaders(ColumnWriter columns, TransactionBlock block) {
    long[] headers = new long[block.getRowCount()];
    int[] offsets = block.getOperationOffsets();
    for (int row = 0; row < headers.length; row++) {
      long sweepKind = block.getSweepKinds()[row];
      headers[row] =
          (long) (offsets[row + 1] - offsets[row]) << RowFormat.OPERATION_COUNT_SHIFT
              | (sweepKind == 0
                  ? 0
                  : RowFormat.SWEEP_FLAG | (sweepKind - 1) << RowFormat.SWEEP_KIND_SHIFT)
              | block.getOutcomes()[row];
    }
    columns.writeColumn(headers, headers.length);
  }

  private void writeProcesses(ColumnWriter columns, TransactionBlock block) {
    List<Long2IntLinkedOpenHashMap> dictionaries =
        ranges.stream().map(_ -> new Long2IntLinkedOpenHashMap()).toList();
    long[] indexes = new long[block.getRowCount()];
    for (int row = 0; row < indexes.length; row++) {
      Long2IntLinkedOpenHashMap dictionary = dictionaries.get(rowStreams.getInt(row));
      long process = block.getProcesses()[row];
      indexes[row] = dictionary.getOrDefault(process, dictionary.size());
      if (indexes[row] == dictionary.size()) {
        dictionary.put(process, dictionary.size());
      }
    }
    LongArrayList processes = new LongArrayList();
    dictionaries.forEach(dictionary -> processes.addAll(dictionary.keySet()));
    Offsets.writeSizes(columns, dictionaries.stream().mapToInt(Map::size));
    columns.writeColumn(processes);
    columns.writeColumn(indexes, indexes.length);
  }

  private void writeStamps(ColumnWriter columns, TransactionBlock block) {
    long[] previousEnds = new long[ranges.size()];
    long[] endDeltas = new long[block.getRowCount()];
    long[] durations = new long[block.getRowCount()];
    for (int row = 0; row < endDeltas.length; row++) {
      long endStamp = block.getLatestEnds()[row];
      endDeltas[row] = ZigZag.encode(endStamp - previousEnds[rowStreams.getInt(row)]);
      durations[row] = endStamp - block.getEarliestStarts()[row];
      previousEnds[rowStreams.getInt(row)] = endStamp;
    }
    columns.writeColumn(endDeltas, endDeltas.length);
    columns.writeColumn(durations, durations.length);
  }

  private static void writeOperations(ColumnWriter columns, TransactionBlock block) {
    int operationCount = block.getOperationCount();
    long[] kinds = new long[operationCount];
    long[] keyIndexes = new long[operationCount];
    LongArrayList values = new LongArrayList(operationCount);
    LongArrayList lengths = new LongArrayList(operationCount);
    LongArrayList newOffsets = new LongArrayList();
    int[] offsetsByKey = new int[block.getKeyCount()];
    for (int operation = 0; operation < operationCount; operation++) {
      int keyIndex = block.getKeyIndexes()[operation];
      long argument = block.getArguments()[operation];
      keyIndexes[operation] = keyIndex;
      kinds[operation] = block.getKinds()[operation];
      if (kinds[operation] == TransactionBlock.APPEND) {
        values.add(argument);
      } else if (kinds[operation] == TransactionBlock.READ) {
        lengths.add(TransactionBlock.getReadLength(argument));
        int offset = TransactionBlock.getReadOffset(argument);
        if (offset != offsetsByKey[keyIndex]) {
          kinds[operation] = RowFormat.READ_AT_NEW_OFFSET;
          offsetsByKey[keyIndex] = offset;
          newOffsets.add(offset);
        }
      }
    }
    columns.writeColumn(keyIndexes, operationCount);
    columns.writeColumn(kinds, operationCount);
    Deltas.encodeInPlace(newOffsets.elements(), newOffsets.size());
    for (LongArrayList column : List.of(values, lengths, newOffsets)) {
      columns.writeCount(column.size());
      columns.writeColumn(column);
    }
  }
}
