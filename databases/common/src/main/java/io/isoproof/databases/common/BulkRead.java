package io.isoproof.databases.common;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Transaction;
import java.util.List;
import java.util.Map;

/** A read-only transaction that a client answers with one query, as in the final sweep. */
public final class BulkRead {
  /** Shorter transactions use one query for each read, because a single query hides read skew. */
  private static final int MIN_OPERATION_COUNT = 32;

  private BulkRead() {}

  public static boolean isBulkRead(Transaction transaction) {
    return transaction.getOperations().size() >= MIN_OPERATION_COUNT && transaction.isReadOnly();
  }

  public static List<Long> listKeys(Transaction transaction) {
    return transaction.getOperations().stream().map(MicroOperation::key).toList();
  }

  /** Sets each read's result. A key that is not in {@code elementsByKey} has an empty list. */
  public static void setResults(Transaction transaction, Map<Long, long[]> elementsByKey) {
    for (MicroOperation operation : transaction.getOperations()) {
      ((MicroOperation.Read) operation)
          .setResult(elementsByKey.getOrDefault(operation.key(), new long[0]));
    }
  }
}
