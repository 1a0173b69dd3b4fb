package io.isoproof.databases.common;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Query;
import io.isoproof.api.Transaction;

/**
 * The statements on a run's two tables, inside one open database transaction.
 *
 * @param <E> the driver's exception
 */
public interface ListStatements<E extends Exception> {
  void appendElement(long key, long value) throws E;

  void readList(MicroOperation.Read read) throws E;

  void executeQuery(Query query) throws E;

  /** Runs the operations of {@code transaction} in order, with their pauses. */
  default void executeOperations(Transaction transaction) throws E, InterruptedException {
    for (MicroOperation operation : transaction.getOperations()) {
      transaction.pauseBefore(operation);
      switch (operation) {
        case MicroOperation.Append(long key, long value) -> appendElement(key, value);
        case MicroOperation.Read read -> {
          Query query = read.getQuery();
          if (query == null) {
            readList(read);
          } else if (query.startsWith(read)) {
            executeQuery(query);
          }
        }
      }
    }
  }
}
