package io.isoproof.history;

import java.util.Arrays;

/**
 * A reusable buffer that holds one block of transactions as primitive columns.
 *
 * <p>The getters return the backing arrays, which may be longer than their counts and are replaced
 * when the block is filled again. One thread owns an instance at a time.
 */
public final class TransactionBlock {
  public static final byte OK = 0;
  public static final byte FAIL = 1;
  public static final byte INDETERMINATE = 2;

  public static final byte APPEND = 0;
  public static final byte READ = 1;
  public static final byte READ_WITHOUT_RESULT = 2;

  private int rowCount;
  private int operationCount;
  private int keyCount;
  private int elementCount;
  private byte[] outcomes = new byte[0];
  private byte[] sweepKinds = new byte[0];
  private long[] processes = new long[0];
  private long[] earliestStarts = new long[0];
  private long[] latestEnds = new long[0];
  private long[] wallStartMicros = new long[0];
  private long[] latencyMicros = new long[0];
  private int[] operationOffsets = new int[1];
  private byte[] kinds = new byte[0];
  private byte[] queryKinds = new byte[0];
  private int[] keyIndexes = new int[0];
  private long[] arguments = new long[0];
  private long[] keys = new long[0];
  private long[] elements = new long[0];

  /** Packs a range of the element pool into the argument of a read. */
  public static long packRead(int offset, int length) {
    return (long) offset << 32 | length;
  }

  public static int getReadOffset(long argument) {
    return (int) (argument >>> 32);
  }

