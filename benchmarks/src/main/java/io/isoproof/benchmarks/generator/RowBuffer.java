package io.isoproof.benchmarks.generator;

import io.isoproof.history.Outcome;
import io.isoproof.history.QueryKind;
import io.isoproof.history.SweepKind;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.TransactionBlockBuilder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Completed transactions whose reads reference the database's lists instead of copying them, so
 * that the costly part of building a block is off the simulation thread. That thread fills an
 * instance and then hands it to one other thread.
 */
final class RowBuffer {
  private static final int MAX_ROW_COUNT = 1 << 16;
  private static final int MAX_OPERATION_COUNT = 1 << 18;

  /** Recorders cut their segments at a similar size. Reads of the sweep share no prefixes. */
  private static final int MAX_SWEEP_ELEMENT_COUNT = 500_000;

  /** The kind of an operation has its {@link QueryKind} from this bit on. */
  private static final int QUERY_KIND_SHIFT = 8;

  private static final int ROW_FIELD_COUNT = 6;
  private static final int OPERATION_FIELD_COUNT = 3;

  private final LongArrayList rows = new LongArrayList();
  private final LongArrayList operations = new LongArrayList();
  private final List<long[]> readLists = new ArrayList<>();
  private boolean isSweepRow;
  private long sweepElementCount;
  private long latestMicros;

  /** Returns the latest end of any row. */
  long getLatestMicros() {
    return latestMicros;
  }

  boolean isFull() {
    return rows.size() >= MAX_ROW_COUNT * ROW_FIELD_COUNT
        || operations.size() >= MAX_OPERATION_COUNT * OPERATION_FIELD_COUNT
        || sweepElementCount >= MAX_SWEEP_ELEMENT_COUNT;
  }

  void beginRow(Outcome outcome, long process, boolean sweep, long startMicros, long endMicros) {
    rows.add(operations.size());
    rows.add(outcome.getCode());
    rows.add(process);
    rows.add(sweep ? 1 : 0);
    rows.add(startMicros);
    rows.add(endMicros);
    isSweepRow = sweep;
    latestMicros = Math.max(latestMicros, endMicros);
  }

  void addAppend(long key, long element) {
    addOperation(TransactionBlock.APPEND, key, element);
  }

  void addRead(long key, long[] elements, int length) {
    addRead(key, elements, length, QueryKind.NONE);
  }

  void addRead(long key, long[] elements, int length, QueryKind queryKind) {
    addOperation(TransactionBlock.READ | queryKind.getCode() << QUERY_KIND_SHIFT, key, length);
    readLists.add(elements);
    sweepElementCount += isSweepRow ? length : 0;
  }

  void addReadWithoutResult(long key) {
    addOperation(TransactionBlock.READ_WITHOUT_RESULT, key, 0);
  }

  /** Moves the rows into {@code builder}, with their times as stamps of {@code clocks}. */
  void drainInto(TransactionBlockBuilder builder, SimulatedClocks clocks) {
    Iterator<long[]> lists = readLists.iterator();
    for (int row = 0; row < rows.size(); row += ROW_FIELD_COUNT) {
      long process = rows.getLong(row + 2);
      long start = clocks.readProcessStamp(process, rows.getLong(row + 4));
      long end = clocks.readProcessStamp(process, rows.getLong(row + 5));
      builder.beginTransaction(
          Outcome.fromCode((int) rows.getLong(row + 1)),
          process,
          SweepKind.fromCode((int) rows.getLong(row + 3)),
          start,
          end);
      builder.setWallTimes(start, end - start);
      int nextRow = row + ROW_FIELD_COUNT;
      long limit = nextRow < rows.size() ? rows.getLong(nextRow) : operations.size();
      for (int offset = (int) rows.getLong(row); offset < limit; offset += OPERATION_FIELD_COUNT) {
        copyOperation(offset, lists, builder);
      }
    }
    clear();
  }

  void clear() {
    latestMicros = 0;
    rows.clear();
    operations.clear();
    readLists.clear();
    sweepElementCount = 0;
  }

  private void addOperation(int kind, long key, long argument) {
    operations.add(kind);
    operations.add(key);
    operations.add(argument);
  }

  private void copyOperation(int offset, Iterator<long[]> lists, TransactionBlockBuilder builder) {
    long key = operations.getLong(offset + 1);
    long argument = operations.getLong(offset + 2);
    int kind = (int) operations.getLong(offset);
    switch ((byte) kind) {
      case TransactionBlock.APPEND -> builder.addAppend(key, argument);
      case TransactionBlock.READ ->
          builder.addRead(
              key, lists.next(), 0, (int) argument, QueryKind.fromCode(kind >>> QUERY_KIND_SHIFT));
      default -> builder.addReadWithoutResult(key);
    }
  }
}
