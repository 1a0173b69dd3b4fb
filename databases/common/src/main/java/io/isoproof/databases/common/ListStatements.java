package io.isoproof.databases.common;

import io.isoproof.api.IndexTable;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Query;
import io.isoproof.api.Transaction;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The statements on a run's two tables, inside one open database transaction.
 *
 * @param <E> the driver's exception
 */
public interface ListStatements<E extends Exception> {
  void appendElement(long key, long value) throws E;

  /** Sets the results of {@code reads}, whose keys are in one table, with one statement. */
  void readLists(List<MicroOperation.Read> reads) throws E;

  void executeQuery(Query query) throws E;

  /** Runs the operations of {@code transaction} in order, with their pauses. */
  default void executeOperations(Transaction transaction) throws E, InterruptedException {
    if (BulkRead.isBulkRead(transaction)) {
      for (List<MicroOperation.Read> reads :
          BulkRead.listReads(transaction).stream()
              .collect(Collectors.groupingBy(read -> IndexTable.containsKey(read.key())))
              .values()) {
        readLists(reads);
      }
      return;
    }
    for (MicroOperation operation : transaction.getOperations()) {
      transaction.pauseBefore(operation);
      switch (operation) {
        case MicroOperation.Append(long key, long value) -> appendElement(key, value);
        case MicroOperation.Read read -> {
          Query query = read.getQuery();
          if (query == null) {
            readLists(List.of(read));
          } else if (query.startsWith(read)) {
            executeQuery(query);
          }
        }
      }
    }
  }
}
