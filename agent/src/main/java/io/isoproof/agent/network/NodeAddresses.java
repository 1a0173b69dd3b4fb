package io.isoproof.agent.network;

import io.isoproof.api.Node;
import io.isoproof.core.config.RunAssignment;
import java.io.IOException;
import java.net.InetAddress;
import java.util.Map;
import java.util.stream.Collectors;

/** Looks nodes up in constant time, because a fault does so for each link. Thread-safe. */
final class NodeAddresses {
  private final RunAssignment run;
  private final Map<String, Node> nodesByName;

  NodeAddresses(RunAssignment run) {
    this.run = run;
    nodesByName =
        run.cluster().nodes().stream().collect(Collectors.toMap(Node::name, node -> node));
  }

  Node getNode(String name) throws IOException {
    Node node = nodesByName.get(name);
    return node == null ? run.getNode(name) : node;
  }

  /** Returns the numeric IP address of node {@code name}. */
  String resolveHost(String name) throws IOException {
    return InetAddress.getAllByName(getNode(name).host())[0].getHostAddress();
  }
}
