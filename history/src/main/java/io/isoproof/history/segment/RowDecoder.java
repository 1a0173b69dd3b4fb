package io.isoproof.history.segment;

import static io.isoproof.history.codec.ByteReader.checkBound;

import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.codec.ColumnReader;
import io.isoproof.history.codec.Deltas;
import io.isoproof.history.codec.ZigZag;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the rows of segments into transaction blocks, reusing its buffers. Every index in a
 * decoded block has been checked. One thread owns an instance at a time.
 */
public final class RowDecoder {
  private byte[] sectionBuffer = ByteArrays.EMPTY_ARRAY;
  private long[] column = LongArrays.EMPTY_ARRAY;
  private long[] values = LongArrays.EMPTY_ARRAY;
  private long[] lengths = LongArrays.EMPTY_ARRAY;
  private long[] batchStreams = LongArrays.EMPTY_ARRAY;
  private long[] batchRowCounts = LongArrays.EMPTY_ARRAY;
  private int[] rowStreams = IntArrays.EMPTY_ARRAY;
  private int[] offsetsByKey = IntArrays.EMPTY_ARRAY;

  /** For each read with a result, {@code operation << 1}, plus 1 if it has a new offset. */
  private int[] reads = IntArrays.EMPTY_ARRAY;

  private int batchCount;
  private @Nullable ColumnReader previousColumns;

  private enum Selection {
    ALL,
    WITHOUT_OPERATIONS,
    WITHOUT_ORDER,
    KEYS
  }

  /**
   * Verifies the checksums of all sections, and decodes the rows. The earliest-start and latest-end
   * columns of {@code target} receive the stamps of each row's own stream.
   *
   * @throws HistoryFormatException if the segment is corrupt
   */
  public void decodeRows(Segment segment, TransactionBlock target) {
    decodeSections(segment, target, Selection.ALL);
  }

  /** As {@link #decodeRows}, but leaves the micro-operations, keys and elements unspecified. */
  public void decodeRowsWithoutOperations(Segment segment, TransactionBlock target) {
    decodeSections(segment, target, Selection.WITHOUT_OPERATIONS);
  }

  /** As {@link #decodeRows}, but leaves the streams, processes and stamps unspecified. */
  public void decodeRowsWithoutOrder(Segment segment, TransactionBlock target) {
    decodeSections(segment, target, Selection.WITHOUT_ORDER);
  }

  /** As {@link #decodeRows}, but decodes only the keys. */
  public void decodeKeys(Segment segment, TransactionBlock target) {
    decodeSections(segment, target, Selection.KEYS);
  }

  /** Returns the rows that are not in the first {@code batchCounts} batches of their streams. */
  public BitSet selectRowsAfter(Segment segment, Map<Integer, Long> batchCounts) {
    decodeRowsWithoutOperations(segment, new TransactionBlock());
    List<StreamRange> ranges = segment.getSummary().ranges();
    long[] nextSequences = ranges.stream().mapToLong(StreamRange::from).toArray();
    BitSet rows = new BitSet();
    for (int batch = 0, row = 0; batch < batchCount; row += getBatchRowCount(batch++)) {
      int streamIndex = getBatchStream(batch);
      if (nextSequences[streamIndex]++
          >= batchCounts.getOrDefault(ranges.get(streamIndex).stream(), 0L)) {
        rows.set(row, row + getBatchRowCount(batch));
      }
    }
    return rows;
  }

  private void decodeSections(Segment segment, TransactionBlock target, Selection selection) {
    sectionBuffer = ByteArrays.grow(sectionBuffer, segment.getLength(), 0);
    for (Section section : Section.values()) {
      ColumnReader columns = segment.readSection(section, sectionBuffer);
      if (section == Section.ROWS) {
        if (previousColumns != null) {
          columns.reuseBuffer(previousColumns);
        }
        previousColumns = columns;
        readRows(segment.getSummary(), columns, target, selection);
      }
    }
  }

  /** Returns the stream index of each row of the segment that was decoded last. */
  public int[] getRowStreams() {
    return rowStreams;
  }

  public int getBatchCount() {
    return batchCount;
  }

  /** Returns the stream index of a batch of the segment that was decoded last. */
  public int getBatchStream(int batchIndex) {
    return (int) batchStreams[batchIndex];
  }

  int getBatchRowCount(int batchIndex) {
    return (int) batchRowCounts[batchIndex];
  }

