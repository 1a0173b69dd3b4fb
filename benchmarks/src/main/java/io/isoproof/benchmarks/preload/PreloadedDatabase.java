package io.isoproof.benchmarks.preload;

import io.isoproof.agent.os.Commands;
import io.isoproof.api.Cluster;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.PluginOption;
import io.isoproof.api.Plugins;
import io.isoproof.databases.common.CommonOptions;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The databases that can be preloaded. Each runs with its plugin's defaults. */
public enum PreloadedDatabase {
  POSTGRESQL("postgresql", "postgresql"),
  MARIADB("mariadb", "mariadb"),
  MONGODB("mongodb", "mongodb"),
  /** PostgreSQL's nodes, read by the Python program of the Patroni example. */
  EXTERNAL("postgresql", "external");

  private final String serverPluginName;
  private final String clientPluginName;

  PreloadedDatabase(String serverPluginName, String clientPluginName) {
    this.serverPluginName = serverPluginName;
    this.clientPluginName = clientPluginName;
  }

  DatabasePlugin loadServerPlugin() {
    return Plugins.loadPlugin(serverPluginName, List.of());
  }

  DatabasePlugin loadClientPlugin() {
    return Plugins.loadPlugin(clientPluginName, List.of());
  }

  Map<String, String> createServerOptions(String secret) {
    Map<String, String> options = createDefaultOptions(loadServerPlugin());
    options.put(PluginOption.RUN_SECRET, secret);
    if (this == EXTERNAL) {
      options.put(CommonOptions.USER, "postgres");
    }
    return options;
  }

  /** Returns {@code servers} as the workers see them. */
  Cluster createClientCluster(Cluster servers, Path secretFile) {
    if (this != EXTERNAL) {
      return servers;
    }
    String example = System.getProperty("isoproof.home") + "/examples/patroni/";
    Map<String, String> options = createDefaultOptions(loadClientPlugin());
    options.put(
        "client-command",
        "PGPASSWORD=$(cat %s) exec %s"
            .formatted(
                Commands.quoteArguments(List.of(secretFile.toString())),
                Commands.quoteArguments(
                    List.of(
                        example + "run-installed.sh", "python3", example + "patroni_client.py"))));
    return new Cluster(servers.runId(), servers.nodes(), options);
  }

  BulkLoader createLoader(Cluster servers) {
    return switch (this) {
      case POSTGRESQL -> new SqlLoader(servers, "postgresql", "id", "'%s'", "VACUUM ANALYZE %s");
      case MARIADB -> new SqlLoader(servers, "mariadb", "id", "'%s'", "ANALYZE TABLE %s");
      case MONGODB -> new MongoDbLoader(servers);
      case EXTERNAL -> {
        Map<String, String> options = new HashMap<>(servers.options());
        options.put(CommonOptions.DATABASE, "postgres");
        yield new SqlLoader(
            new Cluster(servers.runId(), servers.nodes(), options),
            "postgresql",
            "key",
            "'{%s}'",
            "VACUUM ANALYZE %s");
      }
    };
  }

  private static Map<String, String> createDefaultOptions(DatabasePlugin plugin) {
    Map<String, String> options = new HashMap<>();
    for (PluginOption option : plugin.getOptions()) {
      if (option.defaultValue() != null) {
        options.put(option.name(), option.defaultValue());
      }
    }
    return options;
  }
}
