package io.isoproof.checker;

/**
 * Counts that describe a history. They do not depend on the thread count or the memory limit.
 *
 * @param indeterminateCommittedCount indeterminate transactions with an append that a read returned
 * @param sweepTransactionCount ok transactions of the final sweep
 * @param readCount reads of ok transactions
 * @param appendCount appends of committed transactions
 * @param unreadAppendCount appends of committed transactions that no read returned
 * @param dependencyCount direct ww, wr and rw dependencies that the checker inferred
 * @param staleReadCount reads that lack an append whose transaction has a lower rank than the
 *     reader, which means that the two overlapped or that the snapshot was old
 */
public record CheckStatistics(
    long transactionCount,
    long okCount,
    long failCount,
    long indeterminateCount,
    long indeterminateCommittedCount,
    long sweepTransactionCount,
    long keyCount,
    long readCount,
    long appendCount,
    long unreadAppendCount,
    long dependencyCount,
    long staleReadCount) {
  public static final CheckStatistics ZERO =
      new CheckStatistics(0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0);

  /** Returns the statistics of two histories that share no key. */
  public CheckStatistics addCounts(CheckStatistics other) {
    return new CheckStatistics(
        transactionCount + other.transactionCount,
        okCount + other.okCount,
        failCount + other.failCount,
        indeterminateCount + other.indeterminateCount,
        indeterminateCommittedCount + other.indeterminateCommittedCount,
        sweepTransactionCount + other.sweepTransactionCount,
        keyCount + other.keyCount,
        readCount + other.readCount,
        appendCount + other.appendCount,
        unreadAppendCount + other.unreadAppendCount,
        dependencyCount + other.dependencyCount,
        staleReadCount + other.staleReadCount);
  }

  /** Returns the fraction of reads that raced with an append to their key, from 0 to 1. */
  public double getContention() {
    return readCount == 0 ? 0 : (double) staleReadCount / readCount;
  }
}
