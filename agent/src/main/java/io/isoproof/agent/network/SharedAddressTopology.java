package io.isoproof.agent.network;

import io.isoproof.agent.fault.Link;
import io.isoproof.agent.network.DropRule.Hook;
import io.isoproof.agent.os.Commands;
import io.isoproof.agent.os.DurableFiles;
import io.isoproof.agent.os.ProcessEntry;
import io.isoproof.agent.protocol.RunAssignment;
import io.isoproof.api.Node;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The network of a fleet machine, whose nodes share its address and differ by port. Only the
 * machine that opened a connection knows both of its ends: the listener by its port, and the
 * initiator by the group ID of its socket. So that machine drops the packets of both directions,
 * and copies the initiator's identity to a connection mark to recognize the replies.
 */
final class SharedAddressTopology implements Topology {
  private record SavedGroups(Map<String, Long> groupIds) {}

  private static final long FIRST_NODE_MARK = 0x1500_0000;

  private final RunAssignment run;
  private final int portCount;
  private final long firstGroupId;
  private final Path groupFile;
  private final NftablesFilter filter;
  private final Map<String, Long> groupIds = new ConcurrentHashMap<>();

  SharedAddressTopology(
      RunAssignment run,
      int portCount,
      int firstGroupId,
      Path stateDirectory,
      NftablesFilter filter)
      throws IOException {
    this.run = run;
    this.portCount = portCount;
    this.firstGroupId = firstGroupId;
    this.groupFile = stateDirectory.resolve("groups.json");
    this.filter = filter;
    if (Files.exists(groupFile)) {
      groupIds.putAll(DurableFiles.readJson(groupFile, SavedGroups.class).groupIds());
      installMarkingRules();
    }
  }

  /** Returns why processes cannot be given group IDs, if they cannot. */
  static Optional<String> findProblem(int firstGroupId) {
    try {
      Commands.runCommand(Commands.concatenate(createGroupPrefix(firstGroupId), List.of("true")));
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of("cannot use first-group-id " + firstGroupId + ": " + e.getMessage());
    }
  }

  private static List<String> createGroupPrefix(long groupId) {
    return List.of("setpriv", "--regid=" + groupId, "--keep-groups");
  }

  @Override
  public List<String> prepareNode(Node node) throws IOException {
    return assignGroup(node.name(), firstGroupId + node.index());
  }

  @Override
  public synchronized List<String> prepareWorker(String name) throws IOException {
    long unusedGroupId = firstGroupId + run.cluster().nodes().size() + groupIds.size();
    return assignGroup(name, groupIds.getOrDefault(name, unusedGroupId));
  }

  @Override
  public void registerService(Node node, long pid) throws IOException {
    Optional<Long> groupId = ProcessEntry.find(pid).flatMap(ProcessEntry::readGroupId);
    if (groupId.isPresent()) {
      assignGroup(node.name(), groupId.get());
    }
  }

  private synchronized List<String> assignGroup(String name, long groupId) throws IOException {
    Map<String, Long> updated = new HashMap<>(groupIds);
    updated.put(name, groupId);
    if (!updated.equals(groupIds)) { // A restart must also work on a full disk.
      DurableFiles.writeJson(groupFile, new SavedGroups(updated));
      groupIds.put(name, groupId);
    }
    installMarkingRules();
    return createGroupPrefix(groupId);
  }

  private void installMarkingRules() throws IOException {
    List<Node> nodes = run.cluster().nodes();
    IntSummaryStatistics ports = nodes.stream().mapToInt(Node::port).summaryStatistics();
    String toAnyNode =
        formatPortMatch("dport") + formatRange(ports.getMin(), ports.getMax() + portCount - 1);
    List<String> rules = new ArrayList<>();
    for (Node node : nodes) {
      if (hasSender(node.name())) {
        rules.add(
            formatGroupMatch(node.name())
                + toAnyNode
                + " ct mark set "
                + (FIRST_NODE_MARK + node.index()));
      }
    }
    filter.replaceMarkingRules(rules);
  }

  @Override
  public boolean hasSender(String name) {
    return groupIds.containsKey(name);
  }

  @Override
  public List<DropRule> createLinkRules(Link link) throws IOException {
    List<DropRule> rules = new ArrayList<>();
    if (canInitiate(link)) {
      String condition = formatConnectionMatch(link.from(), "dport");
      rules.add(
          new DropRule(
              Hook.OUTPUT,
              null,
              run.resolveNodeHost(link.to()),
              condition,
              formatPorts(link.to())));
    }
    if (canInitiate(link.reverse())) {
      String condition = formatConnectionMatch(link.to(), "sport");
      rules.add(
          new DropRule(
              Hook.INPUT,
              run.resolveNodeHost(link.from()),
              null,
              condition,
              formatPorts(link.from())));
    }
    return rules;
  }

  private String formatConnectionMatch(String initiator, String portField) throws IOException {
    if (initiator.equals(Link.CLIENTS)) {
      long markLimit = FIRST_NODE_MARK + run.cluster().nodes().size();
      return "ct mark != " + FIRST_NODE_MARK + "-" + markLimit + formatPortMatch(portField);
    }
    requireOwnGroup(initiator);
    return "ct mark "
        + (FIRST_NODE_MARK + run.getNode(initiator).index())
        + formatPortMatch(portField);
  }

  private String formatPorts(String nodeName) throws IOException {
    int port = run.getNode(nodeName).port();
    return formatRange(port, port + portCount - 1);
  }

  private void requireOwnGroup(String nodeName) throws IOException {
    long groupId = getGroupId(nodeName);
    if (groupId == 0 || Collections.frequency(groupIds.values(), groupId) > 1) {
      throw new IOException(
          "the service of "
              + nodeName
              + " shares group ID "
              + groupId
              + ": give it a group of its own");
    }
  }

  private static String formatPortMatch(String field) {
    return " meta l4proto { tcp, udp } th " + field + " ";
  }

  private static String formatRange(int firstPort, int lastPort) {
    return firstPort == lastPort ? Integer.toString(firstPort) : firstPort + "-" + lastPort;
  }

  private String formatGroupMatch(String name) {
    return "meta skgid " + getGroupId(name);
  }

  private long getGroupId(String name) {
    return Objects.requireNonNull(groupIds.get(name));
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
        : TcpProbe.probeFromProcess(createGroupPrefix(getGroupId(sender)), target, timeout);
  }

  @Override
  public String formatShellPrefix() {
    return "";
  }
}