  private void readRows(
      SegmentSummary summary, ColumnReader columns, TransactionBlock target, Selection selection) {
    int operationCount = columns.readCount("micro-operation count");
    int keyCount = columns.readCount("key count");
    int elementCount = columns.readCount("element count");
    if (selection == Selection.KEYS) {
      skipToKeys(columns);
      target.resize(0, 0, keyCount, 0);
      columns.readColumn(keyCount, target.getKeys());
      return;
    }
    target.setRowCount(summary.rowCount());
    if (selection == Selection.WITHOUT_ORDER) {
      readBatchStreams(columns);
      columns.skipColumn(); // The batches' row counts.
      readHeaders(columns, target, operationCount);
      skipCountedColumns(columns, "process count", 5); // Three of processes, and two of stamps.
    } else {
      int streamCount = summary.ranges().size();
      readBatches(columns, summary.rowCount(), streamCount);
      readHeaders(columns, target, operationCount);
      readProcesses(columns, target, streamCount);
      readStamps(columns, target, streamCount);
    }
    if (selection != Selection.WITHOUT_OPERATIONS) {
      target.resize(summary.rowCount(), operationCount, keyCount, elementCount);
      readOperationColumns(summary, columns, target);
    }
  }

  private void skipToKeys(ColumnReader columns) {
    readBatchStreams(columns);
    columns.skipColumn(); // The batches' row counts.
    columns.skipColumn(); // The headers.
    skipCountedColumns(columns, "process count", 7); // Also stamps, key indexes and kinds.
    skipCountedColumns(columns, "append count", 1);
    skipCountedColumns(columns, "read count", 1);
    skipCountedColumns(columns, "list count", 1);
  }

  private static void skipCountedColumns(ColumnReader columns, String countName, int columnCount) {
    columns.readCount(countName);
    for (int index = 0; index < columnCount; index++) {
      columns.skipColumn();
    }
  }

  private void readOperationColumns(
      SegmentSummary summary, ColumnReader columns, TransactionBlock target) {
    columns.readIntColumn(
        target.getOperationCount(), target.getKeyIndexes(), "key index", target.getKeyCount() - 1);
    readOperations(columns, target, summary.payloadBytes());
    columns.readColumn(target.getKeyCount(), target.getKeys());
    columns.readColumn(target.getElementCount(), target.getElements());
  }

  private void readBatchStreams(ColumnReader columns) {
    batchCount = columns.readCount("batch count");
    batchStreams = columns.readColumn(batchCount, batchStreams);
  }

  private void readBatches(ColumnReader columns, int rowCount, int streamCount) {
    readBatchStreams(columns);
    batchRowCounts = columns.readColumn(batchCount, batchRowCounts);
    rowStreams = IntArrays.grow(rowStreams, rowCount, 0);
    int row = 0;
    for (int batch = 0; batch < batchCount; batch++) {
      int stream = (int) checkBound("stream index", batchStreams[batch], streamCount - 1);
      int end = row + (int) checkBound("batch row count", batchRowCounts[batch], rowCount - row);
      while (row < end) {
        rowStreams[row++] = stream;
      }
    }
    checkBound("row count", rowCount, row);
  }

  private void readHeaders(ColumnReader columns, TransactionBlock target, int operationCount) {
    int rowCount = target.getRowCount();
    column = columns.readColumn(rowCount, column);
    byte[] outcomes = target.getOutcomes();
    byte[] sweepKinds = target.getSweepKinds();
    int[] offsets = target.getOperationOffsets();
    long offset = 0;
    offsets[0] = 0;
    for (int row = 0; row < rowCount; row++) {
      long header = column[row];
      long outcome = header & RowFormat.OUTCOME_MASK;
      outcomes[row] = (byte) checkBound("outcome", outcome, TransactionBlock.INDETERMINATE);
      long sweepKind =
          Long.signum(header & RowFormat.SWEEP_FLAG) + (header >>> RowFormat.SWEEP_KIND_SHIFT);
      sweepKinds[row] = (byte) checkBound("sweep kind", sweepKind, SweepKind.MAX_CODE);
      offset +=
          (header & ((1L << RowFormat.SWEEP_KIND_SHIFT) - 1)) >>> RowFormat.OPERATION_COUNT_SHIFT;
      offsets[row + 1] = (int) checkBound("micro-operation offset", offset, operationCount);
    }
    checkBound("micro-operation count", operationCount, offset);
  }

  private void readProcesses(ColumnReader columns, TransactionBlock target, int streamCount) {
    int processCount = columns.readCount("process count");
    int[] dictionaryOffsets = Offsets.readOffsets(columns, streamCount, processCount);
    column = columns.readColumn(processCount, column);
    int rowCount = target.getRowCount();
    long[] processes = columns.readColumn(rowCount, target.getProcesses());
    for (int row = 0; row < rowCount; row++) {
      long index = dictionaryOffsets[rowStreams[row]] + processes[row];
      processes[row] = column[(int) checkBound("process index", index, processCount - 1)];
    }
  }

