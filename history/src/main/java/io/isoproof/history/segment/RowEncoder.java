package io.isoproof.history.segment;

import io.isoproof.history.BlockBounds;
import io.isoproof.history.PrefixPool;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.CompletionColumns;
import io.isoproof.history.batch.RequestColumns;
import io.isoproof.history.batch.ResultCodes;
import io.isoproof.history.codec.ColumnWriter;
import io.isoproof.history.codec.Deltas;
import io.isoproof.history.codec.ZigZag;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Writes the section that {@link RowDecoder} reads. The segment encoder's thread owns it. */
final class RowEncoder {
  private final LongArrayList batchStreams = new LongArrayList();
  private final LongArrayList batchRowCounts = new LongArrayList();

  // By row.
  private final LongArrayList headers = new LongArrayList();
  private final LongArrayList processIndexes = new LongArrayList();
  private final LongArrayList endDeltas = new LongArrayList();
  private final LongArrayList durations = new LongArrayList();

  // By micro-operation, and by append.
  private final LongArrayList keyIndexes = new LongArrayList();
  private final LongArrayList kinds = new LongArrayList();
  private final LongArrayList values = new LongArrayList();

  // By read with a result.
  private final IntArrayList readOperations = new IntArrayList();
  private final IntArrayList readLists = new IntArrayList();
  private final LongArrayList lengths = new LongArrayList();

  private final Dictionary keys = new Dictionary();
  private BlockBounds.Builder bounds = new BlockBounds.Builder();
  private final PrefixPool pool = new PrefixPool();
  private final LongArrayList elements = new LongArrayList();
  private final LongArrayList newOffsets = new LongArrayList();
  private final IntArrayList offsetsByKey = new IntArrayList();
  private int[] batchReads = IntArrays.EMPTY_ARRAY;

  /** Keeps the compiler from removing the prefetching loads. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchedBits;

  // By stream index.
  private List<Dictionary> processes = List.of();
  private long[] previousEnds = new long[0];

  void startSegment(int streamCount) {
    Stream.of(batchStreams, batchRowCounts, headers, processIndexes, endDeltas, durations)
        .forEach(LongArrayList::clear);
    Stream.of(keyIndexes, kinds, values, lengths).forEach(LongArrayList::clear);
    readOperations.clear();
    readLists.clear();
    keys.clear();
    pool.clear();
    bounds = new BlockBounds.Builder();
    processes = Stream.generate(Dictionary::new).limit(streamCount).toList();
    previousEnds = new long[streamCount];
  }

  int getRowCount() {
    return headers.size();
  }

  void addBatch(int streamIndex, CompletionColumns completions) {
    batchStreams.add(streamIndex);
    batchRowCounts.add(completions.getRowCount());
    addHeadersAndStamps(streamIndex, completions);
    processes.get(streamIndex).addIndexes(completions.processes, processIndexes);
    RequestColumns requests = completions.requests;
    int firstOperation = kinds.size();
    kinds.addAll(requests.kinds);
    values.addAll(requests.values);
    keys.addIndexes(requests.keys, keyIndexes);
    pool.setKeyCount(keys.getValues().size());
    addReads(firstOperation, completions);
  }

  BlockBounds buildBounds() {
    return bounds.buildBounds(keys.getValues());
  }

  void writeSection(ColumnWriter columns) {
    elements.size(pool.getElementCount());
    pool.copyElements(elements.elements());
    findNewOffsets();
    columns.writeCount(kinds.size());
    columns.writeCount(keys.getValues().size());
    columns.writeCount(elements.size());
    columns.writeCount(batchStreams.size());
    List.of(batchStreams, batchRowCounts, headers).forEach(columns::writeColumn);
    LongArrayList allProcesses = new LongArrayList();
    processes.forEach(dictionary -> allProcesses.addAll(dictionary.getValues()));
    Offsets.writeSizes(
        columns, processes.stream().mapToInt(dictionary -> dictionary.getValues().size()));
    List.of(allProcesses, processIndexes, endDeltas, durations, keyIndexes, kinds)
        .forEach(columns::writeColumn);
    for (LongArrayList column : List.of(values, lengths, newOffsets)) {
      columns.writeCount(column.size());
      columns.writeColumn(column);
    }
    columns.writeColumn(keys.getValues());
    columns.writeColumn(elements);
  }

  private void addHeadersAndStamps(int streamIndex, CompletionColumns completions) {
    long previousEnd = previousEnds[streamIndex];
    for (int row = 0; row < completions.getRowCount(); row++) {
      long sweepKind = completions.requests.getSweepKindCode(row);
      headers.add(
          (long) completions.requests.getOperationCount(row) << RowFormat.OPERATION_COUNT_SHIFT
              | (sweepKind == 0
                  ? 0
                  : RowFormat.SWEEP_FLAG | (sweepKind - 1) << RowFormat.SWEEP_KIND_SHIFT)
              | completions.outcomes.getLong(row));
      long endStamp = completions.endStamps.getLong(row);
      endDeltas.add(ZigZag.encode(endStamp - previousEnd));
      previousEnd = endStamp;
      bounds.addRow(
          endStamp
              - completions.durations.getLong(row)
              + completions.wallStartDifferences.getLong(row),
          completions.processes.getLong(row));
    }
    previousEnds[streamIndex] = previousEnd;
    durations.addAll(completions.durations);
  }

  private void addReads(int firstOperation, CompletionColumns completions) {
    int readCount = completions.resultCodes.size();
    batchReads = IntArrays.grow(batchReads, readCount, 0);
    // Kinds are unpredictable, so the reads are selected without a branch.
    for (int operation = firstOperation, read = 0; read < readCount; operation++) {
      batchReads[read] = operation;
      read += (int) kinds.getLong(operation);
    }
    long bits = 0;
    for (int read = 0; read < readCount; read++) {
      bits |= pool.prefetchList((int) keyIndexes.getLong(batchReads[read]));
    }
    prefetchedBits = bits;
    int offset = 0;
    for (int read = 0; read < readCount; read++) {
      int operation = batchReads[read];
      long code = completions.resultCodes.getLong(read);
      int length = ResultCodes.getLength(code);
      if (length < 0) {
        kinds.set(operation, TransactionBlock.READ_WITHOUT_RESULT);
      } else {
        int keyIndex = (int) keyIndexes.getLong(operation);
        kinds.set(
            operation,
            TransactionBlock.READ
                | (long) ResultCodes.getQueryKindCode(code) << RowFormat.QUERY_KIND_SHIFT);
        readOperations.add(operation);
        readLists.add(pool.addRead(keyIndex, completions.elements.elements(), offset, length));
        lengths.add(length);
        offset += length;
      }
    }
  }

  /** Marks each read whose pool offset differs from that of its key's previous read. */
  private void findNewOffsets() {
    newOffsets.clear();
    offsetsByKey.clear();
    offsetsByKey.size(keys.getValues().size());
    for (int read = 0; read < readOperations.size(); read++) {
      int operation = readOperations.getInt(read);
      int offset = pool.getOffset(readLists.getInt(read));
      if (offsetsByKey.set((int) keyIndexes.getLong(operation), offset) != offset) {
        kinds.set(operation, kinds.getLong(operation) | RowFormat.READ_AT_NEW_OFFSET);
        newOffsets.add(offset);
      }
    }
    Deltas.encodeInPlace(newOffsets.elements(), newOffsets.size());
  }
}
