package io.isoproof.api;

/**
 * One worker's connection, owned by that worker's virtual thread. It is closed and replaced after
 * an indeterminate result.
 */
public interface Client extends AutoCloseable {
  /**
   * Runs the micro-operations in order in one database transaction, and sets the result of each
   * read. Returning normally means that the transaction committed. Never run it a second time:
   * switch off the driver's retries.
   */
  void executeTransaction(Transaction transaction) throws Exception;

  /**
   * Reads up to {@link #getMaxScanKeyCount} keys for the final sweep. Override it to answer with
   * one query by key: give each row to {@code scan}, and then call {@link ListScan#finishRows}.
   * Errors are classified as those of {@link ListScan#getTransaction()}.
   */
  default void scanLists(ListScan scan) throws Exception {
    executeTransaction(scan.getTransaction());
  }

  /**
   * Returns the most keys that {@link #scanLists} accepts. With 2,000, one call reads a whole range
   * of the sweep.
   */
  default int getMaxScanKeyCount() {
    return 1_000;
  }

  /**
   * Classifies an exception of {@link #executeTransaction}. Return {@link ErrorOutcome#FAILED} only
   * if the transaction can never commit. Decide from error codes and from {@link
   * Transaction#isCommitSent()}, never from message text.
   */
  default ErrorOutcome classifyError(Exception error, Transaction transaction) {
    return ErrorOutcome.INDETERMINATE;
  }

  /**
   * Returns whether {@code error}, which is {@link ErrorOutcome#FAILED}, was caused by a concurrent
   * transaction. The report shows such failures as contention. No verdict depends on it.
   */
  default boolean isConflict(Exception error) {
    return false;
  }

  /**
   * Returns the text that the history stores for {@code error}. Equal texts are stored once, so
   * prefer an error code to a message that contains keys or IDs.
   */
  default String describeError(Exception error) {
    return error.getClass().getSimpleName() + ": " + error.getMessage();
  }

  /** Returns false if the connection is broken. Called after each error, to replace the client. */
  default boolean isConnected() {
    return true;
  }

  @Override
  default void close() {}
}
