package io.isoproof.databases.postgresql;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.api.ReadPattern;
import io.isoproof.api.StatementFormatter;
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

/** Tests PostgreSQL and compatible servers. It starts one primary with streaming replicas. */
public final class PostgreSqlPlugin implements DatabasePlugin {
  static final String NAME = "postgresql";
  private static final String READ_FROM = "read-from";

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public List<PluginOption> getOptions() {
    return CommonOptions.listOptions(
        "18",
        SqlOptions.createIsolationOption(),
        SqlOptions.createReadLocksOption(),
        PluginOption.ofChoice(READ_FROM, "Where read-only transactions run", "primary", "all"));
  }

  @Override
  public String getDefaultConsistencyModel(Map<String, String> options) {
    return switch (options.getOrDefault(SqlOptions.ISOLATION, "serializable")) {
      case "serializable" -> "serializable";
      case "repeatable-read" -> "snapshot-isolation";
      default -> "read-committed";
    };
  }

  /**
   * After the crash of a child process, the postmaster runs crash recovery and goes on. The first
   * pattern names the process, and the second covers every other cause, such as the OOM killer.
   */
  @Override
  public List<String> getCrashLogPatterns(Map<String, String> options) {
    return List.of(
        "\\(PID [0-9]+\\) was terminated by signal (4|6|7|8|11)\\b",
        "all server processes terminated; reinitializing");
  }

  /** A primary waits for an unreachable replica for {@code wal_sender_timeout}, which is 60 s. */
  @Override
  public Duration getStopTimeout(Map<String, String> options) {
    return Duration.ofSeconds(90);
  }

  @Override
  public Set<ReadPattern> getReadPatterns(Map<String, String> options) {
    return Set.of(ReadPattern.KEY_RANGE, ReadPattern.SECONDARY_INDEX);
  }

  /**
   * An open serializable transaction keeps the predicate locks of all that overlap it. A pause
   * would exhaust the server's shared lock table (journal/database-queries.md).
   */
  @Override
  public boolean supportsPauses(Map<String, String> options) {
    return !options.getOrDefault(SqlOptions.ISOLATION, "serializable").equals("serializable");
  }

  @Override
  public Set<String> getLauncherOptionNames() {
    return CommonOptions.LAUNCHER_OPTION_NAMES;
  }

  @Override
  public Set<String> getUniformOptionNames() {
    return CommonOptions.UNIFORM_OPTION_NAMES;
  }

  @Override
  public Optional<String> findUpgradeProblem(Map<String, String> options, String version) {
    return Installation.findUpgradeProblem(
        options,
        version,
        (initial, next) -> initial.getFirst().equals(next.getFirst()),
        "PostgreSQL opens only data of its own major version");
  }

  @Override
  public Database openDatabase(Cluster cluster) {
    boolean readFromReplicas = cluster.getOption(READ_FROM).equals("all");
    if (readFromReplicas && cluster.getOption(SqlOptions.ISOLATION).equals("serializable")) {
      throw new IllegalArgumentException(
          "PostgreSQL replicas refuse serializable transactions. With 'read-from: all', set 'isolation: repeatable-read'.");
    }
    return new SqlDatabase(
        cluster,
        new PostgreSqlDialect(cluster),
        readFromReplicas ? SqlDatabase.Routing.SPLIT_READS : SqlDatabase.Routing.PRIMARIES);
  }

  @Override
  public Optional<StatementFormatter> createStatementFormatter(
      Cluster cluster, Map<String, String> serverFacts) {
    PostgreSqlDialect dialect = new PostgreSqlDialect(cluster);
    return Optional.of(
        new SqlStatementFormatter(
            cluster,
            dialect,
            List.of("BEGIN"),
            timeout ->
                dialect.createProfile(/* isPostgreSql= */ true, /* replica= */ false, timeout)));
  }

  @Override
  public Optional<NodeLauncher> createLauncher(Cluster cluster) {
    return Optional.of(
        new PostgreSqlLauncher(cluster, Installation.selectInstallation(NAME, cluster)));
  }
}
