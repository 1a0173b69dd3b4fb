package io.isoproof.api;

import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads of consecutive keys that a client answers with one statement. They are consecutive
 * operations of their transaction. Owned by the thread that runs the transaction.
 *
 * <pre>{@code
 * case Read read when read.getQuery() != null -> {
 *   Query query = read.getQuery();
 *   if (query.startsWith(read)) {
 *     for (Row row : selectRows(query)) {
 *       query.addRow(row.key()).setResult(row.elements());
 *     }
 *     query.finishResult();
 *   }
 * }
 * }</pre>
 */
public final class Query {
  private final ReadPattern pattern;
  private final List<MicroOperation.Read> reads;
  private final int[] rowCounts;
  private @Nullable Long unexpectedKey;
  private boolean isFinished;

  /**
   * @throws IllegalArgumentException if an index query's keys are not one bucket of the {@link
   *     IndexTable}
   */
  public Query(ReadPattern pattern, long firstKey, int keyCount) {
    boolean isBucket =
        IndexTable.containsKey(firstKey)
            && firstKey % IndexTable.BUCKET_SIZE == 0
            && keyCount == IndexTable.BUCKET_SIZE;
    if (keyCount < 1 || (pattern == ReadPattern.SECONDARY_INDEX && !isBucket)) {
      throw new IllegalArgumentException(
          "a %s query cannot select keyCount %d from firstKey %d"
              .formatted(pattern.getKeyword(), keyCount, firstKey));
    }
    this.pattern = pattern;
    rowCounts = new int[keyCount];
    reads =
        LongStream.range(firstKey, firstKey + keyCount)
            .mapToObj(key -> new MicroOperation.Read(key, this))
            .toList();
  }

  public ReadPattern getPattern() {
    return pattern;
  }

  /** Returns the reads, by ascending key. */
  public List<MicroOperation.Read> getReads() {
    return reads;
  }

  public long getFirstKey() {
    return reads.getFirst().key();
  }

  /** Returns the highest key, inclusive. */
  public long getLastKey() {
    return reads.getLast().key();
  }

  /** Returns the bucket that a {@link ReadPattern#SECONDARY_INDEX} query selects. */
  public long getBucket() {
    return IndexTable.findBucket(getFirstKey());
  }

  /** Returns whether {@code read} is the operation at which a client runs the statement. */
  public boolean startsWith(MicroOperation.Read read) {
    return reads.getFirst().equals(read);
  }

  /**
   * Registers a row of the statement's result, in any order, and returns the read on which to set
   * its list. Pass every row: a second one for a key, or one for another key, becomes corruption.
   */
  public MicroOperation.Read addRow(long key) {
    if (key < getFirstKey() || key > getLastKey()) {
      unexpectedKey = key;
      return new MicroOperation.Read(key);
    }
    int index = (int) (key - getFirstKey());
    return ++rowCounts[index] == 1 ? reads.get(index) : new MicroOperation.Read(key);
  }

  /** Ends the result. Each key without a row gets the empty list, as a missing row. */
  public void finishResult() {
    isFinished = true;
    for (int index = 0; index < rowCounts.length; index++) {
      if (rowCounts[index] == 0) {
        reads.get(index).setMissingRow();
      } else if (rowCounts[index] > 1) {
        reads.get(index).reportCorruption(describeRows(rowCounts[index] + " rows for the key"));
      }
    }
    if (unexpectedKey != null) {
      reads.getFirst().reportCorruption(describeRows("a row for key " + unexpectedKey));
    }
  }

  /** Returns whether {@link #finishResult} has been called. */
  public boolean isFinished() {
    return isFinished;
  }

  private String describeRows(String rows) {
    return "a " + pattern.getKeyword() + " query returned " + rows;
  }
}
