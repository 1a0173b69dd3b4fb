package io.isoproof.databases.mongodb;

import com.mongodb.ConnectionString;
import com.mongodb.MongoClientSettings;
import com.mongodb.MongoCredential;
import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.connection.ClusterConnectionMode;
import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.api.PluginOption;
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

  /** The account that a client logs in with. */
  enum Account {
    /** On started nodes, no login, which suffices for a node's state. Else {@link #USER}. */
    OBSERVER,
    /** The option {@code user}, which runs all transactions. A router admits only this account. */
    USER,
    /**
     * On started nodes, the members' own account, which works before any user exists and in every
     * member state. On attached nodes, the same as {@link #USER}.
     */
    ADMINISTRATOR
  }

  private record PoolKey(
      Account account, List<Node> seeds, ClusterConnectionMode mode, Duration timeout) {}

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
  MongoClient getRoutingClient(Account account, List<Node> seeds, Duration timeout) {
    return pools.computeIfAbsent(
        new PoolKey(account, seeds, ClusterConnectionMode.MULTIPLE, timeout), this::createClient);
  }

  /** Returns a client that contacts {@code node} alone, whatever its state. */
  MongoClient getDirectClient(Account account, Node node, Duration timeout) {
    return pools.computeIfAbsent(
        new PoolKey(account, List.of(node), ClusterConnectionMode.SINGLE, timeout),
        this::createClient);
  }

  Document runAdminCommand(Node node, Document command, Duration timeout) {
    return runAdminCommand(Account.ADMINISTRATOR, node, command, timeout);
  }

  Document runAdminCommand(Account account, Node node, Document command, Duration timeout) {
    return getDirectClient(account, node, timeout).getDatabase("admin").runCommand(command);
  }

  /** Returns the reply to {@code isMaster}. Its successor {@code hello} is missing in 4.2.6. */
  Document describeNode(Node node) {
    return runAdminCommand(Account.OBSERVER, node, new Document("isMaster", 1), NodeProbe.TIMEOUT);
  }

  private MongoClient createClient(PoolKey key) {
    MongoClientSettings.Builder settings =
        MongoClientSettings.builder(
            createSettings(key.account(), key.seeds(), key.mode(), key.timeout()));
    if (key.account() == Account.ADMINISTRATOR && !CommonOptions.isAttached(cluster)) {
      settings.credential(
          MongoCredential.createScramSha256Credential(
              "__system", "local", cluster.getOption(PluginOption.RUN_SECRET).toCharArray()));
    }
    return MongoClients.create(settings.build());
  }

  /** The connection parameters override the defaults that precede them. */
  MongoClientSettings createSettings(
      Account account, List<Node> seeds, ClusterConnectionMode mode, Duration timeout) {
    long timeoutMillis = timeout.toMillis();
    return MongoClientSettings.builder()
        .applyToClusterSettings(
            builder -> builder.serverSelectionTimeout(timeoutMillis, TimeUnit.MILLISECONDS))
        .applyToSocketSettings(
            builder -> builder.connectTimeout(timeoutMillis, TimeUnit.MILLISECONDS))
        .applyToServerSettings(
            builder -> builder.heartbeatFrequency(HEARTBEAT_MILLIS, TimeUnit.MILLISECONDS))
        .applyToConnectionPoolSettings(builder -> builder.maxSize(0)) // No limit.
        .applyConnectionString(new ConnectionString(formatUrl(account, seeds)))
        .applicationName(CommonOptions.getTableName(cluster))
        .retryReads(false)
        .retryWrites(false)
        .timeout(timeoutMillis, TimeUnit.MILLISECONDS)
        .applyToClusterSettings(builder -> builder.mode(mode))
        .addCommandListener(new NodeTracker(cluster.nodes()))
        .build();
  }

  /** The login is part of the URL, so that parameters such as authMechanism apply to it. */
  private String formatUrl(Account account, List<Node> seeds) {
    String password = CommonOptions.getPassword(cluster);
    String parameters = CommonOptions.getConnectionParameters(cluster);
    if (password.isEmpty() || (account != Account.USER && !CommonOptions.isAttached(cluster))) {
      // A login's parameters are invalid without a user.
      return "mongodb://%s/?%s"
          .formatted(
              formatAddresses(seeds),
              password.isEmpty()
                  ? parameters
                  : parameters.replaceAll("(?i)(^|[&;])auth(Source|Mechanism\\w*)=[^&;]*", ""));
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
