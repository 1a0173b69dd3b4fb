package io.isoproof.databases.mongodb;

import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.common.CommonOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The role of each node. A sharded cluster has its routers first, then its config servers, then the
 * members of each shard.
 *
 * @param routers the mongos nodes; empty for a single replica set
 */
record Topology(List<Node> routers, List<ReplicaSet> replicaSets) {
  enum Role {
    UNSHARDED,
    CONFIG_SERVER,
    SHARD
  }

  record ReplicaSet(String name, Role role, List<Node> members) {
    private static final int MAX_VOTER_COUNT = 7;

    List<Node> getVoters() {
      return members.subList(0, Math.min(members.size(), MAX_VOTER_COUNT));
    }

    /** Returns the form that {@code --configdb} and {@code addShard} take. */
    String formatSeedList() {
      return name + "/" + Connections.formatAddresses(members);
    }
  }

  static Topology planTopology(Cluster cluster) {
    List<Node> nodes = cluster.nodes();
    int shardCount = CommonOptions.getInteger(cluster, MongoDbPlugin.SHARDS, 0);
    if (shardCount == 0) {
      return new Topology(
          List.of(), List.of(new ReplicaSet(cluster.runId(), Role.UNSHARDED, nodes)));
    }
    int routerCount = CommonOptions.getInteger(cluster, MongoDbPlugin.ROUTERS, 1);
    int configServerCount = CommonOptions.getInteger(cluster, MongoDbPlugin.CONFIG_SERVERS, 1);
    int firstShardIndex = routerCount + configServerCount;
    int shardNodeCount = nodes.size() - firstShardIndex;
    if (shardNodeCount <= 0 || shardNodeCount % shardCount != 0) {
      throw new IllegalArgumentException(
          "nodes (%d) minus routers (%d) and config-servers (%d) must be a positive multiple of shards (%d)"
              .formatted(nodes.size(), routerCount, configServerCount, shardCount));
    }
    List<ReplicaSet> replicaSets = new ArrayList<>();
    replicaSets.add(
        new ReplicaSet(
            cluster.runId() + "_config",
            Role.CONFIG_SERVER,
            nodes.subList(routerCount, firstShardIndex)));
    int memberCount = shardNodeCount / shardCount;
    for (int start = firstShardIndex; start < nodes.size(); start += memberCount) {
      String name = cluster.runId() + "_shard" + replicaSets.size();
      replicaSets.add(new ReplicaSet(name, Role.SHARD, nodes.subList(start, start + memberCount)));
    }
    return new Topology(nodes.subList(0, routerCount), replicaSets);
  }

  /** Returns the nodes that clients connect to. */
  List<Node> getSeeds() {
    return routers.isEmpty() ? replicaSets.getFirst().members() : routers;
  }

  /** Returns the config servers of a sharded cluster. */
  ReplicaSet getConfigServers() {
    return replicaSets.getFirst();
  }

  /** Returns the replica set of {@code node}, or empty for a router. */
  Optional<ReplicaSet> findReplicaSet(Node node) {
    return replicaSets.stream().filter(set -> set.members().contains(node)).findFirst();
  }
}
