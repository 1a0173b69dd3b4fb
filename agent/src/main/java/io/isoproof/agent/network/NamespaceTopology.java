package io.isoproof.agent.network;

import io.isoproof.agent.network.DropRule.Hook;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.api.Node;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.fault.Link;
import io.isoproof.core.fault.LinkGroup;
import io.isoproof.transport.Transport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The network of a local run. Each node has a network namespace and an address, and the run's
 * private namespace routes between them. Each worker process reaches the recorders from a loopback
 * address of its own. A bind mount keeps a node's namespace alive while the node or the agent is
 * down.
 */
final class NamespaceTopology implements Topology {
  /** Differs from the gateway, so that a node that is cut from clients can still resolve it. */
  static final String CLIENT_ADDRESS = "198.18.0.2";

  private static final String GATEWAY_ADDRESS = "198.18.0.1";
  private static final Logger LOGGER = LoggerFactory.getLogger(NamespaceTopology.class);
  private static final int MTU = 65_535;

  /**
   * Clears settings that a new namespace inherits from the machine. {@code rp_filter} would turn a
   * one-way routing rule into a two-way one, and {@code arp_ignore} would keep the nodes from
   * resolving the gateway.
   */
  private static final List<String> RESET_SETTINGS_COMMAND =
      List.of(
          "sh",
          "-ec",
          "cd /proc/sys/net/ipv4/conf; for file in */rp_filter */arp_ignore; do echo 0 >$file; done");

  private final NodeAddresses addresses;
  private final Path directory;
  private final Set<String> nodesWithNamespace = ConcurrentHashMap.newKeySet();
  private final Map<String, String> workerAddresses = new ConcurrentHashMap<>();

  NamespaceTopology(RunAssignment run, Path stateDirectory) throws IOException {
    addresses = new NodeAddresses(run);
    this.directory = Files.createDirectories(stateDirectory.resolve("namespaces"));
    IpCommand.runBatch(
        List.of(
            "address replace " + GATEWAY_ADDRESS + "/32 dev lo",
            "address replace " + CLIENT_ADDRESS + "/32 dev lo"));
    Files.writeString(Path.of("/proc/sys/net/ipv4/ip_forward"), "1");
    Commands.runCommand(RESET_SETTINGS_COMMAND);
    try {
      retainLinks(stateDirectory);
    } catch (IOException e) {
      LOGGER.warn("The nodes lose their addresses when the harness exits: {}", e.getMessage());
    }
  }

  @Override
  public List<String> prepareNode(Node node) throws IOException {
    if (IpCommand.runBatch(List.of("route show " + addresses.resolveHost(node.name()) + "/32"))
        .isEmpty()) {
      createNamespace(node);
    }
    return Commands.concatenate(
        createEnterPrefix(node.name()),
        List.of("setpriv", "--ambient-caps=-all", "--inh-caps=-all"));
  }

  /** The route to the node is added last, so it shows that the setup is complete. */
  private void createNamespace(Node node) throws IOException {
    String host = addresses.resolveHost(node.name());
    String device = "veth" + node.index();
    Path file = directory.resolve(node.name());
    if (!Files.exists(file)) {
      Files.createFile(file);
    }
    Commands.runCommand(
        Commands.concatenate(List.of("unshare", "--net=" + file), RESET_SETTINGS_COMMAND));
    IpCommand.deleteLink(device);
    IpCommand.runBatch(
        createEnterPrefix(node.name()),
        List.of(
            "link add eth0 mtu %s type veth peer name %s mtu %s netns %s"
                .formatted(MTU, device, MTU, ProcessHandle.current().pid()),
            "link set lo up",
            "link set eth0 up",
            "address add " + host + " peer " + GATEWAY_ADDRESS + " dev eth0",
            // Without a default route, DNS queries fail at once instead of timing out.
            "route add 198.18.0.0/15 via " + GATEWAY_ADDRESS));
    IpCommand.runBatch(
        List.of(
            "link set " + device + " up",
            "route add " + host + "/32 dev " + device + " src " + CLIENT_ADDRESS));
  }

  @Override
  public Path resolveNamespace(String nodeName) {
    return directory.resolve(nodeName);
  }

