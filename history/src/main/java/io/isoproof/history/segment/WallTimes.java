package io.isoproof.history.segment;

import io.isoproof.history.TransactionBlock;
import io.isoproof.history.batch.CompletionColumns;
import io.isoproof.history.codec.ColumnReader;
import io.isoproof.history.codec.ColumnWriter;
import io.isoproof.history.codec.Deltas;
import io.isoproof.history.codec.ZigZag;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The wall-time section: how each row's display times differ from its stamps. The differences are
 * zero in a recorded run. The segment encoder's thread owns an instance.
 */
public final class WallTimes {
  private final LongArrayList startDifferences = new LongArrayList();
  private final LongArrayList latencyDifferences = new LongArrayList();

  WallTimes() {}

  /** Fills the wall-time columns of {@code block}, as {@link RowDecoder#decodeRows} left it. */
  public static void decodeWallTimes(Segment segment, TransactionBlock block) {
    ColumnReader columns = segment.readSection(Section.WALL_TIMES);
    int rowCount = block.getRowCount();
    long[] wallStarts = columns.readColumn(rowCount, block.getWallStartMicros());
    long[] latencies = columns.readColumn(rowCount, block.getLatencyMicros());
    Deltas.decodeInPlace(wallStarts, rowCount);
    for (int row = 0; row < rowCount; row++) {
      long startStamp = block.getEarliestStarts()[row];
      wallStarts[row] += startStamp;
      latencies[row] = ZigZag.decode(latencies[row]) + block.getLatestEnds()[row] - startStamp;
    }
  }

  void startSegment() {
    startDifferences.clear();
    latencyDifferences.clear();
  }

  void addBatch(CompletionColumns completions) {
    startDifferences.addAll(completions.wallStartDifferences);
    for (int row = 0; row < completions.getRowCount(); row++) {
      latencyDifferences.add(ZigZag.encode(completions.latencyDifferences.getLong(row)));
    }
  }

  void writeSection(ColumnWriter columns) {
    Deltas.encodeInPlace(startDifferences.elements(), startDifferences.size());
    columns.writeColumn(startDifferences);
    columns.writeColumn(latencyDifferences);
  }
}
