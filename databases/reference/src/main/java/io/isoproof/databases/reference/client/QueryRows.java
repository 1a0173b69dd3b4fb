package io.isoproof.databases.reference.client;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Query;
import java.util.List;
import java.util.Objects;

/** A node returns a list for each key of a query. The row exists if that list is not empty. */
final class QueryRows {
  private QueryRows() {}

  /** Completes the queries among {@code operations}, whose reads have their results. */
  static void finishQueries(List<MicroOperation> operations) {
    for (MicroOperation operation : operations) {
      if (operation instanceof MicroOperation.Read read && read.getQuery() != null) {
        Query query = read.getQuery();
        long[] elements = Objects.requireNonNull(read.getResult());
        if (elements.length > 0) {
          query.addRow(read.key()).setResult(elements);
        }
        if (read.key() == query.getLastKey()) {
          query.finishResult();
        }
      }
    }
  }
}