  public static int getReadLength(long argument) {
    return (int) argument;
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getOperationCount() {
    return operationCount;
  }

  public int getKeyCount() {
    return keyCount;
  }

  public int getElementCount() {
    return elementCount;
  }

  /** Returns {@link #OK}, {@link #FAIL} or {@link #INDETERMINATE} for each row. */
  public byte[] getOutcomes() {
    return outcomes;
  }

  /** Returns each row's {@link SweepKind#getCode}, which is 0 outside the final sweep. */
  public byte[] getSweepKinds() {
    return sweepKinds;
  }

  public SweepKind getSweepKind(int row) {
    return SweepKind.fromCode(sweepKinds[row]);
  }

  /** Returns the process ID of each row. IDs are sparse and may be negative. */
  public long[] getProcesses() {
    return processes;
  }

  /**
   * Returns each row's earliest start on the source's timeline, or {@link Timing#NO_START}. A
   * precedes B in real time if and only if A's latest end is less than B's earliest start.
   */
  public long[] getEarliestStarts() {
    return earliestStarts;
  }

  /**
   * Returns each row's latest end on the source's timeline, or {@link Timing#NO_END}. An
   * indeterminate transaction may commit after its latest end.
   */
  public long[] getLatestEnds() {
    return latestEnds;
  }

  /** Returns {@link Timing#wallStartMicros} for each row. This is a wall-time column. */
  public long[] getWallStartMicros() {
    return wallStartMicros;
  }

  /** Returns {@link Timing#latencyMicros} for each row. This is a wall-time column. */
  public long[] getLatencyMicros() {
    return latencyMicros;
  }

  /**
   * Returns offsets such that row r has the micro-operations {@code [offsets[r], offsets[r+1])}.
   */
  public int[] getOperationOffsets() {
    return operationOffsets;
  }

  /**
   * Returns {@link #APPEND}, {@link #READ} or {@link #READ_WITHOUT_RESULT} for each
   * micro-operation.
   */
  public byte[] getKinds() {
    return kinds;
  }

  /** Returns each micro-operation's {@link QueryKind#getCode}. Only a {@link #READ} has one. */
  public byte[] getQueryKinds() {
    return queryKinds;
  }

  /** Returns whether the micro-operation is a read for whose key a query returned no row. */
  public boolean hasMissingRow(int operation) {
    return queryKinds[operation] != 0 && getReadLength(arguments[operation]) == 0;
  }

  /** Returns an index into {@link #getKeys} for each micro-operation. */
  public int[] getKeyIndexes() {
    return keyIndexes;
  }

  /**
   * Returns, for each micro-operation, the value of an append, or the packed range of a read for
   * {@link #getReadOffset} and {@link #getReadLength}.
   */
  public long[] getArguments() {
    return arguments;
  }

  /** Returns the block's dictionary of distinct keys, in no particular order. */
  public long[] getKeys() {
    return keys;
  }

  /**
   * Returns the element pool. Two reads of one key with the same offset are prefixes of one list.
   * Reads with different offsets may or may not be; the offset of an empty read is arbitrary.
   */
  public long[] getElements() {
    return elements;
  }

  /** Empties the element pool, and returns its array in exchange for {@code replacement}. */
  public long[] takeElements(long[] replacement) {
    long[] taken = elements;
    elements = replacement;
    elementCount = 0;
    return taken;
  }

  /** Sets the counts and grows the arrays to hold them, keeping their contents. */
  public void resize(int rowCount, int operationCount, int keyCount, int elementCount) {
    setRowCount(rowCount);
    setOperationCount(operationCount);
    setKeyCount(keyCount);
    setElementCount(elementCount);
  }

  /** Sets the row count, as {@link #resize} does. */
  public void setRowCount(int rowCount) {
    this.rowCount = rowCount;
    if (rowCount > outcomes.length) {
      int capacity = getGrownCapacity(rowCount);
      outcomes = Arrays.copyOf(outcomes, capacity);
      sweepKinds = Arrays.copyOf(sweepKinds, capacity);
      processes = Arrays.copyOf(processes, capacity);
      earliestStarts = Arrays.copyOf(earliestStarts, capacity);
      latestEnds = Arrays.copyOf(latestEnds, capacity);
      wallStartMicros = Arrays.copyOf(wallStartMicros, capacity);
      latencyMicros = Arrays.copyOf(latencyMicros, capacity);
      operationOffsets = Arrays.copyOf(operationOffsets, capacity + 1);
    }
  }

  /** Sets the operation count, as {@link #resize} does. */
  public void setOperationCount(int operationCount) {
    this.operationCount = operationCount;
    if (operationCount > kinds.length) {
      int capacity = getGrownCapacity(operationCount);
      kinds = Arrays.copyOf(kinds, capacity);
      queryKinds = Arrays.copyOf(queryKinds, capacity);
      keyIndexes = Arrays.copyOf(keyIndexes, capacity);
      arguments = Arrays.copyOf(arguments, capacity);
    }
  }

  /** Sets the key count, as {@link #resize} does. */
  public void setKeyCount(int keyCount) {
    this.keyCount = keyCount;
    if (keyCount > keys.length) {
      int capacity = getGrownCapacity(keyCount);
      keys = Arrays.copyOf(keys, capacity);
    }
  }

  /** Sets the element count, as {@link #resize} does. */
  public void setElementCount(int elementCount) {
    this.elementCount = elementCount;
    if (elementCount > elements.length) {
      int capacity = getGrownCapacity(elementCount);
      elements = Arrays.copyOf(elements, capacity);
    }
  }

  /** Replaces this block's contents with those of {@code source}. */
  public void copyFrom(TransactionBlock source) {
    resize(source.rowCount, source.operationCount, source.keyCount, source.elementCount);
    System.arraycopy(source.outcomes, 0, outcomes, 0, rowCount);
    System.arraycopy(source.sweepKinds, 0, sweepKinds, 0, rowCount);
    System.arraycopy(source.processes, 0, processes, 0, rowCount);
    System.arraycopy(source.earliestStarts, 0, earliestStarts, 0, rowCount);
    System.arraycopy(source.latestEnds, 0, latestEnds, 0, rowCount);
    System.arraycopy(source.wallStartMicros, 0, wallStartMicros, 0, rowCount);
    System.arraycopy(source.latencyMicros, 0, latencyMicros, 0, rowCount);
    System.arraycopy(source.operationOffsets, 0, operationOffsets, 0, rowCount + 1);
    System.arraycopy(source.kinds, 0, kinds, 0, operationCount);
    System.arraycopy(source.queryKinds, 0, queryKinds, 0, operationCount);
    System.arraycopy(source.keyIndexes, 0, keyIndexes, 0, operationCount);
    System.arraycopy(source.arguments, 0, arguments, 0, operationCount);
    System.arraycopy(source.keys, 0, keys, 0, keyCount);
    System.arraycopy(source.elements, 0, elements, 0, elementCount);
  }

  private static int getGrownCapacity(int count) {
    return (int) Math.min(count * 5L / 4 + 8, Integer.MAX_VALUE - 8);
  }
}
