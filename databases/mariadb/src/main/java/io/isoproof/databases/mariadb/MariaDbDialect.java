package io.isoproof.databases.mariadb;

import io.isoproof.api.Cluster;
import io.isoproof.api.IndexTable;
import io.isoproof.api.Node;
import io.isoproof.databases.jdbc.ServerProfile;
import io.isoproof.databases.jdbc.SqlDialect;
import io.isoproof.databases.jdbc.SqlOptions;
import io.isoproof.databases.jdbc.WriteAccess;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import org.mariadb.jdbc.Configuration;
import org.mariadb.jdbc.Driver;

/** The statements and error codes of MariaDB, MySQL and compatible servers. */
record MariaDbDialect(Cluster cluster) implements SqlDialect {
  /** The connection parameters that {@link #openConnection} overrides. */
  static final Map<String, String> FIXED_PARAMETERS =
      Map.of("transactionReplay", "false", "allowLocalInfile", "false");

  private static final int ER_CHECKREAD = 1020;
  private static final int ER_DBACCESS_DENIED_ERROR = 1044;
  private static final int ER_ACCESS_DENIED_ERROR = 1045;
  private static final int ER_BAD_DB_ERROR = 1049;
  private static final int ER_LOCK_WAIT_TIMEOUT = 1205;
  private static final int ER_LOCK_DEADLOCK = 1213;
  private static final int ER_OPTION_PREVENTS_STATEMENT = 1290;
  private static final int ER_CANT_EXECUTE_IN_READ_ONLY_TRANSACTION = 1792;
  private static final int ER_READ_ONLY_MODE = 1836;

  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(10);

  /** The status variable that is equal on the members of a Galera cluster, and else empty. */
  private static final String CLUSTER_ID = "wsrep_cluster_state_uuid";

  /** The bits of {@code wsrep_sync_wait} for reads and BEGIN (1), updates (2) and inserts (4). */
  private static final int SYNC_WAIT_MASK = 1 | 2 | 4;

  /** The {@code wsrep_local_state} of a node that neither receives nor donates a state transfer. */
  private static final String SYNCED_STATE = "4";

  /** Each makes a server refuse writes. Aurora's readers have only the second. */
  private static final List<String> READ_ONLY_VARIABLES =
      List.of("read_only", "innodb_read_only", "tx_read_only", "transaction_read_only");

