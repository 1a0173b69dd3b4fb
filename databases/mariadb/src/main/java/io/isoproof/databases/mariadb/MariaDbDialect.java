package io.isoproof.databases.mariadb;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.jdbc.SqlDialect;
import io.isoproof.databases.jdbc.SqlOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.mariadb.jdbc.Configuration;
import org.mariadb.jdbc.Driver;

/** MariaDB's statements and error codes. */
record MariaDbDialect(Cluster cluster) implements SqlDialect {
  private static final int ER_DBACCESS_DENIED_ERROR = 1044;
  private static final int ER_ACCESS_DENIED_ERROR = 1045;
  private static final int ER_BAD_DB_ERROR = 1049;
  private static final int ER_LOCK_DEADLOCK = 1213;
  private static final Map<Integer, String> ERROR_NAMES =
      Map.of(
          1020,
          "ER_CHECKREAD",
          1047,
          "ER_UNKNOWN_COM_ERROR",
          1180,
          "ER_ERROR_DURING_COMMIT",
          1205,
          "ER_LOCK_WAIT_TIMEOUT",
          ER_LOCK_DEADLOCK,
          "ER_LOCK_DEADLOCK");

  static {
    // The driver logs each server error as a warning. The history has them.
    System.getProperties().putIfAbsent("mariadb.logging.disable", "true");
  }

  @Override
  public Connection openConnection(Node node, Duration timeout) throws SQLException {
    Properties properties = SqlOptions.createProperties(cluster);
    properties.setProperty("connectTimeout", Long.toString(timeout.toMillis()));
    properties.setProperty("socketTimeout", Long.toString(timeout.toMillis()));
    Configuration configuration =
        Configuration.parse(SqlOptions.formatUrl("mariadb", node, cluster), properties);
    return Driver.connect(
        configuration.toBuilder().transactionReplay(false).allowLocalInfile(false).build());
  }

  @Override
  public List<String> listSessionStatements(Duration timeout) {
    long timeoutSeconds = Math.ceilDiv(timeout.toMillis(), 1000);
    List<String> statements = new ArrayList<>();
    statements.add("SET SESSION innodb_lock_wait_timeout = " + timeoutSeconds);
    // Releases the locks of a client that a partition has cut off.
    statements.add("SET SESSION idle_transaction_timeout = " + timeoutSeconds);
    for (String option : List.of(MariaDbPlugin.SNAPSHOT_ISOLATION, MariaDbPlugin.SYNC_WAIT)) {
      String value = cluster.getOption(option);
      if (!value.equals(MariaDbPlugin.SERVER_DEFAULT)) {
        statements.add(
            "SET SESSION %s = %d"
                .formatted(option.replace('-', '_'), Boolean.parseBoolean(value) ? 1 : 0));
      }
    }
    return statements;
  }

  @Override
  public String formatCreateTable(String tableName) {
    return """
        CREATE TABLE IF NOT EXISTS %s (id BIGINT PRIMARY KEY, elements LONGTEXT NOT NULL)
        ENGINE = InnoDB
        """
        .formatted(tableName);
  }

  @Override
  public String formatAppend(String tableName) {
    return """
        INSERT INTO %s (id, elements) VALUES (?, ?)
        ON DUPLICATE KEY UPDATE elements = CONCAT(elements, ',', VALUES(elements))
        """
        .formatted(tableName);
  }

  @Override
  public String getPrimaryQuery() {
    return """
        SELECT NOT @@read_only AND (NOT @@wsrep_on OR variable_value = 'ON')
        FROM information_schema.global_status WHERE variable_name = 'wsrep_ready'
        """;
  }

  /** Galera reports a failed certification as a deadlock. */
  @Override
  public boolean isCommitRejection(SQLException error) {
    return error.getErrorCode() == ER_LOCK_DEADLOCK;
  }

  @Override
  public boolean isLoginRejection(SQLException error) {
    return Set.of(ER_DBACCESS_DENIED_ERROR, ER_ACCESS_DENIED_ERROR, ER_BAD_DB_ERROR)
        .contains(error.getErrorCode());
  }

  @Override
  public String describeError(SQLException error) {
    return "%s (%d, SQLSTATE %s)"
        .formatted(
            ERROR_NAMES.getOrDefault(error.getErrorCode(), error.getClass().getSimpleName()),
            error.getErrorCode(),
            error.getSQLState());
  }
}
