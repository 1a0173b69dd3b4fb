package io.isoproof.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchException;
import static org.assertj.core.api.Assertions.contentOf;

import com.mongodb.client.MongoClient;
import com.mongodb.client.MongoClients;
import io.isoproof.agent.os.PortReservation;
import io.isoproof.api.Client;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.ErrorOutcome;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.MicroOperation.Append;
import io.isoproof.api.MicroOperation.Read;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.NodeLauncher;
import io.isoproof.api.PluginOption;
import io.isoproof.api.Plugins;
import io.isoproof.api.StatementFormatter;
import io.isoproof.api.Transaction;
import io.isoproof.databases.common.CommonOptions;
import io.isoproof.databases.common.NodeProbe;
import io.isoproof.history.Texts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.bson.Document;

/** Real database servers on loopback, which a test starts itself. Owned by the test's thread. */
final class LoopbackCluster implements AutoCloseable {
  static final Duration TIMEOUT = Duration.ofMinutes(1);

  /** The table or collection of {@link #getDatabase}. */
  static final String TABLE = "isoproof_test";

  static final String RUN_SECRET = "0123456789abcdef0123456789abcdef";

  private final DatabasePlugin plugin;
  private final Path directory;
  private final PortReservation ports;
  private final List<Node> nodes = new ArrayList<>();
  private final Map<String, String> options = new HashMap<>();
  private final List<Process> processes = new ArrayList<>();
  private Database database;
  private long lastKey;

  LoopbackCluster(String pluginName, int nodeCount, Path directory) throws IOException {
    this(pluginName, nodeCount, directory, "127.0.0.1");
  }

  LoopbackCluster(String pluginName, int nodeCount, Path directory, String host)
      throws IOException {
    this.directory = Files.createDirectories(directory);
    plugin = Plugins.loadPlugin(pluginName, List.of());
    plugin
        .getOptions()
        .forEach(option -> options.computeIfAbsent(option.name(), _ -> option.defaultValue()));
    options.put(PluginOption.RUN_SECRET, RUN_SECRET);
    int portCount = plugin.getPortCount();
    ports = PortReservation.reservePorts(nodeCount * portCount);
    for (int index = 0; index < nodeCount; index++) {
      nodes.add(new Node(index, "n" + (index + 1), host, ports.getFirstPort() + index * portCount));
    }
  }

  void setOption(String name, String value) {
    options.put(name, value);
  }

  /** Starts each node with the plugin's launcher. */
  void startNodes() throws IOException {
    startSelectedNodes(nodes);
  }

  /** Starts {@code selectedNodes}. They get the next indexes of {@link #killNode}. */
  void startSelectedNodes(List<Node> selectedNodes) throws IOException {
    InstalledDatabases.assumeInstalled(
        options.getOrDefault("server", plugin.getName()) + "-" + options.get("version"));
    NodeLauncher launcher = plugin.createLauncher(createCluster("test")).orElseThrow();
    for (Node node : selectedNodes) {
      startProcess(
          node, (NodeCommand.Foreground) launcher.prepareStart(node, createDirectory(node), true));
    }
  }

  Path createDirectory(Node node) throws IOException {
    return Files.createDirectories(directory.resolve(node.name()));
  }

