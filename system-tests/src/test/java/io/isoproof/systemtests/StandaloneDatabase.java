package io.isoproof.systemtests;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import com.mongodb.client.MongoDatabase;
import io.isoproof.api.Database;
import io.isoproof.api.Node;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.bson.Document;

/**
 * A real server on loopback that requires a password, for runs to attach to. Owned by the test's
 * thread.
 */
final class StandaloneDatabase implements AutoCloseable {
  /** Has characters that are special in a shell, in SQL and in a URL. */
  static final String PASSWORD = "p4ssw0rd '\"\\$x&@/%";

  private final String pluginName;
  private final LoopbackCluster cluster;
  private final Node node;

  StandaloneDatabase(String pluginName, Path directory) throws IOException {
    this.pluginName = pluginName;
    cluster = new LoopbackCluster(pluginName, 1, directory);
    node = cluster.getNode(0);
    if (isMongoDb()) {
      Path keyFile =
          Files.writeString(Files.createTempFile(directory, "replica-set", ".key"), "sharedKey");
      cluster.setOption("server-arguments", "--keyFile=" + keyFile);
    } else {
      cluster.setOption("password", PASSWORD);
    }
    cluster.startNodes();
    cluster.setOption("password", PASSWORD);
  }

  void awaitReadiness() throws Exception {
    if (isMongoDb()) {
      createMongoDbUser();
    }
    cluster.awaitReadiness();
  }

  TestRun startRun(String... arguments) throws IOException {
    return cluster.startRun(arguments);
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
    return cluster.openDatabase(runId);
  }

  /** Lists the tables or collections through the driver, without the plugin. */
  List<String> listTables() throws SQLException {
    List<String> names = new ArrayList<>();
    if (isMongoDb()) {
      try (MongoClient client = openMongoDbClient("test")) {
        return client.getDatabase("isoproof").listCollectionNames().into(names);
      }
    }
    String url = "jdbc:%s://%s/isoproof".formatted(pluginName, node.formatAddress());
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

  private boolean isMongoDb() {
    return pluginName.equals("mongodb");
  }

  @Override
  public void close() {
    cluster.close();
  }
}
