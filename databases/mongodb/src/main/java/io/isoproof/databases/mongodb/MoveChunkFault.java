package io.isoproof.databases.mongodb;

import com.mongodb.MongoCommandException;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import com.mongodb.client.model.Filters;
import com.mongodb.client.model.Sorts;
import io.isoproof.api.Cluster;
import io.isoproof.api.FaultContext;
import io.isoproof.api.FaultEffect;
import io.isoproof.api.FaultParameter;
import io.isoproof.api.FaultParameter.IntegerRange;
import io.isoproof.api.NodeFaultType;
import io.isoproof.databases.common.CommonOptions;
import io.isoproof.databases.mongodb.Connections.Account;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import org.bson.BsonDocument;
import org.bson.Document;

/**
 * Moves a chunk of the run's main collection from the target's shard, or from any shard if that has
 * none, to another. Nothing is undone.
 */
final class MoveChunkFault implements NodeFaultType {
  /** The largest share of the hashed keys that one fault moves. */
  private static final IntegerRange KEY_PERCENT = new IntegerRange("key-percent", 1, 100, 25);

  /** LockBusy and ConflictingOperationInProgress: a shard takes part in one migration at a time. */
  private static final Set<Integer> CONFLICT_CODES = Set.of(46, 117);

  private static final int MAX_ATTEMPT_COUNT = 40;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(250);

  @Override
  public String getName() {
    return "move-chunk";
  }

  @Override
  public FaultEffect getEffect() {
    return FaultEffect.IMPAIRS_NODE;
  }

  @Override
  public List<FaultParameter> getParameters() {
    return List.of(KEY_PERCENT);
  }

  @Override
  public Optional<String> findOptionProblem(Map<String, String> options) {
    String shards = options.getOrDefault(MongoDbPlugin.SHARDS, "0");
    return CommonOptions.parseInteger(MongoDbPlugin.SHARDS, shards, 0) < 2
        ? Optional.of("the option shards is " + shards + ". Set it to at least 2")
        : Optional.empty();
  }

  @Override
  public String applyFault(FaultContext context) throws IOException, InterruptedException {
    Cluster cluster = context.getCluster();
    Topology topology = Topology.planTopology(cluster);
    SplittableRandom random = new SplittableRandom(context.getFaultId());
    try (Connections connections = new Connections(cluster)) {
      MongoClient client =
          connections.getRoutingClient(Account.USER, topology.routers(), ClusterFormation.TIMEOUT);
      for (int attemptCount = 1; ; attemptCount++) {
        try {
          return moveChunk(client, topology, context, random);
        } catch (MongoCommandException e) {
          if (!CONFLICT_CODES.contains(e.getErrorCode()) || attemptCount == MAX_ATTEMPT_COUNT) {
            throw new IOException(e.getErrorCodeName() + ": " + e.getErrorMessage());
          }
          Thread.sleep(RETRY_INTERVAL);
        }
      }
    }
  }

  private static String moveChunk(
      MongoClient client, Topology topology, FaultContext context, SplittableRandom random)
      throws IOException {
    Cluster cluster = context.getCluster();
    String namespace =
        cluster.getOption(CommonOptions.DATABASE) + "." + CommonOptions.getTableName(cluster);
    List<Document> chunks = listChunks(client.getDatabase("config"), namespace);
    String ownShard =
        topology.findReplicaSet(context.getNode()).map(Topology.ReplicaSet::name).orElse("");
    List<Document> ownChunks =
        chunks.stream().filter(chunk -> ownShard.equals(chunk.get("shard"))).toList();
    Document chunk = selectElement(ownChunks.isEmpty() ? chunks : ownChunks, random);
    String source = chunk.getString("shard");
    String destination =
        selectElement(
            topology.replicaSets().stream()
                .filter(set -> set.role() == Topology.Role.SHARD && !set.name().equals(source))
                .map(Topology.ReplicaSet::name)
                .toList(),
            random);
    MongoDatabase admin = client.getDatabase("admin");
    Document lowerBound = chunk.get("min", Document.class);
    Document upperBound = chunk.get("max", Document.class);
    double maxWidth = Math.scalb(KEY_PERCENT.getValue(context.getParameters()) / 100.0, Long.SIZE);
    double lowestHash = readHash(lowerBound, Long.MIN_VALUE);
    // The margin keeps rounding from splitting a tiny chunk off one that has been split before.
    if (readHash(upperBound, Long.MAX_VALUE) - lowestHash > 1.01 * maxWidth) {
      upperBound = new Document("_id", (long) (lowestHash + maxWidth));
      admin.runCommand(new Document("split", namespace).append("middle", upperBound));
    }
    // The source could not take the chunk back while it has the orphans, by default for 15 minutes.
    admin.runCommand(
        new Document("moveChunk", namespace)
            .append("bounds", List.of(lowerBound, upperBound))
            .append("to", destination)
            .append("_waitForDelete", true));
    return "moved a chunk from " + source + " to " + destination;
  }

  /** A chunk names its collection by UUID since version 5.0, and by namespace before. */
  private static List<Document> listChunks(MongoDatabase config, String namespace)
      throws IOException {
    MongoCollection<BsonDocument> collections =
        config.getCollection("collections", BsonDocument.class);
    BsonDocument collection = collections.find(Filters.eq(namespace)).first();
    if (collection == null) {
      throw new IOException(namespace + " is not sharded");
    }
    return config
        .getCollection("chunks")
        .find(Filters.or(Filters.eq("ns", namespace), Filters.eq("uuid", collection.get("uuid"))))
        .sort(Sorts.ascending("min"))
        .into(new ArrayList<>());
  }

  private static double readHash(Document bound, long unboundedHash) {
    return bound.get("_id") instanceof Number hash ? hash.doubleValue() : (double) unboundedHash;
  }

  private static <T> T selectElement(List<T> elements, SplittableRandom random) {
    return elements.get(random.nextInt(elements.size()));
  }
}
