package io.isoproof.agent.network;

import io.isoproof.agent.network.DropRule.Hook;
import io.isoproof.agent.os.Commands;
import io.isoproof.api.Node;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.core.fault.Link;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The network of a fleet machine, whose nodes share its address and differ by port. Only the
 * machine that opened a connection knows both of its ends: the listener by its port, and the
 * initiator by the {@link SenderIdentities identity} of its socket. So that machine drops the
 * packets of both directions, and copies the initiator's identity to a connection mark to recognize
 * the replies. A fault names the {@link UndeclaredPorts undeclared ports} of each listener.
 */
final class SharedAddressTopology implements Topology {

  private static final Logger LOGGER = LoggerFactory.getLogger(SharedAddressTopology.class);
  private static final long FIRST_NODE_MARK = 0x1500_0000;

  private final RunAssignment run;
  private final NodeAddresses addresses;
  private final int portCount;
  private final long firstGroupId;

  private final NftablesFilter filter;
  private final SenderIdentities identities;
  private Map<Node, List<SenderIdentities.Match>> installedMatches = Map.of();
  private boolean matchesControlGroups;
  private final UndeclaredPorts localPorts;

  /** The undeclared ports that any fault has named. */
  private final SortedSet<Integer> markedPorts = new TreeSet<>();

  /** The nodes whose servers the installed rules select. */
  private Set<String> identifiedNodes = Set.of();

  SharedAddressTopology(
      RunAssignment run,
      int portCount,
      int firstGroupId,
      Path stateDirectory,
      NftablesFilter filter)
      throws IOException {
    this.run = run;
    addresses = new NodeAddresses(run);
    this.portCount = portCount;
    this.firstGroupId = firstGroupId;
    this.filter = filter;
    identities = new SenderIdentities(stateDirectory);
    localPorts =
        new UndeclaredPorts(
            (name, port) -> run.findNode(name).filter(node -> selectsPort(node, port)).isPresent());
  }

  /** Returns why processes cannot be given group IDs, if they cannot. */
  static Optional<String> findProblem(int firstGroupId) {
    try {
      Commands.runCommand(
          Commands.concatenate(SenderIdentities.createGroupPrefix(firstGroupId), List.of("true")));
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of("cannot use first-group-id " + firstGroupId + ": " + e.getMessage());
    }
  }

  @Override
  public synchronized List<String> prepareNode(Node node) throws IOException {
    List<String> prefix = identities.assignIdentity(node.name(), firstGroupId + node.index(), true);
    updateMarkingRules();
    return prefix;
  }

  @Override
  public synchronized List<String> prepareWorker(String name, int index) throws IOException {
    return identities.assignIdentity(
        name, firstGroupId + run.cluster().nodes().size() + index, false);
  }

  @Override
  public Path resolveNamespace(String nodeName) {
    return Path.of("/proc/self/ns/net");
  }

  @Override
  public boolean selectsPort(Node node, int port) {
    return port >= node.port() && port < node.port() + portCount;
  }

  @Override
  public synchronized void refreshSenders(Map<String, NodeProcess> processesByNode)
      throws IOException {
    localPorts.discardSearch();
    processesByNode.forEach(
        (name, process) ->
            process.findSender().ifPresent(server -> identities.observeIdentity(name, server)));
    updateMarkingRules();
  }

  @Override
  public Map<String, SortedSet<Integer>> findUndeclaredPorts(
      Map<String, NodeProcess> processesByNode) {
    return localPorts.findPortsByNode(processesByNode);
  }

  @Override
  public synchronized void addUndeclaredPorts(Collection<Integer> ports) throws IOException {
    if (markedPorts.addAll(ports)) {
      installedMatches = Map.of();
      updateMarkingRules();
    }
  }

  @Override
  public synchronized void releaseSenders() {
    identities.deleteControlGroups();
  }

  private void updateMarkingRules() throws IOException {
    Map<Node, List<SenderIdentities.Match>> matches = new LinkedHashMap<>();
    for (Node node : run.cluster().nodes()) {
      if (hasSender(node.name())) {
        matches.put(node, identities.listMatches(node.name()));
      }
    }
    if (!matches.equals(installedMatches)) {
      try {
        installMarkingRules(matches, true);
      } catch (IOException e) {
        LOGGER.warn(
            "Only group IDs identify packets, because cgroups cannot be matched: {}",
            e.getMessage());
        installMarkingRules(matches, false);
      }
    }
    identifiedNodes =
        matches.keySet().stream()
            .map(Node::name)
            .filter(
                name ->
                    identities.listServerMatches(name).stream()
                        .anyMatch(match -> matchesControlGroups || !match.usesControlGroup()))
            .collect(Collectors.toSet());
  }

  private void installMarkingRules(
      Map<Node, List<SenderIdentities.Match>> matchesByNode, boolean useControlGroups)
      throws IOException {
    List<String> rules = new ArrayList<>();
    for (String condition : listInitiatorConditions()) {
      matchesByNode.forEach(
          (node, matches) ->
              matches.stream()
                  .filter(match -> useControlGroups || !match.usesControlGroup())
                  .forEach(
                      match ->
                          rules.add(
                              condition
                                  + " "
                                  + match.expression()
                                  + " ct mark set "
                                  + (FIRST_NODE_MARK + node.index()))));
    }
    filter.replaceMarkingRules(rules);
    installedMatches = matchesByNode;
    matchesControlGroups = useControlGroups;
  }

