package io.isoproof.databases.mariadb;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.NodeFaultType;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.api.ReadPattern;
import io.isoproof.api.StatementFormatter;
import io.isoproof.api.support.WipeFault;
import io.isoproof.databases.common.CommonOptions;
import io.isoproof.databases.common.Installation;
import io.isoproof.databases.jdbc.SqlDatabase;
import io.isoproof.databases.jdbc.SqlOptions;
import io.isoproof.databases.jdbc.SqlStatementFormatter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** Tests the InnoDB tables of MariaDB or MySQL. Two or more MariaDB nodes form a Galera cluster. */
public final class MariaDbPlugin implements DatabasePlugin {
  static final String NAME = "mariadb";
  static final String SNAPSHOT_ISOLATION = "innodb-snapshot-isolation";
  static final String SYNC_WAIT = "wsrep-sync-wait";
  static final String SERVER_DEFAULT = "default";
  static final String MULTI_PRIMARY = "multi-primary";
  static final String SERVER = "server";
  static final String MYSQL = "mysql";
  private static final String CONNECT_TO = "connect-to";

  /**
   * Galera's messages for a node that found no primary component, gave up on forming a view while
   * it started, or lost its state transfer. Only the log distinguishes these exits: their codes are
   * those of any error and any failed assertion. The last line, "Terminated.", follows every abort,
   * so it proves nothing.
   */
  private static final Pattern JOIN_FAILURE =
      Pattern.compile(
          "WSREP: (wsrep::connect\\(\\S*\\) failed|SST failed|.*Will never receive state|.*Donor \\S+ is no longer in the group|.*failed to form singleton view(?s:.*)Wsrep startup was interrupted)");

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public List<PluginOption> getOptions() {
    return CommonOptions.listOptions(
        "10.11",
        PluginOption.ofChoice(
            SERVER, "The server that a run starts. With mysql, also set version", NAME, MYSQL),
        SqlOptions.createIsolationOption(),
        SqlOptions.createReadLocksOption(),
        PluginOption.ofChoice(
            SNAPSHOT_ISOLATION,
            "Each session's innodb_snapshot_isolation",
            SERVER_DEFAULT,
            "true",
            "false"),
        PluginOption.ofChoice(
            SYNC_WAIT,
            "Whether a Galera node catches up before each transaction",
            SERVER_DEFAULT,
            "true",
            "false"),
        PluginOption.ofChoice(CONNECT_TO, "The nodes that run transactions", "all", "first"),
        PluginOption.ofChoice(
            MULTI_PRIMARY,
            "Whether several nodes outside one Galera cluster may all get writes",
            "false",
            "true"));
  }

  @Override
  public String getDefaultConsistencyModel(Map<String, String> options) {
    String isolation = options.getOrDefault(SqlOptions.ISOLATION, "serializable");
    return isolation.equals("repeatable-read") ? "snapshot-isolation" : isolation;
  }

  /** Galera replicates no read sets, so SERIALIZABLE holds only among one node's transactions. */
  @Override
  public String getDefaultConsistencyModel(Map<String, String> options, int nodeCount) {
    String model = getDefaultConsistencyModel(options);
    boolean spansNodes = nodeCount > 1 && options.getOrDefault(CONNECT_TO, "all").equals("all");
    return spansNodes && model.equals("serializable") ? "snapshot-isolation" : model;
  }

  @Override
  public boolean isNormalExit(Map<String, String> options, int exitCode, String description) {
    return JOIN_FAILURE.matcher(description).find();
  }

  /** InnoDB writes its modified pages before it exits. */
  @Override
  public Duration getStopTimeout(Map<String, String> options) {
    return Duration.ofMinutes(1);
  }

  @Override
  public int getPortCount() {
    return MariaDbLauncher.PORT_COUNT;
  }

  @Override
  public Set<ReadPattern> getReadPatterns(Map<String, String> options) {
    return Set.of(ReadPattern.KEY_RANGE, ReadPattern.SECONDARY_INDEX);
  }

  /**
   * A locking read of a missing row locks the gap around it, which can include the next keys of
   * other shapes. A pause would then block all workers (journal/database-queries.md).
   */
  @Override
  public boolean supportsPauses(Map<String, String> options) {
    return !options.getOrDefault(SqlOptions.ISOLATION, "serializable").equals("serializable")
        && options.getOrDefault(SqlOptions.READ_LOCKS, "none").equals("none");
  }

  @Override
  public Set<String> getLauncherOptionNames() {
    return CommonOptions.LAUNCHER_OPTION_NAMES;
  }

  @Override
  public Set<String> getUniformOptionNames() {
    return CommonOptions.UNIFORM_OPTION_NAMES;
  }

  /** A Galera node without data gets a snapshot from another. */
  @Override
  public List<NodeFaultType> getFaultTypes(Map<String, String> options) {
    return List.of(new WipeFault());
  }

  @Override
  public Optional<String> findUpgradeProblem(Map<String, String> options, String version) {
    return Installation.findUpgradeProblem(
        options,
        version,
        List::equals,
        "another release series of MariaDB needs mariadb-upgrade, which the plugin does not run");
  }

  @Override
  public Database openDatabase(Cluster cluster) {
    CommonOptions.requireConnectionParameters(cluster, MariaDbDialect.FIXED_PARAMETERS);
    return new SqlDatabase(
        cluster,
        new MariaDbDialect(cluster),
        cluster.getOption(CONNECT_TO).equals("all")
            ? SqlDatabase.Routing.PRIMARIES
            : SqlDatabase.Routing.FIRST_NODE);
  }

  @Override
  public Optional<StatementFormatter> createStatementFormatter(
      Cluster cluster, Map<String, String> serverFacts) {
    MariaDbDialect dialect = new MariaDbDialect(cluster);
    String version = serverFacts.getOrDefault(CommonOptions.VERSION, "MariaDB");
    return Optional.of(
        new SqlStatementFormatter(
            cluster,
            dialect,
            List.of(),
            timeout -> dialect.createTypicalProfile(version, timeout)));
  }

  @Override
  public Optional<NodeLauncher> createLauncher(Cluster cluster) {
    String server = cluster.options().getOrDefault(SERVER, NAME);
    Installation installation = Installation.selectInstallation(server, cluster);
    return Optional.of(
        server.equals(MYSQL)
            ? new MySqlLauncher(cluster, installation)
            : new MariaDbLauncher(cluster, installation));
  }
}
