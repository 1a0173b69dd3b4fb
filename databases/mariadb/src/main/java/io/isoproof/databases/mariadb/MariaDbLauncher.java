package io.isoproof.databases.mariadb;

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
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Starts a single server or the members of a Galera cluster. */
record MariaDbLauncher(Cluster cluster, Installation installation) implements NodeLauncher {
  private static final Pattern LOG_REDIRECTION = Pattern.compile("--log[_-]error(?![\\w-])");

  static final int PORT_COUNT = 4;
  private static final int GROUP_PORT_OFFSET = 1;
  private static final int INCREMENTAL_TRANSFER_PORT_OFFSET = 2;
  private static final int SNAPSHOT_TRANSFER_PORT_OFFSET = 3;

  MariaDbLauncher {
    // Refuses invalid arguments before a node starts, and in a dry run.
    var _ = CommonOptions.getServerArguments(cluster, LOG_REDIRECTION);
  }

  @Override
  public NodeCommand prepareStart(Node node, Path directory, boolean firstStart)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                installation.requireFile("sbin/mariadbd"),
                "--no-defaults",
                "--basedir=" + installation.directory(),
                "--datadir=" + directory.toAbsolutePath().resolve("data"),
                "--bind-address=" + node.host(),
                "--port=" + node.port(),
                "--socket=mariadb.sock", // Relative, because a socket's path has at most 107 bytes.
                "--skip-name-resolve",
                "--max-connections=1000"));
    if (cluster.nodes().size() > 1) {
      command.addAll(listGaleraArguments(node));
      if (firstStart && node.index() == 0) {
        command.add("--wsrep-new-cluster");
      }
    }
    command.addAll(CommonOptions.getServerArguments(cluster, LOG_REDIRECTION));
    return new NodeCommand.Foreground(
        StartScript.createCommand(this, command),
        StartScript.createEnvironment(cluster, node, installation),
        "TERM");
  }

  private List<String> listGaleraArguments(Node node) throws IOException {
    String members =
        cluster.nodes().stream()
            .map(member -> formatAddress(member, GROUP_PORT_OFFSET))
            .collect(Collectors.joining(","));
    String providerOptions =
        String.join(
            ";",
            "gmcast.listen_addr=tcp://" + formatAddress(node, GROUP_PORT_OFFSET),
            "ist.recv_addr=" + formatAddress(node, INCREMENTAL_TRANSFER_PORT_OFFSET),
            // Shorter than a typical fault, so that faults change the membership.
            "evs.keepalive_period=PT0.5S",
            "evs.suspect_timeout=PT2S",
            "evs.inactive_timeout=PT6S");
    return List.of(
        "--wsrep-on=ON",
        "--wsrep-provider=" + installation.requireFile("lib/galera/libgalera_smm.so"),
        "--wsrep-provider-options=" + providerOptions,
        "--wsrep-cluster-name=" + cluster.runId(),
        "--wsrep-cluster-address=gcomm://" + members,
        "--wsrep-node-name=" + node.name(),
        "--wsrep-node-address=" + formatAddress(node, GROUP_PORT_OFFSET),
        "--wsrep-sst-method=rsync",
        "--wsrep-sst-receive-address=" + formatAddress(node, SNAPSHOT_TRANSFER_PORT_OFFSET),
        // The applier can miss a local transaction that it must abort, and then blocks every commit
        // for this time. Clients set their own timeout (journal/galera-stall.md).
        "--innodb-lock-wait-timeout=1",
        "--binlog-format=ROW",
        "--innodb-autoinc-lock-mode=2");
  }

  private static String formatAddress(Node node, int portOffset) {
    return new Node(node.index(), node.name(), node.host(), node.port() + portOffset)
        .formatAddress();
  }

  @Override
  public boolean requiresUnprivilegedUser() {
    return true;
  }
}
