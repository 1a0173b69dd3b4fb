package io.isoproof.benchmarks.forwarding;

import io.isoproof.api.Client;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.IndexTable;
import io.isoproof.api.ListScan;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Transaction;

/** A client that leaves everything but the execution of transactions to another. */
public interface ForwardingClient extends Client {
  Client delegate();

  /**
   * Returns whether the current thread runs {@code transaction} to compare a node's secondary index
   * with its table. The history does not have those reads. A client cannot tell them from a reread
   * of the same keys, so this examines the caller.
   */
  static boolean isIndexComparison(Transaction transaction) {
    return transaction.getOperations().stream()
            .allMatch(
                read -> read instanceof MicroOperation.Read && IndexTable.containsKey(read.key()))
        && StackWalker.getInstance()
            .walk(
                frames ->
                    frames.anyMatch(frame -> frame.getClassName().endsWith(".IndexComparison")));
  }

  /** Returns a scan like {@code scan} that also decodes a reply which the worker knows. */
  static ListScan createDecodingScan(ListScan scan) {
    return new ListScan(
        scan.getTransaction(),
        reply -> {
          var _ = scan.offerReply(reply);
          return false;
        });
  }

  @Override
  default ErrorOutcome classifyError(Exception error, Transaction transaction) {
    return delegate().classifyError(error, transaction);
  }

  @Override
  default boolean isConflict(Exception error) {
    return delegate().isConflict(error);
  }

  @Override
  default String describeError(Exception error) {
    return delegate().describeError(error);
  }

  @Override
  default boolean isConnected() {
    return delegate().isConnected();
  }

  @Override
  default void close() {
    delegate().close();
  }
}