  /** Runs {@code command} in the directory of {@code node}, with a user ID other than 0. */
  void startProcess(Node node, NodeCommand.Foreground command) throws IOException {
    List<String> arguments = new ArrayList<>(command.arguments());
    if (System.getProperty("user.name").equals("root")) {
      arguments.addAll(0, List.of("unshare", "--user", "--map-user=65534", "--map-group=65534"));
    }
    ProcessBuilder builder =
        new ProcessBuilder(arguments).directory(createDirectory(node).toFile());
    builder.environment().putAll(command.environment());
    processes.add(
        builder
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(node.name() + ".log").toFile())
            .start());
  }

  void awaitReadiness() throws Exception {
    IsoproofProcess.waitUntil(
        "each node is ready",
        () -> {
          assertThat(processes)
              .as(() -> "the servers are running; their logs end with " + readLogTails())
              .allMatch(Process::isAlive);
          return NodeProbe.selectNodes(nodes, getDatabase()::isReady).equals(nodes);
        });
  }

  private List<String> readLogTails() {
    return nodes.stream()
        .map(node -> directory.resolve(node.name() + ".log").toFile())
        .filter(File::exists)
        .map(log -> Texts.takeSuffix(contentOf(log), 2_000))
        .toList();
  }

  /** Waits for the nodes, forms the cluster, and creates {@link #TABLE}. */
  void awaitSetUp() throws Exception {
    awaitReadiness();
    setUpDatabase();
  }

  void setUpDatabase() throws Exception {
    IsoproofProcess.waitUntil("setUp succeeds", () -> catchException(getDatabase()::setUp) == null);
  }

  /** Starts the servers of a cluster. */
  interface Starter {
    void startServers(LoopbackCluster cluster) throws IOException;
  }

  /**
   * Returns this cluster after {@code starter} and {@link #awaitSetUp}, or closes it if they fail.
   */
  LoopbackCluster startAndSetUp(Starter starter) throws Exception {
    try {
      starter.startServers(this);
      awaitSetUp();
      return this;
    } catch (Exception | AssertionError e) {
      close();
      throw e;
    }
  }

  Node getNode(int index) {
    return nodes.get(index);
  }

  /** Returns a handle with the options as they were at the first call. */
  Database getDatabase() {
    if (database == null) {
      database = openDatabase("test");
    }
    return database;
  }

  Database openDatabase(String runId) {
    return plugin.openDatabase(createCluster(runId));
  }

  /** Returns a handle like that of a run which is attached to the nodes. */
  Database attachDatabase(String runId) {
    Map<String, String> attachedOptions = new HashMap<>(options);
    attachedOptions.put("password", getPassword());
    attachedOptions.remove(PluginOption.RUN_SECRET);
    return plugin.openDatabase(new Cluster(runId, nodes, attachedOptions));
  }

  private String getPassword() {
    return CommonOptions.getPassword(createCluster("test"));
  }

  String readLog(int nodeIndex) {
    return contentOf(directory.resolve(getNode(nodeIndex).name() + ".log").toFile());
  }

  private Cluster createCluster(String runId) {
    return new Cluster(runId, nodes, options);
  }

  /** Commits {@code operations} as a worker that is assigned the node with {@code nodeIndex}. */
  Transaction commitTransaction(int nodeIndex, MicroOperation... operations) throws Exception {
    Transaction transaction = new Transaction(List.of(operations), getNode(nodeIndex));
    try (Client client = getDatabase().openClient(getNode(nodeIndex), TIMEOUT)) {
      client.executeTransaction(transaction);
    }
    return transaction;
  }

  /** Returns how the plugin classifies the error of an append whose commit must fail. */
  ErrorOutcome classifyCommitError() throws Exception {
    Transaction transaction = new Transaction(List.of(new Append(++lastKey, 1)), getNode(0));
    try (Client client = getDatabase().openClient(getNode(0), TIMEOUT)) {
      Exception error = catchException(() -> client.executeTransaction(transaction));
      assertThat(error).isNotNull();
      assertThat(transaction.isCommitSent()).as("%s is an error of the commit", error).isTrue();
      return client.classifyError(error, transaction);
    }
  }

  long[] readPinnedList(int nodeIndex, long key) throws Exception {
    Read read = new Read(key);
    try (Client client =
        getDatabase().openPinnedClient(getNode(nodeIndex), TIMEOUT).orElseThrow()) {
      client.executeTransaction(new Transaction(List.of(read), getNode(nodeIndex)));
    }
    return read.getResult();
  }

  StatementFormatter createStatementFormatter() throws Exception {
    return plugin
        .createStatementFormatter(createCluster("test"), getDatabase().describeServer())
        .orElseThrow();
  }

  Connection openSqlConnection(int nodeIndex) throws SQLException {
    String url =
        "jdbc:%s://%s/isoproof".formatted(plugin.getName(), getNode(nodeIndex).formatAddress());
    return DriverManager.getConnection(url, "isoproof", getPassword());
  }

  /** Runs {@code sql} without the plugin, and returns the first column of its rows, if any. */
  List<String> executeSql(int nodeIndex, String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Connection connection = openSqlConnection(nodeIndex);
        Statement statement = connection.createStatement()) {
      if (statement.execute(sql)) {
        for (ResultSet rows = statement.getResultSet(); rows.next(); ) {
          values.add(rows.getString(1));
        }
      }
    }
    return values;
  }

  /** Runs a MongoDB command on the node with {@code nodeIndex}, without the plugin. */
  Document runMongoDbCommand(int nodeIndex, String databaseName, String command) {
    try (MongoClient client =
        MongoClients.create(
            "mongodb://__system:%s@%s/?authSource=local"
                .formatted(RUN_SECRET, getNode(nodeIndex).formatAddress()))) {
      return client.getDatabase(databaseName).runCommand(Document.parse(command));
    }
  }

  /** Starts a run that is attached to all nodes, and that the caller stops. */
  TestRun startRun(String... arguments) throws IOException {
    Files.writeString(directory.resolve("password"), getPassword());
    return new TestRun(
        directory.resolve("run"),
        """
        duration: 1h
        workload: {workers: 4}
        timeouts: {settle: 100ms}
        database: {plugin: %s, attach: %s, options: {password: {file: password}}}
        """
            .formatted(
                plugin.getName(),
                nodes.stream().map(node -> "'" + node.formatAddress() + "'").toList()),
        arguments);
  }

  void killNode(int index) {
    Process process = processes.get(index);
    List<ProcessHandle> descendants =
        process.isAlive() ? process.descendants().toList() : List.of();
    process.destroyForcibly();
    descendants.forEach(ProcessHandle::destroyForcibly);
    process.onExit().join();
  }

  @Override
  public void close() {
    if (database != null) {
      database.close();
    }
    for (int index = 0; index < processes.size(); index++) {
      killNode(index);
    }
    ports.close();
  }
}
