package io.isoproof.databases.mariadb;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.databases.common.Installation;
import io.isoproof.databases.common.SecretFiles;
import io.isoproof.databases.jdbc.StartScript;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Starts a single server or the members of a Galera cluster. */
record MariaDbLauncher(Cluster cluster, Installation installation) implements NodeLauncher {
  private static final String PROGRAM = "sbin/mariadbd";

  private static final Pattern PROVIDER_ARGUMENT =
      Pattern.compile("--(?:loose[_-])?wsrep[_-]provider[_-]options=(.*)");

  private static final Pattern ALLOWLIST_ARGUMENT =
      Pattern.compile("--(?:loose[_-])?wsrep[_-]allowlist=.*");

  private static final Pattern ZERO_GROUPS = Pattern.compile("(?:^|:)0(?::0)+(?::|$)");

  /** For each earlier node. A node whose predecessor's machine is lost joins after this time. */
  private static final int JOIN_WAIT_SECONDS = 20;

  static final int PORT_COUNT = 4;
  private static final int GROUP_PORT_OFFSET = 1;
  private static final int INCREMENTAL_TRANSFER_PORT_OFFSET = 2;
  private static final int SNAPSHOT_TRANSFER_PORT_OFFSET = 3;

  MariaDbLauncher {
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
    List<String> userArguments = new ArrayList<>(ServerCommand.getUserArguments(cluster));
    if (cluster.nodes().size() > 1) {
      SecretFiles.writeFile(
          directory.resolve("rsync.secrets"),
          "galera:" + cluster.getOption(PluginOption.RUN_SECRET) + "\n");
      if (userArguments.stream().noneMatch(ALLOWLIST_ARGUMENT.asMatchPredicate())) {
        command.add("--wsrep-allowlist=" + formatAllowlist());
      }
      command.addAll(listGaleraArguments(node, removeProviderOptions(userArguments)));
      if (firstStart && node.index() == 0) {
        command.add("--wsrep-new-cluster");
      }
    }
    command.addAll(userArguments);
    Map<String, String> environment = StartScript.createEnvironment(cluster, installation);
    // The first node is the donor of the second, which Galera itself makes wait for it.
    if (firstStart && node.index() > 1) {
      Node predecessor = cluster.nodes().get(node.index() - 1);
      environment.put("PREDECESSOR_SOCKET", predecessor.host() + "/" + predecessor.port());
      environment.put("JOIN_WAIT_SECONDS", Integer.toString(JOIN_WAIT_SECONDS * node.index()));
    }
    return new NodeCommand.Foreground(
        StartScript.createCommand(this, "start-node.sh", command), environment, "TERM");
  }

  /**
   * Removes the provider's options from {@code arguments}, and returns them. As an argument of
   * their own, they would replace the launcher's, and with them the addresses to listen on.
   */
  private static List<String> removeProviderOptions(List<String> arguments) {
    List<String> options =
        arguments.stream()
            .map(PROVIDER_ARGUMENT::matcher)
            .filter(Matcher::matches)
            .map(matcher -> matcher.group(1))
            .toList();
    arguments.removeIf(PROVIDER_ARGUMENT.asMatchPredicate());
    return options;
  }

  private List<String> listGaleraArguments(Node node, List<String> userProviderOptions)
      throws IOException {
    String members =
        cluster.nodes().stream()
            .map(member -> formatAddress(member, GROUP_PORT_OFFSET))
            .collect(Collectors.joining(","));
    List<String> providerOptions = new ArrayList<>();
    Collections.addAll(
        providerOptions,
        "gmcast.listen_addr=tcp://" + formatAddress(node, GROUP_PORT_OFFSET),
        "ist.recv_addr=" + formatAddress(node, INCREMENTAL_TRANSFER_PORT_OFFSET),
        // Shorter than a typical fault, so that faults change the membership.
        "evs.keepalive_period=PT0.5S",
        "evs.suspect_timeout=PT2S",
        "evs.inactive_timeout=PT6S");
    providerOptions.addAll(userProviderOptions);
    return List.of(
        "--wsrep-on=ON",
        "--wsrep-provider=" + installation.requireFile("lib/galera/libgalera_smm.so"),
        "--wsrep-provider-options=" + String.join(";", providerOptions),
        "--wsrep-cluster-name=" + cluster.runId(),
        "--wsrep-cluster-address=gcomm://" + members,
        "--wsrep-node-name=" + node.name(),
        "--wsrep-node-address=" + formatAddress(node, GROUP_PORT_OFFSET),
        "--wsrep-sst-method=rsync_password", // start-node.sh defines it.
        "--wsrep-sst-receive-address=" + formatAddress(node, SNAPSHOT_TRANSFER_PORT_OFFSET),
        // The applier can miss a local transaction that it must abort, and then blocks every commit
        // for this time. Clients set their own timeout (journal/galera-stall.md).
        "--innodb-lock-wait-timeout=1",
        "--binlog-format=ROW",
        "--innodb-autoinc-lock-mode=2");
  }

  /**
   * Returns the members' IP addresses. Galera's replication has no passwords, and with TLS a node
   * stops dialing its peers after one aborted handshake (journal/run-credentials.md).
   */
  private String formatAllowlist() throws IOException {
    Set<String> addresses = new LinkedHashSet<>();
    for (Node member : cluster.nodes()) {
      for (InetAddress address : InetAddress.getAllByName(member.host())) {
        addresses.add(formatIpAddress(address));
      }
    }
    return String.join(",", addresses);
  }

  /**
   * The server compares text, and writes an IPv6 address with "::" for its longest run of zeros.
   */
  static String formatIpAddress(InetAddress address) {
    String text = address.getHostAddress();
    return ZERO_GROUPS
        .matcher(text)
        .results()
        .max(
            Comparator.comparingLong(
                run -> run.group().chars().filter(digit -> digit == '0').count()))
        .map(run -> text.substring(0, run.start()) + "::" + text.substring(run.end()))
        .orElse(text);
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
