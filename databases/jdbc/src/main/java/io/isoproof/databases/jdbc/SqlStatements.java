package io.isoproof.databases.jdbc;

import io.isoproof.api.MicroOperation;
import io.isoproof.api.Query;
import io.isoproof.api.Transaction;
import io.isoproof.databases.common.ListStatements;
import io.isoproof.databases.common.ListText;
import io.isoproof.databases.common.StoredRow;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The statements of one open transaction. Owned by its thread.
 *
 * @param appendSuffix as in {@link ServerProfile}
 * @param lockClause ends a random half of the reads, because a bug may need both kinds in one
 *     transaction. It may be empty.
 */
record SqlStatements(
    Transaction transaction,
    Connection connection,
    ListTables tables,
    String appendSuffix,
    String lockClause)
    implements ListStatements<SQLException> {
  @Override
  public void appendElement(long key, long value) throws SQLException {
    BoundStatement append = tables.bindAppend(key, value, appendSuffix);
    try (PreparedStatement statement = connection.prepareStatement(append.sql())) {
      append.setParameters(statement);
      if (statement.execute()) {
        try (ResultSet row = statement.getResultSet()) {
          if (row.next()) {
            transaction.setDatabaseTransactionId(row.getString(1));
          }
        }
      }
    }
  }

  @Override
  public void readList(MicroOperation.Read read) throws SQLException {
    StoredRow.setResults(read, selectRows(tables.bindRead(read.key())), ListText::parseElement);
  }

  @Override
  public void executeQuery(Query query) throws SQLException {
    StoredRow.setResults(query, selectRows(tables.bindQuery(query)), ListText::parseElement);
  }

  private List<StoredRow> selectRows(BoundStatement select) throws SQLException {
    boolean isLocking = !lockClause.isEmpty() && ThreadLocalRandom.current().nextBoolean();
    try (PreparedStatement statement =
        connection.prepareStatement(isLocking ? select.sql() + " " + lockClause : select.sql())) {
      select.setParameters(statement);
      List<StoredRow> storedRows = new ArrayList<>();
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          storedRows.add(ListText.splitRow(rows.getObject(1), rows.getString(2)));
        }
      }
      return storedRows;
    }
  }
}