  /**
   * Returns the conditions under which a node's packet marks its connection. Each connection that a
   * node opens is marked, because a later fault may name its port. Between two UDP listeners, both
   * count as initiators.
   */
  private List<String> listInitiatorConditions() {
    List<String> conditions = new ArrayList<>();
    conditions.add(formatPortMatch("dport") + formatAllPorts());
    conditions.add("ct direction original" + formatPortMatch("sport") + "!= " + formatAllPorts());
    if (!markedPorts.isEmpty()) {
      conditions.add("udp dport { " + joinPorts(markedPorts.stream()) + " }");
    }
    return conditions;
  }

  private static String joinPorts(Stream<?> ports) {
    return ports.map(Object::toString).collect(Collectors.joining(", "));
  }

  @Override
  public synchronized boolean hasSender(String name) {
    return identities.getGroupIds().containsKey(name);
  }

  @Override
  public List<DropRule> createLinkRules(Link link, Map<String, SortedSet<Integer>> undeclaredPorts)
      throws IOException {
    List<DropRule> rules = new ArrayList<>();
    if (canInitiate(link)) {
      for (String condition : listConnectionMatches(link.from(), "dport")) {
        rules.add(
            new DropRule(
                Hook.OUTPUT,
                null,
                addresses.resolveHost(link.to()),
                condition,
                formatPorts(link.to(), undeclaredPorts)));
      }
    }
    if (canInitiate(link.reverse())) {
      // A packet to a node's port is the sender's to drop. Between the ports of two nodes, both
      // machines count as initiators, and would each apply a loss probability.
      String portMatch =
          "th dport != { "
              + (link.to().equals(Link.CLIENTS)
                  ? formatAllPorts()
                  : formatPorts(link.to(), undeclaredPorts))
              + " } ";
      for (String condition : listConnectionMatches(link.to(), "sport")) {
        rules.add(
            new DropRule(
                Hook.INPUT,
                addresses.resolveHost(link.from()),
                null,
                portMatch + condition,
                formatPorts(link.from(), undeclaredPorts)));
      }
    }
    return rules;
  }

  private List<String> listConnectionMatches(String initiator, String portField)
      throws IOException {
    if (initiator.equals(Link.CLIENTS)) {
      long markLimit = FIRST_NODE_MARK + run.cluster().nodes().size();
      // If tracking starts with the fault, an older connection's FIN has no entry, and so no mark.
      return List.of(
          "ct mark != " + FIRST_NODE_MARK + "-" + markLimit + formatPortMatch(portField),
          "ct state invalid" + formatPortMatch(portField));
    }
    requireOwnIdentity(initiator);
    return List.of(
        "ct mark "
            + (FIRST_NODE_MARK + addresses.getNode(initiator).index())
            + formatPortMatch(portField));
  }

  private String formatAllPorts() {
    IntSummaryStatistics ports =
        run.cluster().nodes().stream().mapToInt(Node::port).summaryStatistics();
    return formatRange(ports.getMin(), ports.getMax() + portCount - 1);
  }

  private String formatPorts(String nodeName, Map<String, SortedSet<Integer>> undeclaredPorts)
      throws IOException {
    int port = addresses.getNode(nodeName).port();
    return joinPorts(
        Stream.concat(
            Stream.of(formatRange(port, port + portCount - 1)),
            Stream.ofNullable(undeclaredPorts.get(nodeName)).flatMap(Set::stream)));
  }

  private synchronized void requireOwnIdentity(String nodeName) throws IOException {
    if (!identifiedNodes.contains(nodeName)) {
      throw new IOException(
          "the server of "
              + nodeName
              + " has neither a cgroup nor a group ID of its own, so its packets cannot be selected");
    }
  }

  private static String formatPortMatch(String field) {
    return " meta l4proto { tcp, udp } th " + field + " ";
  }

  private static String formatRange(int firstPort, int lastPort) {
    return firstPort == lastPort ? Integer.toString(firstPort) : firstPort + "-" + lastPort;
  }

  private synchronized String formatGroupMatch(String name) {
    return SenderIdentities.formatGroupMatch(
        Objects.requireNonNull(identities.getGroupIds().get(name)));
  }

  private synchronized List<String> createProbePrefix(String sender) {
    return identities.createProbePrefix(sender);
  }

  @Override
  public List<DropRule> createRecorderRules(String workerName, InetSocketAddress recorder) {
    String condition = formatGroupMatch(workerName) + " tcp dport " + recorder.getPort();
    return List.of(
        new DropRule(Hook.OUTPUT, null, recorder.getAddress().getHostAddress(), condition));
  }

  @Override
  public boolean canReach(String sender, InetSocketAddress target, Duration timeout)
      throws IOException {
    return sender.equals(Link.CLIENTS)
        ? TcpProbe.probeFromAgent(null, target, timeout)
        : TcpProbe.probeFromProcess(createProbePrefix(sender), target, timeout);
  }

  @Override
  public String formatShellPrefix() {
    return "";
  }
}
