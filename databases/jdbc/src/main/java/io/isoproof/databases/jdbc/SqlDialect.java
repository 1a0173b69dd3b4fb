package io.isoproof.databases.jdbc;

import io.isoproof.api.Node;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * What differs between SQL databases. Both of a run's tables have the columns {@code id} and {@code
 * elements}, which holds a list as comma-separated text. The index table also has {@code bucket}.
 * Implementations are immutable.
 */
public interface SqlDialect {
  /** Opens a connection to {@code node} alone, with no failover and no replay of transactions. */
  Connection openConnection(Node node, Duration timeout) throws SQLException;

  /**
   * Queries the server, without changing its session.
   *
   * @param timeout the limit for each transaction
   * @throws IllegalArgumentException if the server lacks a setting that an option requests
   */
  ServerProfile inspectServer(Statement statement, Duration timeout) throws SQLException;

  /** Returns whether the server takes part in replication as its role requires. */
  boolean isRecovered(Statement statement) throws SQLException;

  /**
   * Checks that all of {@code primaries}, which are two or more, may get writes.
   *
   * @throws IllegalArgumentException if one of them may be a replica that is not read-only
   */
  default void requireMultiplePrimaries(List<Node> primaries) throws SQLException {}

  /** Returns idempotent statements that create both tables and the secondary index. */
  List<String> listCreateStatements(String tableName, String indexTableName);

  /**
   * Returns an upsert that inserts {@code row}, a column list with VALUES, or else concatenates.
   */
  String formatAppend(String tableName, String row);

  /** Returns the FROM item for a condition on {@code id} in the index table. */
  default String formatPrimaryKeyAccess(String indexTableName) {
    return indexTableName;
  }

  /** Returns the FROM item with which the secondary index answers a condition on {@code bucket}. */
  default String formatIndexAccess(String indexTableName) {
    return indexTableName;
  }

  /** Returns the clause with which a SELECT takes shared locks. */
  String getShareLockClause();

  /** Returns whether {@code error} means that the user, password or database is wrong. */
  boolean isLoginRejection(SQLException error);

  /** Returns the remedy if {@code error} means that the connection parameters prevent a login. */
  default Optional<String> findLoginRemedy(SQLException error) {
    return Optional.empty();
  }

  /** Returns whether {@code error} means that the server is a replica or otherwise read-only. */
  boolean isReadOnlyRejection(SQLException error);

  /** Returns whether a concurrent transaction caused {@code error}. */
  boolean isConflict(SQLException error);

  /** Returns the error's code and, for a common one, its name. */
  String describeError(SQLException error);
}
