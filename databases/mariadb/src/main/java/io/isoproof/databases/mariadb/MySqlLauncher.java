package io.isoproof.databases.mariadb;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.NodeLauncher;
import io.isoproof.databases.common.Installation;
import io.isoproof.databases.jdbc.StartScript;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Starts a single MySQL server. */
record MySqlLauncher(Cluster cluster, Installation installation) implements NodeLauncher {
  private static final String PROGRAM = "bin/mysqld";

  MySqlLauncher {
    if (cluster.nodes().size() > 1) {
      throw new IllegalArgumentException(
          "with the option '%s: %s', a run starts only one node, not %d. Set 'nodes: 1', or attach to a running cluster."
              .formatted(MariaDbPlugin.SERVER, MariaDbPlugin.MYSQL, cluster.nodes().size()));
    }
    // Refuses invalid arguments before a node starts, and in a dry run.
    var _ = ServerCommand.getUserArguments(cluster);
  }

  @Override
  public void checkInstallation() throws IOException {
    installation.checkUpgradeProgram(PROGRAM);
  }

  @Override
  public NodeCommand prepareStart(Node node, Path directory, boolean firstStart)
      throws IOException {
    List<String> command = ServerCommand.createCommand(installation, PROGRAM, node, directory);
    command.add("--mysqlx=OFF"); // It would listen on a port that the run has not reserved.
    command.addAll(ServerCommand.getUserArguments(cluster));
    return new NodeCommand.Foreground(
        StartScript.createCommand(this, "start-mysql.sh", command),
        StartScript.createEnvironment(cluster, installation),
        "TERM");
  }

  @Override
  public boolean requiresUnprivilegedUser() {
    return true;
  }
}
