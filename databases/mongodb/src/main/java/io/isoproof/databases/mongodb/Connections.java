package io.isoproof.databases.mongodb;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoCredential;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.connection.ClusterConnectionMode;
import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.common.CommonOptions;
import io.isoproof.databases.common.NodeProbe;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.bson.Document;

/** The driver's connection pools, which all workers of a process share. Thread-safe. */
final class Connections implements AutoCloseable {
  private static final int HEARTBEAT_MILLIS = 500;

  static {
    // At level info, the driver logs a stack trace for each heartbeat that a fault interrupts.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.org.mongodb.driver", "warn");
  }

  private record PoolKey(List<Node> seeds, ClusterConnectionMode mode, Duration timeout) {}

  private final Cluster cluster;
  private final Map<PoolKey, MongoClient> pools = new ConcurrentHashMap<>();

  Connections(Cluster cluster) {
    this.cluster = cluster;
  }

  static String formatAddresses(List<Node> nodes) {
    return nodes.stream().map(Node::formatAddress).collect(Collectors.joining(","));
  }

  /** Returns a client that discovers the cluster from {@code seeds} and follows its primary. */
  MongoClient getRoutingClient(List<Node> seeds, Duration timeout) {
    return pools.computeIfAbsent(
        new PoolKey(seeds, ClusterConnectionMode.MULTIPLE, timeout), this::createClient);
  }

  /** Returns a client that contacts {@code node} alone, whatever its state. */
  MongoClient getDirectClient(Node node, Duration timeout) {
    return pools.computeIfAbsent(
        new PoolKey(List.of(node), ClusterConnectionMode.SINGLE, timeout), this::createClient);
  }

  Document runAdminCommand(Node node, Document command, Duration timeout) {
    return getDirectClient(node, timeout).getDatabase("admin").runCommand(command);
  }

  /** Returns the reply to {@code isMaster}. Its successor {@code hello} is missing in 4.2.6. */
  Document describeNode(Node node) {
    return runAdminCommand(node, new Document("isMaster", 1), NodeProbe.TIMEOUT);
  }

  private MongoClient createClient(PoolKey key) {
    long timeoutMillis = key.timeout().toMillis();
    String url =
        "mongodb://"
            + formatAddresses(key.seeds())
            + "/?"
            + CommonOptions.getConnectionParameters(cluster);
    MongoClientSettings.Builder settings =
        MongoClientSettings.builder()
            .applyConnectionString(new ConnectionString(url))
            .applicationName(CommonOptions.getTableName(cluster))
            .retryReads(false)
            .retryWrites(false)
            .timeout(timeoutMillis, TimeUnit.MILLISECONDS)
            .applyToClusterSettings(
                builder ->
                    builder
                        .mode(key.mode())
                        .serverSelectionTimeout(timeoutMillis, TimeUnit.MILLISECONDS))
            .applyToSocketSettings(
                builder -> builder.connectTimeout(timeoutMillis, TimeUnit.MILLISECONDS))
            .applyToServerSettings(
                builder -> builder.heartbeatFrequency(HEARTBEAT_MILLIS, TimeUnit.MILLISECONDS))
            .applyToConnectionPoolSettings(builder -> builder.maxSize(0)) // No limit.
            .addCommandListener(new NodeTracker(cluster.nodes()));
    String password = CommonOptions.getPassword(cluster);
    if (!password.isEmpty()) {
      settings.credential(
          MongoCredential.createCredential(
              cluster.getOption(CommonOptions.USER),
              cluster.getOption(MongoDbPlugin.AUTHENTICATION_DATABASE),
              password.toCharArray()));
    }
    return MongoClients.create(settings.build());
  }

  @Override
  public void close() {
    pools.values().forEach(MongoClient::close);
  }
}
