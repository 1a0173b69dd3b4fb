package io.isoproof.databases.mongodb;

import com.mongodb.MongoException;
import io.isoproof.api.Cluster;
import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.Node;
import io.isoproof.api.NodeFaultType;
import io.isoproof.databases.common.NodeProbe;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.bson.Document;

/**
 * Removes a running member from its replica set, and adds it again. No reconfiguration is forced,
 * because a forced one may roll back committed writes.
 */
final class RemoveMemberFault implements NodeFaultType {
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(5);

  /** No further attempt begins after this time. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration RETRY_DELAY = Duration.ofMillis(200);

  /** An append reaches one shard, so it says nothing about the members of the others. */
  static Optional<String> findShardingProblem(Map<String, String> options) {
    return options.getOrDefault(MongoDbPlugin.SHARDS, "0").matches("0+")
        ? Optional.empty()
        : Optional.of("it needs a single replica set. Remove the option shards");
  }

  @Override
  public String getName() {
    return "remove-member";
  }

  @Override
  public FaultEffect getEffect() {
    return FaultEffect.REMOVES_NODE;
  }

  @Override
  public Optional<String> findOptionProblem(Map<String, String> options) {
    return findShardingProblem(options);
  }

  @Override
  public String applyFault(FaultContext context) throws IOException, InterruptedException {
    return "configuration %d lacks it".formatted(changeMembership(context, false));
  }

  /** It always raises the version, so the primary rejects a removal that is still under way. */
  @Override
  public String undoFault(FaultContext context) throws IOException, InterruptedException {
    return "configuration %d has it".formatted(changeMembership(context, true));
  }

  /** Returns the version of the new configuration. */
  private static int changeMembership(FaultContext context, boolean isMember)
      throws IOException, InterruptedException {
    Cluster cluster = context.getCluster();
    long deadlineNanos = System.nanoTime() + RETRY_TIMEOUT.toNanos();
    try (Connections connections = new Connections(cluster)) {
      while (true) {
        try {
          return reconfigure(cluster, connections, context.getNode(), isMember);
        } catch (IOException | MongoException e) {
          if (System.nanoTime() - deadlineNanos >= 0) {
            throw new IOException("replSetReconfig failed: " + e.getMessage(), e);
          }
          Thread.sleep(RETRY_DELAY);
        }
      }
    }
  }

  private static int reconfigure(
      Cluster cluster, Connections connections, Node node, boolean isMember) throws IOException {
    Node primary =
        NodeProbe.selectNodes(
                cluster.nodes(),
                member -> connections.describeNode(member).getBoolean("ismaster", false))
            .stream()
            .findFirst()
            .orElseThrow(() -> new IOException("the replica set has no primary"));
    if (primary.equals(node) && !isMember) {
      StepDownFault.stepDownPrimary(connections, primary, false);
      throw new IOException("it was the primary");
    }
    Document configuration =
        connections
            .runAdminCommand(primary, new Document("replSetGetConfig", 1), COMMAND_TIMEOUT)
            .get("config", Document.class);
    List<Document> members = new ArrayList<>(configuration.getList("members", Document.class));
    members.removeIf(member -> node.formatAddress().equals(member.getString("host")));
    if (isMember) {
      members.add(
          ClusterFormation.createMember(
              Topology.planTopology(cluster).replicaSets().getFirst(), node));
    }
    int version = configuration.getInteger("version") + 1;
    configuration.append("members", members).append("version", version).remove("term");
    connections.runAdminCommand(
        primary, new Document("replSetReconfig", configuration), COMMAND_TIMEOUT);
    return version;
  }
}