  private static final Map<Integer, String> ERROR_NAMES =
      Map.of(
          ER_CHECKREAD,
          "ER_CHECKREAD",
          1047,
          "ER_UNKNOWN_COM_ERROR",
          1180,
          "ER_ERROR_DURING_COMMIT",
          ER_LOCK_WAIT_TIMEOUT,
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
  public ServerProfile inspectServer(Statement statement, Duration timeout) throws SQLException {
    Map<String, String> variables =
        queryValues(
            statement,
            """
            SHOW GLOBAL VARIABLES WHERE variable_name IN ('read_only', 'innodb_read_only',
              'tx_read_only', 'transaction_read_only', 'wsrep_on', 'wsrep_sync_wait',
              'innodb_snapshot_isolation', 'innodb_lock_wait_timeout', 'idle_transaction_timeout')
            """);
    boolean isReplica =
        READ_ONLY_VARIABLES.stream()
            .anyMatch(name -> !variables.getOrDefault(name, "OFF").matches("OFF|0"));
    List<String> beginStatements = listBeginStatements(variables.keySet(), isReplica, timeout);
    return createProfile(
        isReplica ? WriteAccess.NONE : inspectWritableServer(statement, variables),
        beginStatements);
  }

  /** Returns the profile of a primary of MariaDB or MySQL, as {@code version} names it. */
  ServerProfile createTypicalProfile(String version, Duration timeout) {
    Set<String> variables =
        version.contains("MariaDB")
            ? Set.of(
                "tx_read_only",
                "wsrep_sync_wait",
                "innodb_snapshot_isolation",
                "innodb_lock_wait_timeout",
                "idle_transaction_timeout")
            : Set.of("transaction_read_only", "wsrep_sync_wait", "innodb_lock_wait_timeout");
    return createProfile(
        WriteAccess.PRIMARY, listBeginStatements(variables, /* isReplica= */ false, timeout));
  }

  /**
   * These servers have no variables of transaction scope. Their proxies track session variables.
   */
  private List<String> listBeginStatements(
      Set<String> variables, boolean isReplica, Duration timeout) {
    List<String> beginStatements = new ArrayList<>();
    List<String> assignments = listAssignments(variables, timeout);
    if (!isReplica && cluster.nodes().size() > 1) {
      // A demoted primary's read_only does not stop a privileged account, but this does.
      assignments.add(
          (variables.contains("tx_read_only") ? "tx_read_only" : "transaction_read_only")
              + " = (CAST(@@global.read_only AS CHAR) NOT IN ('0', 'OFF'))");
    }
    if (!assignments.isEmpty()) {
      beginStatements.add("SET SESSION " + String.join(", ", assignments));
    }
    beginStatements.add(
        "SET SESSION TRANSACTION ISOLATION LEVEL " + SqlOptions.formatIsolationLevel(cluster));
    beginStatements.add("START TRANSACTION");
    return beginStatements;
  }

  private static ServerProfile createProfile(WriteAccess access, List<String> beginStatements) {
    // No reply to COMMIT proves an abort. InnoDB alone reports conflicts before the commit, and
    // Galera can answer ER_LOCK_DEADLOCK for a transaction that it has replicated.
    return new ServerProfile(access, beginStatements, Set.of(), "");
  }

  /** MySQL lacks {@code Slaves_running}, and does not show an ordinary user that it replicates. */
  private WriteAccess inspectWritableServer(Statement statement, Map<String, String> variables)
      throws SQLException {
    if (cluster.nodes().size() == 1
        || "ON".equals(variables.get("wsrep_on"))
        || Boolean.parseBoolean(cluster.getOption(MariaDbPlugin.MULTI_PRIMARY))) {
      return WriteAccess.PRIMARY;
    }
    return queryValues(statement, "SHOW GLOBAL STATUS LIKE 'Slaves_running'").values().stream()
            .allMatch("0"::equals)
        ? WriteAccess.UNCONFIRMED
        : WriteAccess.REPLICATING;
  }

  /** A Galera node accepts connections while it joins, and outside the primary component. */
  @Override
  public boolean isRecovered(Statement statement) throws SQLException {
    Map<String, String> variables =
        queryValues(
            statement, "SHOW VARIABLES WHERE variable_name IN ('wsrep_on', 'wsrep_desync')");
    if (!"ON".equals(variables.get("wsrep_on"))) {
      return true;
    }
    Map<String, String> status =
        queryValues(
            statement, "SHOW STATUS WHERE variable_name IN ('wsrep_ready', 'wsrep_local_state')");
    return "ON".equals(status.get("wsrep_ready"))
        && (SYNCED_STATE.equals(status.get("wsrep_local_state"))
            || "ON".equals(variables.get("wsrep_desync")));
  }

  /**
   * A replica accepts writes by default, and one that conflicts stops its replication. Not every
   * server shows an ordinary user that it is a replica, so the test file must rule that out.
   */
  @Override
  public void requireMultiplePrimaries(List<Node> primaries) throws SQLException {
    if (Boolean.parseBoolean(cluster.getOption(MariaDbPlugin.MULTI_PRIMARY))) {
      return;
    }
    Set<String> clusterIds = new HashSet<>();
    for (Node node : primaries) {
      try (Connection connection = openConnection(node, STATUS_TIMEOUT);
          Statement statement = connection.createStatement()) {
        clusterIds.add(
            queryValues(statement, "SHOW GLOBAL STATUS LIKE '" + CLUSTER_ID + "'")
                .getOrDefault(CLUSTER_ID, ""));
      }
    }
    if (clusterIds.size() > 1 || clusterIds.contains("")) {
      throw new IllegalArgumentException(
          "%s all accept writes, but are not one Galera cluster. Writes to a replica can stop its replication, so set read_only on each replica. If all are primaries, set the option '%s: true'."
              .formatted(
                  primaries.stream().map(Node::formatAddress).toList(),
                  MariaDbPlugin.MULTI_PRIMARY));
    }
  }

  private List<String> listAssignments(Set<String> serverVariables, Duration timeout) {
    List<String> assignments = new ArrayList<>();
    // The second releases the locks of a client that a partition has cut off. MySQL lacks it.
    for (String variable : List.of("innodb_lock_wait_timeout", "idle_transaction_timeout")) {
      if (serverVariables.contains(variable)) {
        assignments.add(variable + " = " + Math.ceilDiv(timeout.toMillis(), 1000));
      }
    }
    for (String option : List.of(MariaDbPlugin.SNAPSHOT_ISOLATION, MariaDbPlugin.SYNC_WAIT)) {
      String value = cluster.getOption(option);
      if (value.equals(MariaDbPlugin.SERVER_DEFAULT)) {
        continue;
      }
      String variable = option.replace('-', '_');
      boolean enabled = Boolean.parseBoolean(value);
      if (serverVariables.contains(variable)) {
        int enabledValue = option.equals(MariaDbPlugin.SYNC_WAIT) ? SYNC_WAIT_MASK : 1;
        assignments.add(variable + " = " + (enabled ? enabledValue : 0));
      } else if (enabled) {
        throw new IllegalArgumentException(
            "the server has no variable %s. Remove the option '%s'.".formatted(variable, option));
      }
    }
    return assignments;
  }

  private static Map<String, String> queryValues(Statement statement, String sql)
      throws SQLException {
    Map<String, String> valuesByName = new HashMap<>();
    try (ResultSet rows = statement.executeQuery(sql)) {
      while (rows.next()) {
        valuesByName.put(rows.getString(1), rows.getString(2));
      }
    }
    return valuesByName;
  }

  /** Outside strict mode, a server truncates a string to its column. CHECK then rejects it. */
  @Override
  public List<String> listCreateStatements(String tableName, String indexTableName) {
    return List.of(
        """
        CREATE TABLE IF NOT EXISTS %s (id BIGINT PRIMARY KEY, elements LONGTEXT NOT NULL)
        ENGINE = InnoDB
        """
            .formatted(tableName),
        """
        CREATE TABLE IF NOT EXISTS %s (
          id BIGINT PRIMARY KEY,
          elements VARCHAR(%d) CHARACTER SET ascii NOT NULL,
          bucket BIGINT NOT NULL,
          KEY by_bucket (bucket, elements),
          CHECK (LENGTH(elements) <= %d))
        ENGINE = InnoDB ROW_FORMAT = DYNAMIC
        """
            .formatted(indexTableName, IndexTable.MAX_LIST_BYTES + 1, IndexTable.MAX_LIST_BYTES));
  }

  @Override
  public String formatAppend(String tableName, String row) {
    return """
        INSERT INTO %s %s
        ON DUPLICATE KEY UPDATE elements = CONCAT(elements, ',', VALUES(elements))
        """
        .formatted(tableName, row);
  }

  /** The secondary index has every column, so the optimizer might scan all of it instead. */
  @Override
  public String formatPrimaryKeyAccess(String indexTableName) {
    return indexTableName + " FORCE INDEX (PRIMARY)";
  }

  @Override
  public String formatIndexAccess(String indexTableName) {
    return indexTableName + " FORCE INDEX (by_bucket)";
  }

  @Override
  public String getShareLockClause() {
    return "LOCK IN SHARE MODE";
  }

  @Override
  public boolean isLoginRejection(SQLException error) {
    return Set.of(ER_DBACCESS_DENIED_ERROR, ER_ACCESS_DENIED_ERROR, ER_BAD_DB_ERROR)
        .contains(error.getErrorCode());
  }

  /** The driver gives this error no code of its own. */
  @Override
  public Optional<String> findLoginRemedy(SQLException error) {
    return String.valueOf(error.getMessage()).contains("RSA public key is not available")
        ? Optional.of(
            "without TLS, MySQL needs the password encrypted with its RSA key. Add one of these to the option 'connection-parameters': sslMode=verify-full, serverRsaPublicKeyFile=PATH, or allowPublicKeyRetrieval=true, which trusts any key that the server sends.")
        : Optional.empty();
  }

  @Override
  public boolean isReadOnlyRejection(SQLException error) {
    return Set.of(
            ER_OPTION_PREVENTS_STATEMENT,
            ER_CANT_EXECUTE_IN_READ_ONLY_TRANSACTION,
            ER_READ_ONLY_MODE)
        .contains(error.getErrorCode());
  }

  @Override
  public boolean isConflict(SQLException error) {
    return Set.of(ER_CHECKREAD, ER_LOCK_WAIT_TIMEOUT, ER_LOCK_DEADLOCK)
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
