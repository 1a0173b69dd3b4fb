package io.isoproof.databases.mongodb;

import com.mongodb.MongoCommandException;
import com.mongodb.MongoSecurityException;
import com.mongodb.ReadConcern;
import com.mongodb.ReadPreference;
import com.mongodb.WriteConcern;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoCollection;
import com.mongodb.client.MongoDatabase;
import io.isoproof.api.Client;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.Node;
import io.isoproof.databases.common.CommonOptions;
import io.isoproof.databases.common.NodeProbe;
import io.isoproof.databases.mongodb.Connections.Account;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.bson.Document;

/** One process's handle on a replica set or a sharded cluster. Thread-safe. */
final class MongoDbDatabase implements Database {
  private static final int NAMESPACE_EXISTS = 48;

  private final Topology topology;
  private final Connections connections;
  private final ClusterFormation formation;
  private final ClientOptions clientOptions;
  private final String databaseName;
  private final Cluster cluster;
  private final List<Node> nodes;

  /** Each node's latest answer, which stands for it while it is unreachable. */
  private final Map<Node, Document> descriptions = new ConcurrentHashMap<>();

  private volatile boolean formed;

  MongoDbDatabase(Cluster cluster) {
    nodes = cluster.nodes();
    topology = Topology.planTopology(cluster);
    connections = new Connections(cluster);
    formation = new ClusterFormation(cluster, topology, connections);
    clientOptions = ClientOptions.parseOptions(cluster);
    databaseName = cluster.getOption(CommonOptions.DATABASE);
    this.cluster = cluster;
  }

  @Override
  public Client openClient(Node node, Duration timeout) {
    MongoClient client = connections.getRoutingClient(Account.USER, topology.getSeeds(), timeout);
    MongoDatabase database = client.getDatabase(databaseName);
    // Inside a transaction, the transaction's read preference overrides this one.
    MongoDatabase readDatabase =
        clientOptions.readFromReplicas()
            ? database.withReadPreference(ReadPreference.secondaryPreferred())
            : database;
    return new MongoDbClient(
        client,
        new ListCollections(readDatabase, cluster),
        clientOptions,
        isMongoDb(database),
        timeout);
  }

  @Override
  public Map<String, String> describeServer() {
    MongoClient client =
        connections.getRoutingClient(Account.USER, topology.getSeeds(), NodeProbe.TIMEOUT);
    Document build =
        client
            .getDatabase(databaseName)
            .runCommand(new Document("buildInfo", 1), ReadPreference.nearest());
    return CommonOptions.describeServer(cluster, build.getString("version"));
  }

  /** Compatible servers report a MongoDB version too, but not the environment of its build. */
  private static boolean isMongoDb(MongoDatabase database) {
    try {
      return database.runCommand(new Document("buildInfo", 1)).get("buildEnvironment")
              instanceof Document environment
          && environment.containsKey("target_arch")
          && environment.containsKey("cxx");
    } catch (MongoCommandException _) {
      return false;
    }
  }

  @Override
  public Optional<Client> openPinnedClient(Node node, Duration timeout) {
    Document description = connections.describeNode(node);
    if (!isReplicaSetMember(description) || !storesLists(description)) {
      return Optional.empty(); // Routers, config servers and arbiters have no copy of the data.
    }
    // A shard's member has only some keys, and may have orphaned documents, so a router must ask
    // it.
    boolean sharded = !topology.routers().isEmpty();
    MongoClient client =
        sharded
            ? connections.getRoutingClient(Account.USER, topology.routers(), timeout)
            : connections.getDirectClient(Account.USER, node, timeout);
    MongoDatabase database =
        client
            .getDatabase(databaseName)
            .withReadConcern(ReadConcern.MAJORITY)
            .withReadPreference(
                ReadPreference.nearest(sharded ? formation.listPinningTags(node) : List.of()));
    return Optional.of(new PinnedClient(client, new ListCollections(database, cluster)));
  }

  private static boolean storesLists(Document description) {
    return !description.containsKey("configsvr") && !description.getBoolean("arbiterOnly", false);
  }

  @Override
  public List<Node> findUnreadableNodes() {
    NodeProbe.selectNodes(nodes, node -> !describeNode(node).isEmpty());
    return nodes.stream()
        .filter(node -> isUnreadable(descriptions.getOrDefault(node, new Document())))
        .toList();
  }

  /** A delayed member reports its delay, under another name before version 5.0. */
  private static boolean isUnreadable(Document description) {
    return !storesLists(description)
        || Stream.of("secondaryDelaySecs", "slaveDelay")
            .anyMatch(
                name -> description.get(name) instanceof Number delay && delay.longValue() > 0);
  }

  private Document describeNode(Node node) {
    Document description = connections.describeNode(node);
    descriptions.put(node, description);
    return description;
  }

  /**
   * A member reports {@code isreplicaset} instead of its set's name until it has a configuration.
   */
  private static boolean isReplicaSetMember(Document description) {
    return description.containsKey("setName") || description.containsKey("isreplicaset");
  }

