package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.Plugins;
import io.isoproof.databases.common.NodeProbe;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bson.Document;

/**
 * A real server on loopback that requires a password, for runs to attach to. Owned by the test's
 * thread.
 */
final class StandaloneDatabase implements AutoCloseable {
  /** Has characters that are special in a shell, in SQL and in a URL. */
  static final String PASSWORD = "p4ssw0rd '\"\\$x&@/%";

  private final DatabasePlugin plugin;
  private final Node node;
  private final Map<String, String> options = new HashMap<>();
  private final Process process;

  StandaloneDatabase(String pluginName, Path directory) throws IOException {
    plugin = Plugins.loadPlugin(pluginName, List.of());
    plugin
        .getOptions()
        .forEach(option -> options.computeIfAbsent(option.name(), _ -> option.defaultValue()));
    InstalledDatabases.assumeInstalled(pluginName + "-" + options.get("version"));
    try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      node = new Node(0, "n1", "127.0.0.1", socket.getLocalPort());
    }
    if (!isMongoDb()) {
      options.put("password", PASSWORD);
    }
    process = startServer(Files.createDirectories(directory));
    options.put("password", PASSWORD);
  }

  private Process startServer(Path directory) throws IOException {
    NodeLauncher launcher = plugin.createLauncher(createCluster("standalone")).orElseThrow();
    var command = (NodeCommand.Foreground) launcher.prepareStart(node, directory, true);
    List<String> arguments = new ArrayList<>(command.arguments());
    if (launcher.requiresUnprivilegedUser() && System.getProperty("user.name").equals("root")) {
      arguments.addAll(0, List.of("unshare", "--user", "--map-user=65534", "--map-group=65534"));
    }
    if (isMongoDb()) {
      Path keyFile =
          Files.writeString(Files.createTempFile(directory, "replica-set", ".key"), "sharedKey");
      arguments.add("--keyFile=" + keyFile);
    }
    ProcessBuilder builder = new ProcessBuilder(arguments).directory(directory.toFile());
    builder.environment().putAll(command.environment());
    return builder
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("server.log").toFile())
        .start();
  }

  void awaitReadiness() throws Exception {
    if (isMongoDb()) {
      createMongoDbUser();
    }
    try (Database database = openDatabase("standalone")) {
      IsoproofProcess.waitUntil(
          "the server accepts a login",
          () -> {
            assertThat(process.isAlive()).as("the server is running").isTrue();
            return !NodeProbe.selectNodes(List.of(node), database::isReady).isEmpty();
          });
    }
  }

  /** Creates the first user, which needs no login on loopback. It has no administrative role. */
  private void createMongoDbUser() throws Exception {
    try (MongoClient client = MongoClients.create("mongodb://" + node.formatAddress())) {
      MongoDatabase admin = client.getDatabase("admin");
      admin.runCommand(new Document("replSetInitiate", new Document()));
      IsoproofProcess.waitUntil(
          "the node is primary",
          () -> admin.runCommand(new Document("hello", 1)).getBoolean("isWritablePrimary"));
      admin.runCommand(
          Document.parse("{createUser: 'isoproof', roles: ['readWriteAnyDatabase']}")
              .append("pwd", PASSWORD));
    }
  }

  Node getNode() {
    return node;
  }

  Database openDatabase(String runId) {
    return plugin.openDatabase(createCluster(runId));
  }

  /** Lists the tables or collections through the driver, without the plugin. */
  List<String> listTables() throws SQLException {
    List<String> names = new ArrayList<>();
    if (isMongoDb()) {
      try (MongoClient client = openMongoDbClient("test")) {
        return client.getDatabase("isoproof").listCollectionNames().into(names);
      }
    }
    String url = "jdbc:%s://%s/isoproof".formatted(plugin.getName(), node.formatAddress());
    try (Connection connection = DriverManager.getConnection(url, "isoproof", PASSWORD);
        ResultSet tables =
            connection.getMetaData().getTables("isoproof", null, "%", new String[] {"TABLE"})) {
      while (tables.next()) {
        names.add(tables.getString("TABLE_NAME"));
      }
    }
    return names;
  }

  MongoClient openMongoDbClient(String applicationName) {
    String url =
        "mongodb://isoproof:%s@%s"
            .formatted(
                URLEncoder.encode(PASSWORD, StandardCharsets.UTF_8).replace("+", "%20"),
                node.formatAddress());
    return MongoClients.create(url + "/?appName=" + applicationName);
  }

  private Cluster createCluster(String runId) {
    return new Cluster(runId, List.of(node), options);
  }

  private boolean isMongoDb() {
    return plugin.getName().equals("mongodb");
  }

  @Override
  public void close() throws InterruptedException {
    process.destroy();
    if (!process.waitFor(Duration.ofMinutes(1))) {
      process.destroyForcibly();
    }
  }
}
