package io.isoproof.agent.process;

import io.isoproof.api.Database;
import io.isoproof.api.Node;
import io.isoproof.core.config.RunAssignment;
import io.isoproof.workload.DatabaseHandles;
import io.isoproof.workload.SecretRedactor;
import java.io.IOException;
import java.util.List;

/**
 * Calls the plugin for a fault, or for a coordinator that may have no route to the nodes. Each call
 * has a database handle of its own, so the agent keeps no connection. Thread-safe.
 */
public record PluginCalls(PluginSettings settings) {
  private interface DatabaseCall {
    boolean callDatabase(Database database) throws Exception;
  }

  public boolean checkReadiness(String nodeName) throws IOException {
    return callCluster(
        findClusterIndex(nodeName),
        database -> DatabaseHandles.checkReadiness(database, findClusterNode(nodeName)));
  }

  public boolean setUpCluster(int clusterIndex, boolean requiresOnePrimary) throws IOException {
    return callCluster(
        clusterIndex,
        database -> {
          DatabaseHandles.setUpDatabase(database, requiresOnePrimary);
          return true;
        });
  }

  /** See {@link io.isoproof.agent.service.RunHost#listRemainingVoters}. */
  public List<String> listRemainingVoters(String nodeName, List<String> removedNodes)
      throws IOException {
    List<List<Node>> groups =
        settings.getPlugin().getVoterGroups(settings.createCluster(findClusterIndex(nodeName)));
    if (groups.size() != 1) {
      throw new IOException(
          "the cluster has %d groups of voters, and an append reaches only one"
              .formatted(groups.size()));
    }
    List<String> voters = groups.getFirst().stream().map(Node::name).toList();
    List<String> remaining = voters.stream().filter(name -> !removedNodes.contains(name)).toList();
    if (2 * remaining.size() <= voters.size()) {
      throw new IOException("%s are no minority of the voters %s".formatted(removedNodes, voters));
    }
    return remaining;
  }

  public void awaitReplication(long faultId, String nodeName, List<String> voters)
      throws IOException {
    var _ =
        callCluster(
            findClusterIndex(nodeName),
            database -> {
              ReplicationProbe.awaitReplication(
                  database,
                  faultId,
                  findClusterNode(nodeName),
                  listClusterNodes(nodeName).stream()
                      .filter(node -> voters.contains(node.name()))
                      .toList(),
                  settings.getPublicAssignment().customFaults().stepTimeout());
              return true;
            });
  }

  public boolean checkRejoin(long faultId, String nodeName) throws IOException {
    return callCluster(
        findClusterIndex(nodeName),
        database ->
            ReplicationProbe.checkRejoin(
                database, faultId, findClusterNode(nodeName), listClusterNodes(nodeName)));
  }

  private int findClusterIndex(String nodeName) throws IOException {
    RunAssignment assignment = settings.getPublicAssignment();
    return assignment.computeClusterIndex(assignment.getNode(nodeName));
  }

  private Node findClusterNode(String nodeName) throws IOException {
    RunAssignment assignment = settings.getPublicAssignment();
    return assignment.toClusterNode(assignment.getNode(nodeName));
  }

  private List<Node> listClusterNodes(String nodeName) throws IOException {
    return settings.createCluster(findClusterIndex(nodeName)).nodes();
  }

  private boolean callCluster(int clusterIndex, DatabaseCall call) throws IOException {
    SecretRedactor redactor = settings.createRedactor();
    redactor.redactStandardStreams();
    try {
      Database database = settings.openDatabase(clusterIndex);
      try {
        return call.callDatabase(database);
      } finally {
        DatabaseHandles.closeDatabase(database);
      }
    } catch (Exception e) {
      // The cause is left out, because its text may contain a secret.
      throw new IOException(
          redactor.redactSecrets(
              e.getClass() == IOException.class ? String.valueOf(e.getMessage()) : e.toString()));
    }
  }
}