  private List<String> createEnterPrefix(String nodeName) {
    return List.of("nsenter", "--net=" + resolveNamespace(nodeName));
  }

  @Override
  public synchronized List<String> prepareWorker(String name, int index) {
    int number = workerAddresses.size() + 1;
    String address =
        workerAddresses.computeIfAbsent(name, _ -> "127.1." + number / 256 + "." + number % 256);
    return List.of("env", Transport.LOOPBACK_SOURCE_VARIABLE + "=" + address);
  }

  @Override
  public boolean hasSender(String name) {
    if (!nodesWithNamespace.contains(name) && Files.exists(directory.resolve(name))) {
      nodesWithNamespace.add(name);
    }
    return nodesWithNamespace.contains(name) || workerAddresses.containsKey(name);
  }

  @Override
  public List<DropRule> createLinkRules(Link link, Map<String, SortedSet<Integer>> undeclaredPorts)
      throws IOException {
    boolean fromClients = link.from().equals(Link.CLIENTS);
    if (!hasSender(fromClients ? link.to() : link.from())) {
      return List.of();
    }
    if (fromClients) {
      return List.of(new DropRule(Hook.OUTPUT, null, addresses.resolveHost(link.to()), ""));
    }
    String source = addresses.resolveHost(link.from());
    return List.of(
        link.to().equals(Link.CLIENTS)
            ? new DropRule(Hook.INPUT, source, CLIENT_ADDRESS, "")
            : new DropRule(Hook.FORWARD, source, addresses.resolveHost(link.to()), ""));
  }

  /** A node's packets to itself are never forwarded, so one rule selects a group of nodes. */
  @Override
  public List<DropRule> createGroupRules(
      LinkGroup group, Map<String, SortedSet<Integer>> undeclaredPorts) throws IOException {
    if (group.senders().contains(Link.CLIENTS) || group.receivers().contains(Link.CLIENTS)) {
      return Topology.super.createGroupRules(group, undeclaredPorts);
    }
    List<String> senders = group.senders().stream().filter(this::hasSender).toList();
    return senders.isEmpty() || group.receivers().isEmpty()
        ? List.of()
        : List.of(new DropRule(Hook.FORWARD, joinHosts(senders), joinHosts(group.receivers()), ""));
  }

  private String joinHosts(List<String> nodeNames) throws IOException {
    StringJoiner hosts = new StringJoiner(DropRule.SEPARATOR);
    for (String name : nodeNames) {
      hosts.add(addresses.resolveHost(name));
    }
    return hosts.toString();
  }

  @Override
  public List<DropRule> createRecorderRules(String workerName, InetSocketAddress recorder) {
    return List.of(
        new DropRule(
            Hook.OUTPUT,
            workerAddresses.get(workerName),
            recorder.getAddress().getHostAddress(),
            ""));
  }

  @Override
  public boolean canReach(String sender, InetSocketAddress target, Duration timeout)
      throws IOException {
    if (sender.equals(Link.CLIENTS) || workerAddresses.containsKey(sender)) {
      String source = target.getAddress().isLoopbackAddress() ? workerAddresses.get(sender) : null;
      return TcpProbe.probeFromAgent(source, target, timeout);
    }
    return TcpProbe.probeFromProcess(createEnterPrefix(sender), target, timeout);
  }

  @Override
  public String formatShellPrefix() {
    ProcessEntry agent = ProcessEntry.readCurrent();
    String userOptions =
        agent.readUserId().orElseThrow() == 0 ? "" : "--user --preserve-credentials ";
    return "nsenter --target " + agent.pid() + " --net " + userOptions;
  }

  /**
   * The kernel deletes the run's network namespace, and every veth pair, with its last reference.
   * This bind mount is a reference that lasts as long as the mount namespace, which nodes share.
   */
  private static void retainLinks(Path stateDirectory) throws IOException {
    Path namespace = Path.of("/proc/self/ns/net");
    Path file = stateDirectory.resolve(PrivateNamespace.MOUNT_POINT_NAME);
    if (!Files.exists(file)) {
      Files.createFile(file);
    }
    if (!Files.isSameFile(file, namespace)) {
      Commands.runCommand(
          List.of("mount", "--no-mtab", "--bind", namespace.toString(), file.toString()));
    }
  }
}
