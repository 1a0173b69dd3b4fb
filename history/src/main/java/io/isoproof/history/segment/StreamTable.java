package io.isoproof.history.segment;

import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;

import it.unimi.dsi.fastutil.longs.AbstractLongList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.lang.foreign.MemorySegment;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/** What a segment's summary says about each stream, in memory outside the heap. Immutable. */
final class StreamTable {
  private static final int STREAM_COLUMN = 0;
  private static final int FROM_COLUMN = 1;
  private static final int TO_COLUMN = 2;
  private static final int BALANCE_COLUMN = 3;
  private static final int INVOCATION_END_COLUMN = 4;
  private static final int COLUMN_COUNT = 5;

  static final int BYTES_PER_STREAM = COLUMN_COUNT * Long.BYTES;

  private final MemorySegment memory;
  private final int streamCount;

  /** Copies the values to {@code memory}, which has {@link #BYTES_PER_STREAM} for each stream. */
  StreamTable(SegmentSummary summary, LongList invocationEnds, MemorySegment memory) {
    this.memory = memory;
    streamCount = summary.ranges().size();
    for (int index = 0; index < streamCount; index++) {
      StreamRange range = summary.ranges().get(index);
      setValue(STREAM_COLUMN, index, range.stream());
      setValue(FROM_COLUMN, index, range.from());
      setValue(TO_COLUMN, index, range.to());
      setValue(BALANCE_COLUMN, index, summary.pairingBalances().getLong(index));
      setValue(INVOCATION_END_COLUMN, index, invocationEnds.getLong(index));
    }
  }

  List<StreamRange> getRanges() {
    return new RangeView();
  }

  LongList getPairingBalances() {
    return new ColumnView(BALANCE_COLUMN);
  }

  LongList getInvocationEnds() {
    return new ColumnView(INVOCATION_END_COLUMN);
  }

  private long getValue(int column, int index) {
    return memory.getAtIndex(JAVA_LONG_UNALIGNED, getPosition(column, index));
  }

  private void setValue(int column, int index, long value) {
    memory.setAtIndex(JAVA_LONG_UNALIGNED, getPosition(column, index), value);
  }

  private long getPosition(int column, int index) {
    return (long) Objects.checkIndex(index, streamCount) * COLUMN_COUNT + column;
  }

  private final class RangeView extends AbstractList<StreamRange> implements RandomAccess {
    @Override
    public StreamRange get(int index) {
      return new StreamRange(
          (int) getValue(STREAM_COLUMN, index),
          getValue(FROM_COLUMN, index),
          getValue(TO_COLUMN, index));
    }

    @Override
    public int size() {
      return streamCount;
    }
  }

  private final class ColumnView extends AbstractLongList implements RandomAccess {
    private final int column;

    ColumnView(int column) {
      this.column = column;
    }

    @Override
    public long getLong(int index) {
      return getValue(column, index);
    }

    @Override
    public int size() {
      return streamCount;
    }
  }
}
