package io.isoproof.history.segment;

import static io.isoproof.history.codec.ByteReader.checkBound;

import io.isoproof.history.Outcome;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.Completion;
import io.isoproof.history.batch.Request;
import io.isoproof.history.codec.ColumnReader;
import io.isoproof.history.codec.Deltas;
import io.isoproof.history.codec.ZigZag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a segment with every recorded field. Any thread may read them. */
public final class SegmentRows {
  private final RowDecoder decoder;
  private final TransactionBlock block;
  private final List<StreamRange> ranges;
  private final List<String> strings;
  private final long[] invocations;
  private final long[] nodes;
  private final long[] errors;
  private final long[] databaseTransactionIds;

  /** Decodes {@code segment}, or throws {@link io.isoproof.history.HistoryFormatException}. */
  public SegmentRows(Segment segment) {
    this(segment, new RowDecoder(), new TransactionBlock());
  }

  /** Creates rows that are valid until {@code decoder} or {@code block} is used again. */
  public SegmentRows(Segment segment, RowDecoder decoder, TransactionBlock block) {
    this.decoder = decoder;
    this.block = block;
    ranges = segment.getSummary().ranges();
    decoder.decodeRows(segment, block);
    WallTimes.decodeWallTimes(segment, block);
    ColumnReader columns = segment.readSection(Section.DETAILS);
    strings = SegmentNodes.readDictionary(columns);
    int rowCount = block.getRowCount();
    invocations = columns.readColumn(rowCount);
    nodes = SegmentNodes.readNodePositions(columns, block, strings.size());
    errors = columns.readColumn(rowCount);
    databaseTransactionIds = columns.readColumn(rowCount);
    Deltas.decodeInPlace(databaseTransactionIds, rowCount);
    long[] previousInvocations = new long[ranges.size()];

    for (int row = 0; row < rowCount; row++) {
      int streamIndex = decoder.getRowStreams()[row];
      previousInvocations[streamIndex] += ZigZag.decode(invocations[row]);
      invocations[row] = previousInvocations[streamIndex];
      checkBound("error index", errors[row], strings.size());
      checkBound("transaction ID index", databaseTransactionIds[row], strings.size());
    }
  }

  public int getRowCount() {
    return block.getRowCount();
  }

  public Completion getCompletion(int row) {
    Timing timing =
        new Timing(
            ranges.get(decoder.getRowStreams()[row]).stream(),
            block.getEarliestStarts()[row],
            block.getLatestEnds()[row],
            block.getWallStartMicros()[row],
            block.getLatencyMicros()[row]);
    return new Completion(
        invocations[row],
        Outcome.fromCode(block.getOutcomes()[row]),
        block.getProcesses()[row],
        timing,
        getString(nodes[row]),
        getString(errors[row]),
        getString(databaseTransactionIds[row]));
  }

  /** Copies a row's micro-operations and results into {@code target}. */
  public void readRequest(int row, Request target) {
    target.copyRow(block, row);
  }

  long getInvocation(int row) {
    return invocations[row];
  }

  /** Returns the decoder, which holds the assignment of rows to batches and streams. */
  RowDecoder getDecoder() {
    return decoder;
  }

  private @Nullable String getString(long index) {
    return index == 0 ? null : strings.get((int) index - 1);
  }
}
