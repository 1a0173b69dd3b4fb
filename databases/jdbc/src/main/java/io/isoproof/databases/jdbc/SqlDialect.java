package io.isoproof.databases.jdbc;

import io.isoproof.api.Node;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;

/**
 * What differs between SQL databases. The run's table has the columns {@code id} and {@code
 * elements}, which holds a list as comma-separated text. Implementations are immutable.
 */
public interface SqlDialect {
  /** Opens a connection to {@code node} alone, with no failover and no replay of transactions. */
  Connection openConnection(Node node, Duration timeout) throws SQLException;

  /** Returns the statements that configure a worker's session. */
  List<String> listSessionStatements(Duration timeout);

  /** Returns an idempotent statement that creates the table. */
  String formatCreateTable(String tableName);

  /** Returns an upsert whose parameters are the key and the element's text. */
  String formatAppend(String tableName);

  /** Returns a query whose result is true if the node accepts writes. */
  String getPrimaryQuery();

  /** Returns whether {@code error}, as the reply to COMMIT, means that the transaction aborted. */
  boolean isCommitRejection(SQLException error);

  /** Returns whether {@code error} means that the user, password or database is wrong. */
  boolean isLoginRejection(SQLException error);

  /** Returns the error's code and, for a common one, its name. */
  String describeError(SQLException error);
}
