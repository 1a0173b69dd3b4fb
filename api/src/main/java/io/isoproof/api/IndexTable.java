package io.isoproof.api;

/**
 * The second table of a plugin that declares {@link ReadPattern#SECONDARY_INDEX}. Its rows have the
 * key, the bucket, and the list as a string. A secondary index on the bucket and that string makes
 * each append move an index entry, and lets the index alone answer a query.
 *
 * <p>Every read and append of a key for which {@link #containsKey} is true must use this table,
 * also in the final sweep. Other plugins store those keys like any other.
 */
public final class IndexTable {
  /** The number of consecutive keys in a bucket. */
  public static final int BUCKET_SIZE = 4;

  /**
   * A list's string may have this length. A longer one may fail its transaction, but is not cut.
   */
  public static final int MAX_LIST_BYTES = 1_000;

  /** The table's lowest key, which begins a bucket. The next 500 million keys belong to it too. */
  public static final long FIRST_KEY = 600_500_000_000L;

  private static final long KEYS_PER_CLUSTER = 1L << 40;
  private static final long END_KEY = 1_000_000_000_000L;
  private static final long KEYS_PER_LANE = 1_000_000_000;

  private IndexTable() {}

  /** The table has the upper half of each lane of the workload's keys. */
  public static boolean containsKey(long key) {
    long offset = key % KEYS_PER_CLUSTER;
    return offset >= FIRST_KEY && offset < END_KEY && offset % KEYS_PER_LANE >= KEYS_PER_LANE / 2;
  }

  /** Returns the value of the bucket column in the row of {@code key}. */
  public static long findBucket(long key) {
    return key / BUCKET_SIZE;
  }
}
