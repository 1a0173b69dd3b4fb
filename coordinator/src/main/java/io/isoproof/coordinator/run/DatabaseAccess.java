package io.isoproof.coordinator.run;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.api.Node;
import io.isoproof.core.config.RunAssignment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The coordinator's calls into the database plugin. A future may never complete. */
public interface DatabaseAccess {
  /** Returns what agents need to open the run, secret options included. */
  RunAssignment getAssignment();

  String redactSecrets(String text);

  /** Returns whether the plugin declares a node's exit normal. */
  boolean isNormalExit(String node, int exitCode, String description);

  /** Returns regular expressions for the log lines that report a crash which a server survives. */
  List<String> getCrashLogPatterns(String node);

  /** Returns how long a node may take to exit after a requested stop. */
  Duration getStopTimeout(String node);

  /** Returns the names of the nodes in each group that needs a majority of its members. */
  List<List<String>> getVoterGroups(int clusterIndex);

  CompletableFuture<Boolean> checkReadiness(Node node);

  CompletableFuture<Boolean> setUpCluster(int clusterIndex);

  /**
   * Returns the plugin's facts about the cluster, which has nodes on a fleet's {@code nodeAgents},
   * without secrets.
   */
  CompletableFuture<Map<String, String>> describeServer(
      int clusterIndex, List<AgentDescription> nodeAgents);

  CompletableFuture<Boolean> tearDownDatabase();

  CompletableFuture<List<String>> findPrimaries(int clusterIndex);

  /** Returns the names of the nodes that by design serve no current data now. */
  CompletableFuture<List<String>> findUnreadableNodes(int clusterIndex);

  CompletableFuture<Boolean> closeDatabase();
}
