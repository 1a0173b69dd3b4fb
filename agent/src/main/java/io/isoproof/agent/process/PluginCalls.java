package io.isoproof.agent.process;

import io.isoproof.agent.protocol.RunAssignment;
import io.isoproof.api.Database;
import io.isoproof.api.Node;
import io.isoproof.workload.DatabaseHandles;
import io.isoproof.workload.SecretRedactor;
import java.io.IOException;

/**
 * Calls the plugin for a coordinator that may have no route to the nodes. Each call has a database
 * handle of its own, so the agent keeps no connection. Thread-safe.
 */
public record PluginCalls(PluginSettings settings) {
  private interface DatabaseCall {
    boolean callDatabase(Database database) throws Exception;
  }

  public boolean checkReadiness(String nodeName) throws IOException {
    RunAssignment assignment = settings.getPublicAssignment();
    Node node = assignment.getNode(nodeName);
    return callCluster(
        assignment.computeClusterIndex(node),
        database -> DatabaseHandles.checkReadiness(database, assignment.toClusterNode(node)));
  }

  public boolean setUpCluster(int clusterIndex, boolean requiresOnePrimary) throws IOException {
    return callCluster(
        clusterIndex,
        database -> {
          DatabaseHandles.setUpDatabase(database, requiresOnePrimary);
          return true;
        });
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
      throw new IOException(redactor.redactSecrets(e.toString()));
    }
  }
}
