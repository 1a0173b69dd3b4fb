package io.isoproof.coordinator.placement;

import io.isoproof.agent.protocol.AgentDescription;
import io.isoproof.run.config.TestConfiguration;
import java.util.HashMap;
import java.util.Map;

/** Where the nodes of one cluster are so far. Owned by one thread. */
final class ClusterSpread {
  private final TestConfiguration.DatabaseSection database;
  private final Map<String, Integer> nodeCountByAgent = new HashMap<>();
  private final Map<String, Integer> nodeCountByHost = new HashMap<>();

  ClusterSpread(TestConfiguration.DatabaseSection database) {
    this.database = database;
  }

  void addNode(AgentDescription agent) {
    nodeCountByAgent.merge(agent.name(), 1, Integer::sum);
    nodeCountByHost.merge(agent.host(), 1, Integer::sum);
  }

  /**
   * Returns a lower rank for a better agent. A single cluster may put a minority of its nodes on a
   * large machine. Several clusters can fill that machine with one node each.
   */
  long rankAgent(AgentDescription agent) {
    int agentNodeCount = nodeCountByAgent.getOrDefault(agent.name(), 0);
    return database.countClusters() == 1
        ? agentNodeCount / Math.max(1, (database.nodeCount() - 1) / 2)
        : (long) nodeCountByHost.getOrDefault(agent.host(), 0) * database.nodeCount()
            + agentNodeCount;
  }
}
