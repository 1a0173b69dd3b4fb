package io.isoproof.databases.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.PluginOption;
import io.isoproof.databases.reference.peer.BoundsFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;

/**
 * Node processes on loopback, started through the plugin's launcher. Owned by the test's thread.
 */
final class LocalCluster implements AutoCloseable {
  static final String RUN_ID = "test";
  private static final String START_LINE = "The test starts the node\n";

  private final DatabasePlugin plugin = new ReferencePlugin();
  private final Path directory;

  private final Database database;
  private final Map<Node, Process> processes = new HashMap<>();
  private final List<Database> additionalDatabases = new ArrayList<>();
  private final List<String> javaOptions = new ArrayList<>();
  private Cluster cluster;

  LocalCluster(Path directory, int nodeCount, Map<String, String> options) {
    this.directory = directory;
    // A random loopback subnet keeps concurrent builds apart. Other tests bind every address, but
    // only below port 32,500.
    SplittableRandom random = new SplittableRandom();
    String subnet = "127.%d.%d.".formatted(random.nextInt(1, 255), random.nextInt(256));
    List<Node> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(index -> new Node(index, "n" + (index + 1), subnet + (index + 1), 32_600))
            .toList();
    cluster = new Cluster(RUN_ID, nodes, addRunSecret(options));
    database = plugin.openDatabase(cluster);
    // A signal to the test's session does not reach the nodes.
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> processes.values().forEach(Process::destroyForcibly)));
  }

  /** Sets the plugin options of the nodes that start from now on. */
  void setOptions(Map<String, String> options) {
    cluster = new Cluster(cluster.runId(), cluster.nodes(), addRunSecret(options));
  }

  private static Map<String, String> addRunSecret(Map<String, String> options) {
    Map<String, String> allOptions = new HashMap<>(options);
    allOptions.put(PluginOption.RUN_SECRET, "secret-of-the-run");
    return allOptions;
  }

  Cluster getCluster() {
    return cluster;
  }

  /** Makes the nodes that start from now on size themselves for one core. */
  void limitNodesToOneCore() {
    javaOptions.add("-XX:ActiveProcessorCount=1");
  }

  /** Returns a handle with connections of its own, as a separate client process has. */
  Database openDatabase() {
    additionalDatabases.add(plugin.openDatabase(cluster));
    return additionalDatabases.getLast();
  }

  List<Node> getNodes() {
    return cluster.nodes();
  }

  Database getDatabase() {
    return database;
  }

  Path getDirectory(Node node) {
    return directory.resolve(node.name());
  }

  Path getLogFile(Node node) {
    return directory.resolve(node.name() + ".log");
  }

  ProcessHandle getProcess(Node node) {
    return processes.get(node).toHandle();
  }

  void startNodes(List<Node> nodes) throws Exception {
    for (Node node : nodes) {
      Files.writeString(
          getLogFile(node), START_LINE, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      var command =
          (NodeCommand.Foreground)
              plugin
                  .createLauncher(cluster)
                  .orElseThrow()
                  .prepareStart(node, getDirectory(node), !processes.containsKey(node));
      List<String> arguments = new ArrayList<>(command.arguments());
      arguments.addAll(1, javaOptions);
      // As under an agent. With autogroup scheduling, one session would starve all its nodes.
      arguments.addFirst("setsid");
      ProcessBuilder builder = new ProcessBuilder(arguments);
      builder.environment().putAll(command.environment());
      processes.put(
          node,
          builder
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile(node).toFile()))
              .start());
    }
    for (Node node : nodes) {
      waitUntil(() -> !processes.get(node).isAlive() || hasLoggedSinceStart(node, "Listening on"));
      assertThat(processes.get(node).isAlive())
          .as("%s", Files.readString(getLogFile(node)))
          .isTrue();
    }
  }

  /** Waits until every started node has caught up, so that any minority may fail. */
  void awaitCatchUp() throws Exception {
    for (Node node : processes.keySet()) {
      waitUntil(() -> hasLoggedSinceStart(node, "Caught up"));
    }
  }

  /** Waits until every started node is a member, and no longer asks to be one. */
  void awaitJoins() throws Exception {
    for (Node node : processes.keySet()) {
      waitUntil(() -> hasLoggedSinceStart(node, "confirmed this node's membership"));
    }
  }

  private boolean hasLoggedSinceStart(Node node, String text) throws IOException {
    String log = Files.readString(getLogFile(node));
    return log.lastIndexOf(text) > log.lastIndexOf(START_LINE);
  }

  /** Does to the stopped {@code nodes} what a reboot of their machines does. */
  void clearSharedMemory(Collection<Node> nodes) throws IOException {
    for (Node node : nodes) {
      Files.delete(BoundsFile.resolvePath(cluster.runId(), node));
    }
  }

  void killNodes(Collection<Node> nodes) {
    nodes.forEach(node -> processes.get(node).destroyForcibly());
    nodes.forEach(node -> processes.get(node).onExit().join());
  }

  void sendSignal(Node node, String signal) throws Exception {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + signal + " " + processes.get(node).pid())
                .start()
                .waitFor())
        .isZero();
  }

  Node awaitLeader() throws Exception {
    List<Node> primaries = new ArrayList<>();
    waitUntil(() -> primaries.addAll(database.findPrimaries()));
    return primaries.getFirst();
  }

  /** Polls {@code condition} until it holds or the test's timeout interrupts the thread. */
  static void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      Thread.sleep(20);
    }
  }

  @Override
  public void close() {
    killNodes(processes.keySet());
    database.close();
    additionalDatabases.forEach(Database::close);
  }
}