  private void readStamps(ColumnReader columns, TransactionBlock target, int streamCount) {
    int rowCount = target.getRowCount();
    long[] ends = columns.readColumn(rowCount, target.getLatestEnds());
    long[] starts = columns.readColumn(rowCount, target.getEarliestStarts());
    long[] previousEnds = new long[streamCount];
    for (int row = 0; row < rowCount; row++) {
      long endStamp = previousEnds[rowStreams[row]] + ZigZag.decode(ends[row]);
      previousEnds[rowStreams[row]] = endStamp;
      ends[row] = endStamp;
      starts[row] = endStamp - starts[row];
    }
  }

  private void readOperations(ColumnReader columns, TransactionBlock target, int payloadBytes) {
    int operationCount = target.getOperationCount();
    reads =
        columns.readIntColumn(
            operationCount, reads, "micro-operation kind", RowFormat.MAX_STORED_KIND);
    int valueCount = columns.readCount("append count");
    values = columns.readColumn(valueCount, LongArrays.grow(values, operationCount, 0));
    int lengthCount = columns.readCount("read count");
    lengths = columns.readColumn(lengthCount, LongArrays.grow(lengths, operationCount, 0));
    int offsetCount = columns.readCount("list count");
    column = columns.readColumn(offsetCount, LongArrays.grow(column, operationCount, 0));
    Deltas.decodeInPlace(column, offsetCount);
    offsetsByKey = IntArrays.grow(offsetsByKey, target.getKeyCount(), 0);
    Arrays.fill(offsetsByKey, 0, target.getKeyCount(), 0);

    int readCount = resolveKindsAndAppends(target, valueCount);
    checkBound("read count", readCount, lengthCount);
    resolveReadOffsets(target, readCount, offsetCount);
    checkReadRanges(readCount, target.getElementCount(), payloadBytes);
  }

  /**
   * Stores kinds and appended values, replaces the stored kinds in {@link #reads} by the reads, and
   * returns their number. Kinds are unpredictable, so the loop selects with masks.
   */
  private int resolveKindsAndAppends(TransactionBlock target, int valueCount) {
    int operationCount = target.getOperationCount();
    long[] arguments = target.getArguments();
    byte[] kinds = target.getKinds();
    byte[] queryKinds = target.getQueryKinds();
    int valueIndex = 0;
    int readCount = 0;
    for (int operation = 0; operation < operationCount; operation++) {
      int kind = reads[operation] & RowFormat.KIND_MASK;
      int readMask = -(kind & TransactionBlock.READ);
      queryKinds[operation] = (byte) ((reads[operation] >> RowFormat.QUERY_KIND_SHIFT) & readMask);
      int appendMask = (kind - 1) >> 31;
      kinds[operation] = (byte) (kind & ~(kind << 1));
      arguments[operation] = values[valueIndex] & appendMask;
      valueIndex -= appendMask;
      reads[readCount] = operation << 1 | kind >> 1;
      readCount -= readMask;
    }
    checkBound("append count", valueIndex, valueCount);
    return readCount;
  }

  /** Stores each read's range as its argument, and in place of its length. */
  private void resolveReadOffsets(TransactionBlock target, int readCount, int offsetCount) {
    long[] arguments = target.getArguments();
    int[] keyIndexes = target.getKeyIndexes();
    int offsetIndex = 0;
    for (int read = 0; read < readCount; read++) {
      int operation = reads[read] >>> 1;
      int newOffsetMask = -(reads[read] & 1);
      int keyIndex = keyIndexes[operation];
      int offset =
          ((int) column[offsetIndex] & newOffsetMask) | (offsetsByKey[keyIndex] & ~newOffsetMask);
      offsetsByKey[keyIndex] = offset;
      offsetIndex -= newOffsetMask;
      long range = TransactionBlock.packRead(offset, (int) lengths[read] & Integer.MAX_VALUE);
      arguments[operation] = range;
      lengths[read] = range;
    }
    checkBound("list count", offsetIndex, offsetCount);
  }

  private void checkReadRanges(int readCount, int elementCount, int payloadBytes) {
    long totalLength = 0;
    for (int read = 0; read < readCount; read++) {
      int length = TransactionBlock.getReadLength(lengths[read]);
      long offset = Integer.toUnsignedLong(TransactionBlock.getReadOffset(lengths[read]));
      checkBound("end of a read", offset + length, elementCount);
      totalLength += length;
    }
    checkBound("total read length", totalLength, payloadBytes);
  }
}
