package io.isoproof.databases.postgresql;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.jdbc.SqlDialect;
import io.isoproof.databases.jdbc.SqlOptions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;

/** PostgreSQL's statements and SQLSTATE codes. */
record PostgreSqlDialect(Cluster cluster) implements SqlDialect {
  private static final String SERIALIZATION_FAILURE = "40001";
  private static final String DEADLOCK_DETECTED = "40P01";
  private static final String INVALID_AUTHORIZATION_CLASS = "28";
  private static final String INVALID_CATALOG_NAME = "3D000";
  private static final Map<String, String> ERROR_NAMES =
      Map.of(
          SERIALIZATION_FAILURE,
          "serialization_failure",
          DEADLOCK_DETECTED,
          "deadlock_detected",
          "08006",
          "connection_failure",
          "25P03",
          "idle_in_transaction_session_timeout",
          "55P03",
          "lock_not_available",
          "57P01",
          "admin_shutdown");

  @Override
  public Connection openConnection(Node node, Duration timeout) throws SQLException {
    String timeoutSeconds = Long.toString(Math.ceilDiv(timeout.toMillis(), 1000));
    Properties properties = SqlOptions.createProperties(cluster);
    properties.setProperty("connectTimeout", timeoutSeconds);
    properties.setProperty("socketTimeout", timeoutSeconds);
    properties.setProperty("ApplicationName", "isoproof");
    return DriverManager.getConnection(
        SqlOptions.formatUrl("postgresql", node, cluster), properties);
  }

  @Override
  public List<String> listSessionStatements(Duration timeout) {
    return List.of(
        "SET lock_timeout = " + timeout.toMillis(),
        // Releases the locks of a client that a partition has cut off.
        "SET idle_in_transaction_session_timeout = " + timeout.toMillis(),
        // A plan cached for the empty table would scan it, and take a predicate lock on all of it.
        "SET enable_seqscan = off");
  }

  @Override
  public String formatCreateTable(String tableName) {
    return "CREATE TABLE IF NOT EXISTS %s (id bigint PRIMARY KEY, elements text NOT NULL)"
        .formatted(tableName);
  }

  @Override
  public String formatAppend(String tableName) {
    return """
        INSERT INTO %s AS stored (id, elements) VALUES (?, ?)
        ON CONFLICT (id) DO UPDATE SET elements = stored.elements || ',' || excluded.elements
        """
        .formatted(tableName);
  }

  @Override
  public String getPrimaryQuery() {
    return "SELECT NOT pg_is_in_recovery()";
  }

  @Override
  public boolean isCommitRejection(SQLException error) {
    return getState(error).equals(SERIALIZATION_FAILURE)
        || getState(error).equals(DEADLOCK_DETECTED);
  }

  @Override
  public boolean isLoginRejection(SQLException error) {
    return getState(error).startsWith(INVALID_AUTHORIZATION_CLASS)
        || getState(error).equals(INVALID_CATALOG_NAME);
  }

  @Override
  public String describeError(SQLException error) {
    return ERROR_NAMES.getOrDefault(getState(error), "SQLSTATE") + " (" + getState(error) + ")";
  }

  private static String getState(SQLException error) {
    return Objects.requireNonNullElse(error.getSQLState(), "none");
  }
}
