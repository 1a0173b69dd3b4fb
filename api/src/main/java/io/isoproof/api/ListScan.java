package io.isoproof.api;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A bulk read of the final sweep, which visits the rows of one query as the driver returns them, in
 * any order. It stores them as the results of a read-only transaction. A key without a row has an
 * empty list. Owned by the thread that runs it.
 */
public final class ListScan {
  /** A range may hold this many times the requested keys, and still count as dense. */
  private static final int MAX_RANGE_FACTOR = 2;

  private static final long[] NO_ELEMENTS = {};

  private final Transaction transaction;
  private final MicroOperation.Read[] reads;
  private final Predicate<ByteBuffer> isKnownReply;
  private final long[] keys;
  private final boolean[] visited;
  private final List<MicroOperation.Read> extraRows = new ArrayList<>();
  private int nextIndex;
  private @Nullable String unexpectedKey;

  /**
   * Creates a scan that sets the results of {@code transaction}.
   *
   * @param transaction reads one or more distinct keys, and does nothing else
   */
  public ListScan(Transaction transaction) {
    this(transaction, _ -> false);
  }

  /** Creates a scan in which {@code isKnownReply} answers {@link #offerReply}. */
  public ListScan(Transaction transaction, Predicate<ByteBuffer> isKnownReply) {
    this(transaction, sortReads(transaction), isKnownReply);
  }

  private ListScan(
      Transaction transaction,
      MicroOperation.Read[] sortedReads,
      Predicate<ByteBuffer> isKnownReply) {
    this.isKnownReply = isKnownReply;
    this.transaction = transaction;
    reads = sortedReads;
    keys = new long[reads.length];
    visited = new boolean[reads.length];
    for (int index = 0; index < keys.length; index++) {
      keys[index] = reads[index].key();
      if (index > 0 && keys[index] == keys[index - 1]) {
        throw new IllegalArgumentException("transaction reads key " + keys[index] + " twice");
      }
    }
  }

  private static MicroOperation.Read[] sortReads(Transaction transaction) {
    List<MicroOperation> operations = transaction.getOperations();
    if (operations.isEmpty() || !transaction.isReadOnly() || transaction.hasQueries()) {
      throw new IllegalArgumentException(
          "transaction must have one or more reads, and no append or query");
    }
    MicroOperation.Read[] reads = operations.toArray(new MicroOperation.Read[0]);
    Arrays.sort(reads, Comparator.comparingLong(MicroOperation.Read::key));
    return reads;
  }

  /**
   * Returns one or two scans to run instead of this one. Each has only keys of the {@link
   * IndexTable}, or none.
   */
  public List<ListScan> splitByTable() {
    for (long key : keys) {
      if (IndexTable.containsKey(key) != IndexTable.containsKey(keys[0])) {
        return List.of(selectTable(false), selectTable(true));
      }
    }
    return List.of(this);
  }

  private ListScan selectTable(boolean isIndexTable) {
    return new ListScan(
        transaction,
        Arrays.stream(reads)
            .filter(read -> IndexTable.containsKey(read.key()) == isIndexTable)
            .toArray(MicroOperation.Read[]::new),
        _ -> false);
  }

  /** Returns the transaction, for {@link Transaction#setNode} and the like. */
  public Transaction getTransaction() {
    return transaction;
  }

  /** Returns the keys in ascending order, without copying them. */
  public long[] getKeys() {
    return keys;
  }

  public long getFirstKey() {
    return keys[0];
  }

  public long getLastKey() {
    return keys[keys.length - 1];
  }

  /**
   * Returns whether one range query from the first to the last key is the cheaper way to read them.
   * The scan then ignores the other rows of that range.
   */
  public boolean isDenseRange() {
    return keys.length > 1
        && Long.compareUnsigned(getLastKey() - getFirstKey(), (long) MAX_RANGE_FACTOR * keys.length)
            < 0;
  }

  /**
   * Optional, for a client that has the database's whole {@code reply} before it decodes any row.
   * Returns true if another node has answered the same keys with the same bytes, and the rows are
   * not needed again. The client then returns, without a visit or {@link #finishRows}.
   *
   * @param reply must determine all rows, and is read only during this call
   */
  public boolean offerReply(ByteBuffer reply) {
    return isKnownReply.test(reply);
  }

  /** Visits an intact row, without copying {@code elements}. */
  public void visitList(long key, long[] elements) {
    visitRow(key).setResult(elements);
  }

  /**
   * Visits a row, and returns the read on which to set its list or to report corruption. Pass every
   * row: a second one for a key, or one that the query did not select, becomes corruption.
   */
  public MicroOperation.Read visitRow(long key) {
    int index = findIndex(key);
    if (index < 0) {
      if (!isDenseRange() || key < getFirstKey() || key > getLastKey()) {
        visitUnexpectedKey(key);
      }
      return new MicroOperation.Read(key);
    }
    nextIndex = index + 1;
    if (visited[index]) {
      extraRows.add(new MicroOperation.Read(key));
      return extraRows.getLast();
    }
    visited[index] = true;
    return reads[index];
  }

  /** Visits a row whose stored {@code key} was not requested, or is no 64-bit integer. */
  public void visitUnexpectedKey(@Nullable Object key) {
    if (unexpectedKey == null) {
      unexpectedKey = String.valueOf(key);
    }
  }

  /** Call this after the last row. It sets the results of the keys that had none. */
  public void finishRows() {
    for (int index = 0; index < reads.length; index++) {
      if (!visited[index]) {
        reads[index].setResult(NO_ELEMENTS);
      }
    }
    for (MicroOperation.Read row : extraRows) {
      reads[findIndex(row.key())].reportCorruption(
          "the key has a second row, with " + Arrays.toString(row.getResult()));
    }
    if (unexpectedKey != null) {
      reads[0].reportCorruption("the query returned another key: " + unexpectedKey);
    }
  }

  /** Rows usually ascend, so the next key is tried before a search. */
  private int findIndex(long key) {
    return nextIndex < keys.length && keys[nextIndex] == key
        ? nextIndex
        : Arrays.binarySearch(keys, key);
  }
}
