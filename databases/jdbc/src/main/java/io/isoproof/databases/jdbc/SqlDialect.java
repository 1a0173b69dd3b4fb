package io.isoproof.databases.jdbc;

import io.isoproof.api.Node;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * What differs between SQL databases. The run's table has the columns {@code id} and {@code
 * elements}, which holds a list as comma-separated text. Implementations are immutable.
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

  /** Returns an idempotent statement that creates the table. */
  String formatCreateTable(String tableName);

  /** Returns an upsert whose parameters are the key and the element's text. */
  String formatAppend(String tableName);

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
