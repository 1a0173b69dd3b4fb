package io.isoproof.databases.mongodb;

import com.mongodb.Tag;
import com.mongodb.TagSet;
import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.common.CommonOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.bson.Document;

/** Initiates the replica sets and adds the shards of a cluster that the run started. Immutable. */
final class ClusterFormation {
  static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int MAX_VOTER_COUNT = 7;
  private static final int HEARTBEATS_PER_ELECTION_TIMEOUT = 5;
  private static final String NODE_TAG = "node";
  private static final String SET_TAG = "replicaSet";

  private final Topology topology;
  private final Connections connections;
  private final int electionTimeoutMillis;

  ClusterFormation(Cluster cluster, Topology topology, Connections connections) {
    this.topology = topology;
    this.connections = connections;
    electionTimeoutMillis = CommonOptions.getInteger(cluster, MongoDbPlugin.ELECTION_TIMEOUT, 100);
  }

  /** Idempotent. Changes no attached cluster, because its replica set names lack the run's ID. */
  void formCluster() {
    topology.replicaSets().stream().filter(this::needsInitiation).forEach(this::initiateReplicaSet);
    for (Topology.ReplicaSet replicaSet : topology.replicaSets()) {
      if (replicaSet.role() == Topology.Role.SHARD && isStartedByRun(replicaSet)) {
        connections.runAdminCommand(
            topology.routers().getFirst(),
            new Document("addShard", replicaSet.formatSeedList()),
            TIMEOUT);
      }
    }
  }

  /**
   * Returns tag sets that select {@code member} alone in its shard, and any member in the others.
   * In each shard, a router uses the first tag set that matches a member.
   */
  List<TagSet> listPinningTags(Node member) {
    return topology.replicaSets().stream()
        .map(
            set ->
                set.members().contains(member)
                    ? new Tag(NODE_TAG, member.name())
                    : new Tag(SET_TAG, set.name()))
        .map(TagSet::new)
        .toList();
  }

  boolean needsInitiation(Topology.ReplicaSet replicaSet) {
    // A member reports isreplicaset only while it has no configuration.
    return connections
            .describeNode(replicaSet.members().getFirst())
            .getBoolean("isreplicaset", false)
        && isStartedByRun(replicaSet);
  }

  private boolean isStartedByRun(Topology.ReplicaSet replicaSet) {
    return connections
        .runAdminCommand(
            replicaSet.members().getFirst(), new Document("getCmdLineOpts", 1), TIMEOUT)
        .getList("argv", String.class)
        .contains("--replSet=" + replicaSet.name());
  }

  private void initiateReplicaSet(Topology.ReplicaSet replicaSet) {
    List<Document> members = new ArrayList<>();
    for (Node node : replicaSet.members()) {
      int voteCount = members.size() < MAX_VOTER_COUNT ? 1 : 0;
      members.add(
          new Document("_id", members.size())
              .append("host", node.formatAddress())
              .append(
                  "tags", new Document(NODE_TAG, node.name()).append(SET_TAG, replicaSet.name()))
              .append("votes", voteCount)
              .append("priority", voteCount));
    }
    Document settings =
        new Document("electionTimeoutMillis", electionTimeoutMillis)
            .append(
                "heartbeatIntervalMillis", electionTimeoutMillis / HEARTBEATS_PER_ELECTION_TIMEOUT)
            .append("heartbeatTimeoutSecs", Math.ceilDiv(electionTimeoutMillis, 1000));
    Document configuration =
        new Document("_id", replicaSet.name())
            .append("configsvr", replicaSet.role() == Topology.Role.CONFIG_SERVER)
            .append("members", members)
            .append("settings", settings);
    connections.runAdminCommand(
        replicaSet.members().getFirst(), new Document("replSetInitiate", configuration), TIMEOUT);
  }
}
