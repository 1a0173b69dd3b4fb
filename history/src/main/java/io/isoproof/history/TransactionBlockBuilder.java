package io.isoproof.history;

import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * Fills a {@link TransactionBlock} row by row, without allocation once its buffers have grown. Call
 * {@link #beginTransaction} and then add that transaction's micro-operations. One thread owns an
 * instance.
 */
public final class TransactionBlockBuilder {
  private final TransactionBlock block = new TransactionBlock();
  private final Long2IntOpenHashMap keyIndexes = new Long2IntOpenHashMap();
  private final PrefixPool prefixPool = new PrefixPool();

  public TransactionBlockBuilder() {
    keyIndexes.defaultReturnValue(-1);
  }

  public int getRowCount() {
    return block.getRowCount();
  }

  public int getOperationCount() {
    return block.getOperationCount();
  }

  /** Returns the size that the element pool has so far. */
  public int getElementCount() {
    return prefixPool.getElementCount();
  }

  /** Adds a row with unknown wall times. */
  public void beginTransaction(
      Outcome outcome, long process, SweepKind sweepKind, long earliestStart, long latestEnd) {
    int row = block.getRowCount();
    block.setRowCount(row + 1);
    block.getOutcomes()[row] = outcome.getCode();
    block.getProcesses()[row] = process;
    block.getSweepKinds()[row] = sweepKind.getCode();
    block.getEarliestStarts()[row] = earliestStart;
    block.getLatestEnds()[row] = latestEnd;
    block.getOperationOffsets()[row] = block.getOperationCount();
    setWallTimes(Timing.UNKNOWN, Timing.UNKNOWN);
  }

  /** Sets the wall-time columns of the current row. */
  public void setWallTimes(long wallStartMicros, long latencyMicros) {
    int row = block.getRowCount() - 1;
    block.getWallStartMicros()[row] = wallStartMicros;
    block.getLatencyMicros()[row] = latencyMicros;
  }

  public void addAppend(long key, long value) {
    addOperation(TransactionBlock.APPEND, internKey(key), value);
  }

  /** Adds a read that returned {@code values[offset, offset + length)}, which is copied. */
  public void addRead(long key, long[] values, int offset, int length) {
    int keyIndex = internKey(key);
    int listIndex = prefixPool.addRead(keyIndex, values, offset, length);
    addOperation(TransactionBlock.READ, keyIndex, TransactionBlock.packRead(listIndex, length));
  }

  /** Like {@link #addRead(long, long[], int, int)}, for a read of {@code queryKind}. */
  public void addRead(long key, long[] values, int offset, int length, QueryKind queryKind) {
    addRead(key, values, offset, length);
    block.getQueryKinds()[block.getOperationCount() - 1] = queryKind.getCode();
  }

  public void addReadWithoutResult(long key) {
    addOperation(TransactionBlock.READ_WITHOUT_RESULT, internKey(key), 0);
  }

  /** Adds {@code transaction} as one row with all its micro-operations. */
  public void addTransaction(RecordedTransaction transaction, long earliestStart, long latestEnd) {
    beginTransaction(
        transaction.outcome(),
        transaction.process(),
        transaction.sweepKind(),
        earliestStart,
        latestEnd);
    setWallTimes(transaction.timing().wallStartMicros(), transaction.timing().latencyMicros());
    for (MicroOperation operation : transaction.microOperations()) {
      switch (operation) {
        case MicroOperation.Append append -> addAppend(append.key(), append.value());
        case MicroOperation.Read read -> {
          List<Long> values = read.values();
          if (values == null) {
            addReadWithoutResult(read.key());
          } else {
            addRead(
                read.key(),
                new LongArrayList(values).elements(),
                0,
                values.size(),
                read.queryKind());
          }
        }
      }
    }
  }

  /** Returns the rows as a new block and empties this builder. */
  public TransactionBlock build() {
    TransactionBlock target = new TransactionBlock();
    buildInto(target);
    return target;
  }

  /** Moves the rows into {@code target} and empties this builder. */
  public void buildInto(TransactionBlock target) {
    block.getOperationOffsets()[block.getRowCount()] = block.getOperationCount();
    target.copyFrom(block);
    prefixPool.writeElements(target);
    clear();
  }

  /** Discards all rows. */
  public void clear() {
    block.resize(0, 0, 0, 0);
    keyIndexes.clear();
    prefixPool.clear();
  }

  private int internKey(long key) {
    int keyCount = block.getKeyCount();
    int keyIndex = keyIndexes.putIfAbsent(key, keyCount);
    if (keyIndex >= 0) {
      return keyIndex;
    }
    block.setKeyCount(keyCount + 1);
    block.getKeys()[keyCount] = key;
    prefixPool.setKeyCount(keyCount + 1);
    return keyCount;
  }

  private void addOperation(byte kind, int keyIndex, long argument) {
    int operation = block.getOperationCount();
    block.setOperationCount(operation + 1);
    block.getKinds()[operation] = kind;
    block.getQueryKinds()[operation] = QueryKind.NONE.getCode();
    block.getKeyIndexes()[operation] = keyIndex;
    block.getArguments()[operation] = argument;
  }
}
