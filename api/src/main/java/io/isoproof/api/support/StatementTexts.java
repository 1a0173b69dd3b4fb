package io.isoproof.api.support;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Query;
import io.isoproof.api.StatementFormatter.Statement;
import io.isoproof.api.Transaction;
import java.util.ArrayList;
import java.util.List;

/**
 * The texts of a {@link io.isoproof.api.StatementFormatter} with a statement for each operation.
 */
public interface StatementTexts {
  String formatAppend(long key, long value);

  String formatRead(long key);

  String formatQuery(Query query);

  /** Returns a statement for each append, each read by key and each query, in order. */
  default List<Statement> formatOperations(Transaction transaction) {
    List<Statement> statements = new ArrayList<>();
    for (MicroOperation operation : transaction.getOperations()) {
      switch (operation) {
        case MicroOperation.Append(long key, long value) ->
            statements.add(new Statement(formatAppend(key, value)));
        case MicroOperation.Read read -> {
          Query query = read.getQuery();
          if (query == null) {
            statements.add(new Statement(formatRead(read.key()), List.of(read)));
          } else if (query.startsWith(read)) {
            statements.add(new Statement(formatQuery(query), query.getReads()));
          }
        }
      }
    }
    return statements;
  }
}
