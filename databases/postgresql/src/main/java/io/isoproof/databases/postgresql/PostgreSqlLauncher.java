package io.isoproof.databases.postgresql;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.NodeLauncher;
import io.isoproof.databases.common.CommonOptions;
import io.isoproof.databases.common.Installation;
import io.isoproof.databases.jdbc.StartScript;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Starts the primary and its streaming replicas. */
record PostgreSqlLauncher(Cluster cluster, Installation installation) implements NodeLauncher {
  private static final Pattern LOG_REDIRECTION =
      Pattern.compile(
          "(?i)log[_-]min[_-]messages=(fatal|panic)|logging[_-]collector=(?!of|f|n|0)|log[_-]destination=(?!\\S*stderr)");

  /** Requests a fast shutdown. After SIGTERM, the server would wait for its clients to leave. */
  private static final String STOP_SIGNAL = "INT";

  /** PostgreSQL's default, which remains as a reserve for the senders of crashed replicas. */
  private static final int DEFAULT_REPLICATION_LIMIT = 10;

  PostgreSqlLauncher {
    // Refuses invalid arguments before a node starts, and in a dry run.
    var _ = CommonOptions.getServerArguments(cluster, LOG_REDIRECTION);
  }

  @Override
  public void checkInstallation() throws IOException {
    installation.checkUpgradeProgram("bin/postgres");
  }

  @Override
  public NodeCommand prepareStart(Node node, Path directory, boolean firstStart)
      throws IOException {
    int replicaCount = cluster.nodes().size() - 1;
    List<String> command =
        new ArrayList<>(
            List.of(
                installation.requireFile("bin/postgres"),
                "-Ddata",
                "--listen_addresses=" + node.host(),
                "--port=" + node.port(),
                "--unix_socket_directories=",
                "--max_connections=1000",
                // The workload deadlocks often, and the default would detect that only after 1 s.
                "--deadlock_timeout=10ms",
                // Each aborted transaction logs an error, which these two keep to one line.
                "--log_min_error_statement=log",
                "--log_error_verbosity=terse",
                // A killed server would leave its segments in /dev/shm instead of its directory.
                "--dynamic_shared_memory_type=mmap",
                // Each replica has a slot, and two senders during pg_basebackup.
                "--max_replication_slots=" + (DEFAULT_REPLICATION_LIMIT + replicaCount),
                "--max_wal_senders=" + (DEFAULT_REPLICATION_LIMIT + 2 * replicaCount),
                "--hot_standby_feedback=on",
                "--wal_retrieve_retry_interval=200ms"));
    command.addAll(CommonOptions.getServerArguments(cluster, LOG_REDIRECTION));
    Map<String, String> environment = StartScript.createEnvironment(cluster, installation);
    Node primary = cluster.nodes().getFirst();
    environment.put("PRIMARY_HOST", node.equals(primary) ? "" : primary.host());
    environment.put("PRIMARY_PORT", Integer.toString(primary.port()));
    environment.put("SLOT_NAME", "replica" + node.index());
    return new NodeCommand.Foreground(
        StartScript.createCommand(this, "start-node.sh", command), environment, STOP_SIGNAL);
  }

  @Override
  public boolean requiresUnprivilegedUser() {
    return true;
  }
}
