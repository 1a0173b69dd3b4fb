package io.isoproof.conformance.checks;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.conformance.proxy.LoopbackPorts;
import java.time.Duration;
import java.util.List;

/**
 * Checks of the methods that a coordinator calls. Each returns its evidence.
 *
 * @param startupTimeout limits each call of {@code setUp} and {@code tearDown}
 */
record LifecycleChecks(
    DatabasePlugin plugin,
    Cluster cluster,
    Database database,
    PluginCalls calls,
    Duration startupTimeout) {
  String checkSetUp() throws Exception {
    for (Node node : cluster.nodes()) {
      calls.runWithRetries(
          () -> {
            if (!database.isReady(node)) {
              throw new ContractViolationException(
                  "isReady stays false for %s at %s.".formatted(node.name(), node.formatAddress()));
            }
          });
    }
    calls.runWithRetries(startupTimeout, database::setUp);
    return "every node is ready, and setUp succeeds";
  }

  String checkRepeatedSetUp() throws ContractViolationException {
    try {
      calls.runWithRetries(startupTimeout, database::setUp);
    } catch (Exception e) {
      throw new ContractViolationException(
          "a second setUp threw " + e + ". Make it idempotent: a run repeats it after an error.");
    }
    return "setUp is idempotent";
  }

  String checkReadiness() throws Exception {
    try (var ports = LoopbackPorts.bindRefusingPorts(plugin.getPortCount());
        Database unreachable =
            openUnreachableDatabase(cluster.nodes().stream().map(ports::relocateNode).toList())) {
      if (cluster.nodes().stream()
          .allMatch(node -> isReady(unreachable, ports.relocateNode(node)))) {
        throw new ContractViolationException(
            "isReady returned true for closed ports. Make it contact the node.");
      }
    }
    return "openDatabase needs no connection, and a node that is down is not ready";
  }

  private Database openUnreachableDatabase(List<Node> closedNodes)
      throws ContractViolationException {
    try {
      return plugin.openDatabase(new Cluster(cluster.runId(), closedNodes, cluster.options()));
    } catch (RuntimeException e) {
      throw new ContractViolationException(
          "openDatabase threw " + e + " while the nodes were down. Connect in openClient instead.");
    }
  }

  private boolean isReady(Database target, Node node) {
    try {
      return calls.callAsWorker(() -> target.isReady(node));
    } catch (Exception _) {
      return false;
    }
  }

  String checkPrimaries() throws Exception {
    List<String> names =
        calls.callWithRetries(database::findPrimaries).stream().map(Node::name).toList();
    if (!cluster.nodes().stream().map(Node::name).toList().containsAll(names)) {
      throw new ContractViolationException(
          "findPrimaries returned " + names + ". Return elements of Cluster.nodes().");
    }
    return names.isEmpty()
        ? "findPrimaries returns no node, so faults that target primaries choose any node"
        : "findPrimaries returns " + names;
  }

  String checkRunIsolation(ListAccess lists) throws Exception {
    List<Long> keys = List.of(lists.appendToNewKey(1));
    List<List<Long>> written = List.of(List.of(1L));
    lists.requireLists(keys, written, "Commit before executeTransaction returns.");
    // One ID is a prefix of the other, which exposes a tearDown that deletes by prefix.
    String otherRunId = cluster.runId().substring(0, cluster.runId().length() - 1);
    try (Database other =
        plugin.openDatabase(new Cluster(otherRunId, cluster.nodes(), cluster.options()))) {
      try {
        calls.runWithRetries(startupTimeout, other::setUp);
      } catch (Exception e) {
        lists.requireLists(keys, written, "The failed setUp of another run deleted it.");
        return "the nodes serve one run only: the setUp of a second run threw " + e;
      }
      try {
        new ListAccess(other, cluster.nodes(), calls)
            .requireLists(
                keys,
                List.of(List.of()),
                "Another run appended that element. Put the run ID in the name of every table.");
      } finally {
        calls.runWithRetries(startupTimeout, other::tearDown);
      }
    }
    lists.requireLists(
        keys,
        written,
        "The setUp or tearDown of another run deleted it. Change only the tables that have the exact run ID in their name.");
    return "a second run neither reads nor deletes this run's data";
  }

  String checkTearDown() throws Exception {
    calls.runWithRetries(startupTimeout, database::tearDown);
    return "tearDown succeeds";
  }
}
