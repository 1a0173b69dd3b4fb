package io.isoproof.systemtests;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.isoproof.api.Database;
import io.isoproof.api.Node;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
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

    cluster.setOption("password", PASSWORD);
    cluster.startNodes();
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

  /** Creates a user that has no administrative role. */
  private void createMongoDbUser() throws Exception {
    cluster.runMongoDbCommand(0, "admin", "{replSetInitiate: {}}");
    IsoproofProcess.waitUntil(
        "the node is primary",
        () -> cluster.runMongoDbCommand(0, "admin", "{hello: 1}").getBoolean("isWritablePrimary"));
    cluster.runMongoDbCommand(
        0,
        "admin",
        Document.parse("{createUser: 'isoproof', roles: ['readWriteAnyDatabase']}")
            .append("pwd", PASSWORD)
            .toJson());
  }

  Node getNode() {
    return node;
  }

  Database openDatabase(String runId) {
    return cluster.attachDatabase(runId);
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
