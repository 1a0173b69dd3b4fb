package io.isoproof.conformance.checks;

import io.isoproof.api.Client;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Transaction;
import io.isoproof.conformance.proxy.LoopbackPorts;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The check of {@link Database#openPinnedClient}. */
record PinnedReadCheck(
    DatabasePlugin plugin,
    Cluster cluster,
    Database database,
    PluginCalls calls,
    ListAccess lists) {
  private static final long ELEMENT = 1;

  /** Returns the evidence, and adds the nodes whose pinned reads pass to {@code pinnedNodes}. */
  String checkPinnedReads(List<Node> pinnedNodes) throws Exception {
    long key = lists.appendToNewKey(ELEMENT);
    List<Node> unreadableNodes = calls.callWithRetries(database::findUnreadableNodes);
    for (Node node : cluster.nodes()) {
      if (!unreadableNodes.contains(node)
          && calls.callWithRetries(() -> verifyElementIfPinned(node, key))) {
        requireNoRouting(node, key);
        pinnedNodes.add(node);
      }
    }
    return pinnedNodes.isEmpty()
        ? "the plugin pins no reads, so the final sweep does not examine each replica"
        : pinnedNodes.stream().map(Node::name).toList()
            + " each return a committed append, and no other node answers for them";
  }

  /** Returns false if the plugin pins no reads to {@code node}. */
  private boolean verifyElementIfPinned(Node node, long key) throws Exception {
    Optional<List<Long>> list = readPinnedList(database, node, key);
    if (list.isPresent() && !list.get().equals(List.of(ELEMENT))) {
      throw new ContractViolationException(
          "the pinned read of key %d on %s returned %s, expected [%d]. Pin no reads to a node that has no copy of the data."
              .formatted(key, node.name(), list.get(), ELEMENT));
    }
    return list.isPresent();
  }

  /** Gives {@code node} a closed port, so that only another node could answer. */
  private void requireNoRouting(Node node, long key) throws Exception {
    try (var ports = LoopbackPorts.bindRefusingPorts(plugin.getPortCount())) {
      Node closedNode = ports.relocateNode(node);
      List<Node> nodes = new ArrayList<>(cluster.nodes());
      nodes.set(node.index(), closedNode);
      try (Database other =
          plugin.openDatabase(new Cluster(cluster.runId(), nodes, cluster.options()))) {
        if (calls.callAsWorker(() -> readPinnedList(other, closedNode, key)).isEmpty()) {
          return;
        }
      } catch (Exception _) {
        return;
      }
    }
    throw new ContractViolationException(
        "a read pinned to "
            + node.name()
            + " succeeded while its port was closed. Connect to the node itself, without discovery or failover.");
  }

  private Optional<List<Long>> readPinnedList(Database target, Node node, long key)
      throws Exception {
    Optional<Client> pinnedClient = target.openPinnedClient(node, calls.transactionTimeout());
    if (pinnedClient.isEmpty()) {
      return Optional.empty();
    }
    try (Client client = pinnedClient.get()) {
      Transaction transaction = new Transaction(List.of(new MicroOperation.Read(key)), node);
      client.executeTransaction(transaction);
      return Optional.of(ListAccess.getReadResults(transaction.getOperations()).getFirst());
    }
  }
}
