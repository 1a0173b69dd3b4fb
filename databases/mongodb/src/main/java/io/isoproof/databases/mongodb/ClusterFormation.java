package io.isoproof.databases.mongodb;

import com.mongodb.Tag;
import com.mongodb.TagSet;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoDatabase;
import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.common.CommonOptions;
import io.isoproof.databases.common.NodeProbe;
import io.isoproof.databases.mongodb.Connections.Account;
import java.time.Duration;
import java.util.List;
import org.bson.Document;

/**
 * Initiates the replica sets, adds the shards and creates the user of a cluster that the run
 * started. Immutable.
 */
final class ClusterFormation {
  static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final int HEARTBEATS_PER_ELECTION_TIMEOUT = 5;
  private static final String NODE_TAG = "node";
  private static final String SET_TAG = "replicaSet";

  private final Cluster cluster;
  private final Topology topology;
  private final Connections connections;
  private final int electionTimeoutMillis;

  ClusterFormation(Cluster cluster, Topology topology, Connections connections) {
    this.cluster = cluster;
    this.topology = topology;
    this.connections = connections;
    electionTimeoutMillis = CommonOptions.getInteger(cluster, MongoDbPlugin.ELECTION_TIMEOUT, 100);
  }

  /** Idempotent. Changes no attached cluster, because its replica set names lack the run's ID. */
  void formCluster() {
    topology.replicaSets().forEach(this::formReplicaSet);
    if (!CommonOptions.isAttached(cluster)) {
      createUser(topology.replicaSets().getFirst());
    }
    for (Topology.ReplicaSet replicaSet : topology.replicaSets()) {
      if (replicaSet.role() == Topology.Role.SHARD
          && isStartedByRun(replicaSet, requireReachableNodes(replicaSet.members()).getFirst())) {
        connections.runAdminCommand(
            Account.USER,
            requireReachableNodes(topology.routers()).getFirst(),
            new Document("addShard", replicaSet.formatSeedList()),
            TIMEOUT);
      }
    }
  }

  /**
   * Creates the user in the only replica set or on the config servers, and awaits its replication.
   */
  private void createUser(Topology.ReplicaSet replicaSet) {
    String user = cluster.getOption(CommonOptions.USER);
    MongoDatabase database =
        getUserDatabase(
            connections.getRoutingClient(Account.ADMINISTRATOR, replicaSet.members(), TIMEOUT));
    if (!hasUser(database, user)) {
      database.runCommand(
          new Document("createUser", user)
              .append("pwd", CommonOptions.getPassword(cluster))
              .append("roles", List.of(new Document("role", "root").append("db", "admin")))
              .append("writeConcern", WriteConcern.MAJORITY.asDocument()));
    }
    for (Node member : requireReachableNodes(replicaSet.members())) {
      if (!hasUser(
          getUserDatabase(connections.getDirectClient(Account.ADMINISTRATOR, member, TIMEOUT)),
          user)) {
        throw new IllegalStateException(member.name() + " does not have the user " + user + " yet");
      }
    }
  }

  private MongoDatabase getUserDatabase(MongoClient client) {
    return client.getDatabase(cluster.getOption(MongoDbPlugin.AUTHENTICATION_DATABASE));
  }

  private static boolean hasUser(MongoDatabase database, String user) {
    return !database
        .runCommand(new Document("usersInfo", user))
        .getList("users", Document.class)
        .isEmpty();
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

  /** Returns those of {@code nodes} that answer, so that nothing waits for a lost machine. */
  List<Node> requireReachableNodes(List<Node> nodes) {
    List<Node> reachableNodes =
        NodeProbe.selectNodes(nodes, node -> !connections.describeNode(node).isEmpty());
    if (reachableNodes.isEmpty()) {
      throw new IllegalStateException("none of " + Connections.formatAddresses(nodes) + " answers");
    }
    return reachableNodes;
  }

  boolean needsInitiation(Topology.ReplicaSet replicaSet) {
    return needsInitiation(replicaSet, requireReachableNodes(replicaSet.members()));
  }

  private boolean needsInitiation(Topology.ReplicaSet replicaSet, List<Node> reachableMembers) {
    // A member reports isreplicaset only while it has no configuration.
    return reachableMembers.stream()
            .allMatch(member -> connections.describeNode(member).getBoolean("isreplicaset", false))
        && isStartedByRun(replicaSet, reachableMembers.getFirst());
  }

  private boolean isStartedByRun(Topology.ReplicaSet replicaSet, Node member) {
    return connections
        .runAdminCommand(member, new Document("getCmdLineOpts", 1), TIMEOUT)
        .getList("argv", String.class)
        .contains("--replSet=" + replicaSet.name());
  }

  /** An initiation needs an answer from each member, so the others are added afterwards. */
  private void formReplicaSet(Topology.ReplicaSet replicaSet) {
    List<Node> reachableMembers = requireReachableNodes(replicaSet.members());
    if (needsInitiation(replicaSet, reachableMembers)) {
      // Two minorities could initiate two sets.
      List<Node> voters = replicaSet.getVoters();
      if (2 * voters.stream().filter(reachableMembers::contains).count() <= voters.size()) {
        throw new IllegalStateException(
            "no majority of the voters of " + replicaSet.name() + " answers");
      }
      connections.runAdminCommand(
          reachableMembers.getFirst(),
          new Document("replSetInitiate", createConfiguration(replicaSet, reachableMembers)),
          TIMEOUT);
    }
    Node member =
        reachableMembers.stream()
            .filter(node -> replicaSet.name().equals(connections.describeNode(node).get("setName")))
            .findFirst()
            .orElse(null);
    if (member != null && countConfiguredMembers(member) < replicaSet.members().size()) {
      connections.runAdminCommand(
          member,
          new Document("replSetReconfig", createConfiguration(replicaSet, replicaSet.members()))
              .append("force", true),
          TIMEOUT);
    }
  }

  private int countConfiguredMembers(Node member) {
    return connections
        .runAdminCommand(member, new Document("replSetGetConfig", 1), TIMEOUT)
        .get("config", Document.class)
        .getList("members", Document.class)
        .size();
  }

  /** Returns the entry of {@code node} in the configuration of its replica set. */
  static Document createMember(Topology.ReplicaSet replicaSet, Node node) {
    int voteCount = replicaSet.getVoters().contains(node) ? 1 : 0;
    return new Document("_id", replicaSet.members().indexOf(node))
        .append("host", node.formatAddress())
        .append("tags", new Document(NODE_TAG, node.name()).append(SET_TAG, replicaSet.name()))
        .append("votes", voteCount)
        .append("priority", voteCount);
  }

  private Document createConfiguration(Topology.ReplicaSet replicaSet, List<Node> nodes) {
    List<Document> members = nodes.stream().map(node -> createMember(replicaSet, node)).toList();
    Document settings =
        new Document("electionTimeoutMillis", electionTimeoutMillis)
            .append(
                "heartbeatIntervalMillis", electionTimeoutMillis / HEARTBEATS_PER_ELECTION_TIMEOUT)
            .append("heartbeatTimeoutSecs", Math.ceilDiv(electionTimeoutMillis, 1000));
    return new Document("_id", replicaSet.name())
        .append("version", 1)
        .append("configsvr", replicaSet.role() == Topology.Role.CONFIG_SERVER)
        .append("members", members)
        .append("settings", settings);
  }
}
