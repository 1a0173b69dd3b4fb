package io.isoproof.databases.postgresql;

import io.isoproof.api.Cluster;
import io.isoproof.api.IndexTable;
import io.isoproof.api.Node;
import io.isoproof.databases.jdbc.ServerProfile;
import io.isoproof.databases.jdbc.SqlDialect;
import io.isoproof.databases.jdbc.SqlOptions;
import io.isoproof.databases.jdbc.WriteAccess;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;

/** PostgreSQL's statements and SQLSTATE codes. */
record PostgreSqlDialect(Cluster cluster) implements SqlDialect {
  private static final String SERIALIZATION_FAILURE = "40001";
  private static final String DEADLOCK_DETECTED = "40P01";
  private static final String LOCK_NOT_AVAILABLE = "55P03";
  private static final String INVALID_AUTHORIZATION_CLASS = "28";
  private static final String INVALID_CATALOG_NAME = "3D000";
  private static final String READ_ONLY_SQL_TRANSACTION = "25006";
  private static final String PROTOCOL_VIOLATION = "08P01";

  /** PgBouncer gives all of its errors {@link #PROTOCOL_VIOLATION}, the transient ones too. */
  private static final Pattern POOLER_LOGIN_REJECTION =
      Pattern.compile("authentication failed|no such database|no such user");

  /** A replica's reply to SERIALIZABLE. */
  private static final String FEATURE_NOT_SUPPORTED = "0A000";

  /**
   * PostgreSQL's own {@code version()}. Compatible servers differ: YugabyteDB has "15.12-YB-2.25"
   * as its number, and others add their name in parentheses or at the end.
   */
  private static final Pattern POSTGRESQL_VERSION =
      Pattern.compile(
          "PostgreSQL [0-9.]+((devel|beta|rc)[0-9]*)?( \\((Debian|Ubuntu|Homebrew)[^)]*\\))?( on \\S+)?, compiled by .*, [0-9]+-bit");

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
          LOCK_NOT_AVAILABLE,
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
    // A named prepared statement would stay in a pooled session, and collide with other clients'.
    properties.setProperty("prepareThreshold", "0");
    return DriverManager.getConnection(
        SqlOptions.formatUrl("postgresql", node, cluster), properties);
  }

  @Override
  public ServerProfile inspectServer(Statement statement, Duration timeout) throws SQLException {
    try (ResultSet row =
        statement.executeQuery("SELECT version(), current_setting('transaction_read_only')")) {
      row.next();
      return createProfile(row.getString(1), row.getString(2).equals("on"), timeout);
    }
  }

  ServerProfile createProfile(String version, boolean replica, Duration timeout) {
    return createProfile(POSTGRESQL_VERSION.matcher(version).matches(), replica, timeout);
  }

  ServerProfile createProfile(boolean isPostgreSql, boolean replica, Duration timeout) {
    WriteAccess access = replica ? WriteAccess.NONE : WriteAccess.PRIMARY;
    String level = SqlOptions.formatIsolationLevel(cluster);
    // A replica refuses SERIALIZABLE. At that level, it gets only the pinned reads of the sweep.
    String setIsolation =
        "SET TRANSACTION ISOLATION LEVEL "
            + (replica && level.equals("SERIALIZABLE") ? "REPEATABLE READ" : level);
    if (!isPostgreSql) {
      // Another server may lack PostgreSQL's settings, and may commit despite any error.
      return new ServerProfile(access, List.of(setIsolation), Set.of(), "");
    }
    return new ServerProfile(
        access,
        List.of(
            setIsolation,
            "SET LOCAL lock_timeout = " + timeout.toMillis(),
            // Releases the locks of a client that a partition has cut off.
            "SET LOCAL idle_in_transaction_session_timeout = " + timeout.toMillis(),
            // A scan of the small table would take a predicate lock on all of it.
            "SET LOCAL enable_seqscan = off",
            // A bitmap scan would return the table's copy of a list, and not that of the index.
            "SET LOCAL enable_bitmapscan = off"),
        Set.of(SERIALIZATION_FAILURE, DEADLOCK_DETECTED),
        "RETURNING txid_current()");
  }

  /**
   * Only a user with the role {@code pg_read_all_settings} can see that a replica should stream.
   */
  @Override
  public boolean isRecovered(Statement statement) throws SQLException {
    return !POSTGRESQL_VERSION.matcher(queryText(statement, "SELECT version()")).matches()
        || queryText(
                statement,
                """
                SELECT CASE
                  WHEN pg_is_in_recovery() AND EXISTS (
                    SELECT FROM pg_settings WHERE name = 'primary_conninfo' AND setting <> '')
                  THEN EXISTS (
                    SELECT FROM pg_stat_wal_receiver WHERE status = 'streaming' OR status IS NULL)
                  ELSE true END::text
                """)
            .equals("true");
  }

  private static String queryText(Statement statement, String sql) throws SQLException {
    try (ResultSet row = statement.executeQuery(sql)) {
      row.next();
      return row.getString(1);
    }
  }

  @Override
  public List<String> listCreateStatements(String tableName, String indexTableName) {
    return List.of(
        """
        CREATE TABLE IF NOT EXISTS %s
          (id bigint PRIMARY KEY, elements varchar(%d) NOT NULL, bucket bigint NOT NULL)
        """
            .formatted(indexTableName, IndexTable.MAX_LIST_BYTES),
        // Not every compatible server has INCLUDE.
        "CREATE INDEX IF NOT EXISTS %1$s_bucket ON %1$s (bucket, elements, id)"
            .formatted(indexTableName),
        // It is last, so a replica that has this table has the index too.
        "CREATE TABLE IF NOT EXISTS %s (id bigint PRIMARY KEY, elements text NOT NULL)"
            .formatted(tableName));
  }

  @Override
  public String formatAppend(String tableName, String row) {
    return """
        INSERT INTO %s AS stored %s
        ON CONFLICT (id) DO UPDATE SET elements = stored.elements || ',' || excluded.elements
        """
        .formatted(tableName, row);
  }

  @Override
  public String getShareLockClause() {
    return "FOR SHARE";
  }

  @Override
  public boolean isLoginRejection(SQLException error) {
    return getState(error).startsWith(INVALID_AUTHORIZATION_CLASS)
        || getState(error).equals(INVALID_CATALOG_NAME)
        || (getState(error).equals(PROTOCOL_VIOLATION)
            && POOLER_LOGIN_REJECTION.matcher(String.valueOf(error.getMessage())).find());
  }

  @Override
  public boolean isReadOnlyRejection(SQLException error) {
    return Set.of(READ_ONLY_SQL_TRANSACTION, FEATURE_NOT_SUPPORTED).contains(getState(error));
  }

  @Override
  public boolean isConflict(SQLException error) {
    return Set.of(SERIALIZATION_FAILURE, DEADLOCK_DETECTED, LOCK_NOT_AVAILABLE)
        .contains(getState(error));
  }

  @Override
  public String describeError(SQLException error) {
    return ERROR_NAMES.getOrDefault(getState(error), "SQLSTATE") + " (" + getState(error) + ")";
  }

  private static String getState(SQLException error) {
    return Objects.requireNonNullElse(error.getSQLState(), "none");
  }
}
