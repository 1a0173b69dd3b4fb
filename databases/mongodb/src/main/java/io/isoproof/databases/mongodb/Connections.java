package io.isoproof.databases.mongodb;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.connection.ClusterConnectionMode;
import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.databases.common.CommonOptions;
import io.isoproof.databases.common.NodeProbe;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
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
    CommonOptions.requireConnectionParameters(
        cluster,
        Map.of(
            "retryReads", "false",
            "retryWrites", "false",
            "directConnection", "false",
            "loadBalanced", "false",
            "readPreference", "primary",
            "readConcernLevel", cluster.getOption(MongoDbPlugin.READ_CONCERN),
            "w", cluster.getOption(MongoDbPlugin.WRITE_CONCERN),
            "appName", "",
            "timeoutMS", ""));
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
    return MongoClients.create(createSettings(key.seeds(), key.mode(), key.timeout()));
  }

  /** The connection parameters override the defaults that precede them. */
  MongoClientSettings createSettings(
      List<Node> seeds, ClusterConnectionMode mode, Duration timeout) {
    long timeoutMillis = timeout.toMillis();
    return MongoClientSettings.builder()
        .applyToClusterSettings(
            builder -> builder.serverSelectionTimeout(timeoutMillis, TimeUnit.MILLISECONDS))
        .applyToSocketSettings(
            builder -> builder.connectTimeout(timeoutMillis, TimeUnit.MILLISECONDS))
        .applyToServerSettings(
            builder -> builder.heartbeatFrequency(HEARTBEAT_MILLIS, TimeUnit.MILLISECONDS))
        .applyToConnectionPoolSettings(builder -> builder.maxSize(0)) // No limit.
        .applyConnectionString(new ConnectionString(formatUrl(seeds)))
        .applicationName(CommonOptions.getTableName(cluster))
        .retryReads(false)
        .retryWrites(false)
        .timeout(timeoutMillis, TimeUnit.MILLISECONDS)
        .applyToClusterSettings(builder -> builder.mode(mode))
        .addCommandListener(new NodeTracker(cluster.nodes()))
        .build();
  }

  /** The login is part of the URL, so that parameters such as authMechanism apply to it. */
  private String formatUrl(List<Node> seeds) {
    String password = CommonOptions.getPassword(cluster);
    String parameters = CommonOptions.getConnectionParameters(cluster);
    if (password.isEmpty()) {
      return "mongodb://%s/?%s".formatted(formatAddresses(seeds), parameters);
    }
    return "mongodb://%s:%s@%s/?authSource=%s&%s"
        .formatted(
            encodeText(cluster.getOption(CommonOptions.USER)),
            encodeText(password),
            formatAddresses(seeds),
            encodeText(cluster.getOption(MongoDbPlugin.AUTHENTICATION_DATABASE)),
            parameters);
  }

  private static String encodeText(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
  }

  @Override
  public void close() {
    pools.values().forEach(MongoClient::close);
  }
}
