package io.isoproof.databases.postgresql;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.databases.common.CommonOptions;
import io.isoproof.databases.common.Installation;
import io.isoproof.databases.jdbc.SqlDatabase;
import io.isoproof.databases.jdbc.SqlOptions;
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

  @Override
  public Set<String> getLauncherOptionNames() {
    return CommonOptions.LAUNCHER_OPTION_NAMES;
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
  public Optional<NodeLauncher> createLauncher(Cluster cluster) {
    return Optional.of(
        new PostgreSqlLauncher(cluster, Installation.selectInstallation(NAME, cluster)));
  }
}