  @Override
  public boolean isReady(Node node) {
    try {
      // A router listens only after setUp has initiated the config servers.
      if (!formed
          && topology.routers().contains(node)
          && formation.needsInitiation(topology.getConfigServers())) {
        return true;
      }
      Document description = describeNode(node);
      // Before setUp, a member has no configuration. Later, a restarted one has yet to load it.
      return hasSteadyState(description)
          || (!formed
              && description.containsKey("isreplicaset")
              && topology
                  .findReplicaSet(node)
                  .filter(set -> isInitiated(set, connections::describeNode))
                  .isEmpty());
    } catch (MongoSecurityException e) {
      throw CommonOptions.createLoginError(node, e);
    }
  }

  /** Asks the members, because {@link #setUp} may have run in an earlier coordinator. */
  static boolean isInitiated(
      Topology.ReplicaSet replicaSet, Function<Node, Document> describeNode) {
    return !NodeProbe.selectNodes(
            replicaSet.members(), member -> hasSteadyState(describeNode.apply(member)))
        .isEmpty();
  }

  @Override
  public void setUp() {
    formation.formCluster();

    MongoDatabase admin = getAdministrationClient().getDatabase("admin");
    Document description = admin.runCommand(new Document("isMaster", 1));
    ListCollections collections = new ListCollections(getDatabase(), cluster);
    for (MongoCollection<Document> collection : collections.listCollections()) {
      if (isRouter(description)) {
        admin.runCommand(new Document("enableSharding", databaseName));
        admin.runCommand(
            new Document("shardCollection", collection.getNamespace().getFullName())
                .append("key", ListCollections.SHARD_KEY.toBsonDocument()));
      } else {
        createCollection(collection.getNamespace().getCollectionName());
      }
    }
    collections.indexed().createIndex(ListCollections.INDEX_KEYS);
    topology
        .replicaSets()
        .forEach(
            set ->
                formation
                    .requireReachableNodes(set.members())
                    .forEach(this::requireInitialSyncFinished));
    formed = true;
  }

  private static boolean isRouter(Document description) {
    return "isdbgrid".equals(description.getString("msg"));
  }

  private void createCollection(String collectionName) {
    try {
      getDatabase().createCollection(collectionName);
    } catch (MongoCommandException e) {
      if (e.getErrorCode() != NAMESPACE_EXISTS) {
        throw e;
      }
    }
  }

  /** A member in initial sync cannot be elected, so an early fault would cause no failover. */
  private void requireInitialSyncFinished(Node member) {
    if (!hasSteadyState(connections.describeNode(member))) {
      throw new IllegalStateException(member.name() + " is neither primary nor secondary yet");
    }
  }

  /** Returns false during startup, recovery and rollback. A router reports {@code ismaster}. */
  private static boolean hasSteadyState(Document description) {
    return Stream.of("ismaster", "secondary", "arbiterOnly")
        .anyMatch(state -> description.getBoolean(state, false));
  }

  @Override
  public void tearDown() {
    List<Node> routers =
        NodeProbe.selectNodes(
            topology.getSeeds(), node -> isRouter(connections.describeNode(node)));
    if (routers.isEmpty()) {
      abortOpenTransactions(getAdministrationClient());
    }
    routers.forEach(
        router ->
            abortOpenTransactions(
                connections.getDirectClient(Account.USER, router, ClusterFormation.TIMEOUT)));
    new ListCollections(getDatabase(), cluster).listCollections().forEach(MongoCollection::drop);
  }

  /**
   * Aborts this run's abandoned transactions, found by their application name. They outlive their
   * connections, and would block the drop until they expire, by default after a minute. Only an
   * administrator may list the shards' operations, so each router lists its own.
   */
  private void abortOpenTransactions(MongoClient client) {
    MongoDatabase admin = client.getDatabase("admin");
    List<Document> sessionIds =
        admin
            .aggregate(
                List.of(
                    new Document(
                        "$currentOp", new Document("idleSessions", true).append("localOps", true)),
                    new Document(
                        "$match",
                        new Document("appName", CommonOptions.getTableName(cluster))
                            .append("transaction", new Document("$exists", true)))))
            .map(operation -> new Document("id", operation.get("lsid", Document.class).get("id")))
            .into(new ArrayList<>());
    // An empty list would kill all sessions of the user.
    if (!sessionIds.isEmpty()) {
      admin.runCommand(new Document("killSessions", sessionIds));
    }
  }

  @Override
  public List<Node> findPrimaries() {
    return NodeProbe.selectNodes(
        topology.replicaSets().stream()
            .filter(set -> set.role() != Topology.Role.CONFIG_SERVER)
            .flatMap(set -> set.members().stream())
            .toList(),
        node -> connections.describeNode(node).getBoolean("ismaster", false));
  }

  private MongoDatabase getDatabase() {
    return getAdministrationClient()
        .getDatabase(databaseName)
        .withWriteConcern(WriteConcern.MAJORITY);
  }

  private MongoClient getAdministrationClient() {
    return connections.getRoutingClient(
        Account.USER, topology.getSeeds(), ClusterFormation.TIMEOUT);
  }

  @Override
  public void close() {
    connections.close();
  }
}
