package io.isoproof.databases.common;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Transaction;
import java.util.List;

/** A read-only transaction that a client answers with one query, as in the final sweep. */
public final class BulkRead {
  /** Shorter transactions use one query for each read, because a single query hides read skew. */
  private static final int MIN_OPERATION_COUNT = 32;

  private BulkRead() {}

  public static boolean isBulkRead(Transaction transaction) {
    return transaction.getOperations().size() >= MIN_OPERATION_COUNT
        && transaction.isReadOnly()
        && !transaction.hasQueries()
        && !transaction.hasPauses();
  }

  public static List<MicroOperation.Read> listReads(Transaction transaction) {
    return transaction.getOperations().stream().map(MicroOperation.Read.class::cast).toList();
  }
}
