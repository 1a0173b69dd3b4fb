package io.isoproof.agent.network;

import io.isoproof.agent.os.ListeningSockets;
import io.isoproof.agent.os.ProcessEntry;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiPredicate;

/**
 * Finds the ports on which the nodes of a fleet machine listen although their plugin does not
 * declare them. Other machines need them to tell which node a packet is for. Thread-safe.
 */
final class UndeclaredPorts {
  private final BiPredicate<String, Integer> isDeclared;
  private Map<String, Integer> searchedPortsBySocket = Map.of();
  private Map<String, SortedSet<Integer>> portsByNode = Map.of();

  /** {@code isDeclared} tests a node's name and a port. */
  UndeclaredPorts(BiPredicate<String, Integer> isDeclared) {
    this.isDeclared = isDeclared;
  }

  /** Makes the next {@link #findPortsByNode} search even if the sockets are the same. */
  synchronized void discardSearch() {
    searchedPortsBySocket = Map.of();
  }

  /**
   * Searches the nodes' file descriptors if the machine's listening sockets have changed. A node
   * that is down keeps its ports, because it may start again during a fault.
   */
  synchronized Map<String, SortedSet<Integer>> findPortsByNode(
      Map<String, NodeProcess> processesByNode) {
    if (processesByNode.isEmpty()) {
      return portsByNode;
    }
    Map<String, Integer> portsBySocket = ListeningSockets.findPortsBySocket();
    if (portsBySocket.equals(searchedPortsBySocket)) {
      return portsByNode;
    }
    searchedPortsBySocket = portsBySocket;
    List<ProcessEntry> table = ProcessEntry.readAll();
    Map<String, SortedSet<Integer>> updated = new HashMap<>(portsByNode);
    processesByNode.forEach(
        (name, process) -> {
          try {
            SortedSet<Integer> ports = findPorts(name, process.listProcesses(table), portsBySocket);
            if (!ports.isEmpty()) {
              updated.put(name, ports);
            }
          } catch (IOException _) {
            // Its server does not listen yet. A fault on such a node has no effect.
          }
        });
    portsByNode = Map.copyOf(updated);
    return portsByNode;
  }

  private SortedSet<Integer> findPorts(
      String nodeName, List<ProcessEntry> processes, Map<String, Integer> portsBySocket) {
    Map<String, Integer> candidates = new HashMap<>(portsBySocket);
    candidates.values().removeIf(port -> isDeclared.test(nodeName, port));
    List<ProcessEntry> owners = new ListeningSockets(candidates.keySet()).selectOwners(processes);
    candidates
        .keySet()
        .removeIf(socket -> new ListeningSockets(Set.of(socket)).selectOwners(owners).isEmpty());
    return new TreeSet<>(candidates.values());
  }
}
