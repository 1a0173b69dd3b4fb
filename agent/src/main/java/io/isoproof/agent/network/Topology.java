package io.isoproof.agent.network;

import io.isoproof.api.Node;
import io.isoproof.core.fault.Link;
import io.isoproof.core.fault.LinkGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;

/**
 * How the packets of each local sender are told apart. A sender is a node name, a worker process
 * name or {@link Link#CLIENTS}. Implementations are thread-safe.
 */
interface Topology {
  List<String> prepareNode(Node node) throws IOException;

  List<String> prepareWorker(String name, int index) throws IOException;

  /** See {@link Network#refreshSenders}. */
  default void refreshSenders(Map<String, NodeProcess> processesByNode) throws IOException {}

  /** Deletes what identified the senders, after they have exited. */
  default void releaseSenders() {}

  /** Returns the network namespace in which the rules select the packets of a local node. */
  Path resolveNamespace(String nodeName);

  /**
   * Returns each local node's ports that the rules select only if a fault names them, after a
   * search for new ones.
   */
  default Map<String, SortedSet<Integer>> findUndeclaredPorts(
      Map<String, NodeProcess> processesByNode) {
    return Map.of();
  }

  /** Makes the connections to {@code ports} identifiable, before a fault that names them. */
  default void addUndeclaredPorts(Collection<Integer> ports) throws IOException {}

  /** Returns whether the rules always select the connections to {@code port} of {@code node}. */
  default boolean selectsPort(Node node, int port) {
    return true;
  }

  /** Returns whether this agent prepared the node or worker process {@code name}. */
  boolean hasSender(String name);

  /** Returns whether {@code link} leads from a sender on this machine to a node. */
  default boolean canInitiate(Link link) {
    return !link.to().equals(Link.CLIENTS)
        && (link.from().equals(Link.CLIENTS) || hasSender(link.from()));
  }

  /** Returns this agent's share of the rules that select the packets of {@code link}. */
  List<DropRule> createLinkRules(Link link, Map<String, SortedSet<Integer>> undeclaredPorts)
      throws IOException;

  /** Like {@link #createLinkRules}, for all links of {@code group}. */
  default List<DropRule> createGroupRules(
      LinkGroup group, Map<String, SortedSet<Integer>> undeclaredPorts) throws IOException {
    List<DropRule> rules = new ArrayList<>();
    for (Link link : group.streamLinks().toList()) {
      rules.addAll(createLinkRules(link, undeclaredPorts));
    }
    return rules;
  }

  /** Returns the rules that cut a local worker process from {@code recorder}. */
  List<DropRule> createRecorderRules(String workerName, InetSocketAddress recorder);

  /** Returns whether a TCP handshake with the identity of {@code sender} gets any answer. */
  boolean canReach(String sender, InetSocketAddress target, Duration timeout) throws IOException;

  /** Returns the text to put before a command in an operator's shell to reach the run's rules. */
  String formatShellPrefix();
}
