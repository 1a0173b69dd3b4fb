package io.isoproof.benchmarks.preload;

import io.isoproof.agent.config.RunSecretFile;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.benchmarks.preload.BulkLoader.StoredList;
import io.isoproof.databases.common.SecretFiles;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.workload.generator.KeyLayout;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.LongFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** A real database on loopback, with the keys of a run. Confined to one thread. */
public final class PreloadedCluster implements AutoCloseable {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final int PREPARED_BATCH_COUNT = 4;

  private final PreloadedDatabase database;
  private final Path directory;
  private final Path secretFile;
  private final Cluster cluster;
  private final BulkLoader loader;
  private final ServerProcesses servers = new ServerProcesses();

  /** A {@code directory} of an earlier instance keeps its data. */
  public PreloadedCluster(PreloadedDatabase database, Path directory, int nodeCount, int firstPort)
      throws IOException {
    this.database = database;
    this.directory = Files.createDirectories(directory).toAbsolutePath();
    int portCount = database.loadServerPlugin().getPortCount();
    List<Node> nodes =
        IntStream.range(0, nodeCount)
            .mapToObj(
                index ->
                    new Node(index, "n" + (index + 1), "127.0.0.1", firstPort + index * portCount))
            .toList();
    secretFile = this.directory.resolve("secret");
    if (!Files.exists(secretFile)) {
      SecretFiles.writeFile(secretFile, RunSecretFile.generateSecret());
    }
    cluster =
        new Cluster("benchmark", nodes, database.createServerOptions(Files.readString(secretFile)));
    loader = database.createLoader(cluster);
  }

  public String getClientPluginName() {
    return database.loadClientPlugin().getName();
  }

  public Cluster getClientCluster() {
    return database.createClientCluster(cluster, secretFile);
  }

  public List<Process> getProcesses() {
    return servers.getProcesses();
  }

  /** Starts the nodes, and returns once each has the {@code lists} of the run's keys. */
  public void startNodes(KeyLayout layout, InvocationCounts counts, LongFunction<long[]> lists)
      throws Exception {
    Path loadedFile = directory.resolve("loaded");
    String description =
        "%d keys on %d nodes of %s"
            .formatted(layout.countKeys(counts), cluster.nodes().size(), database);
    boolean isLoaded = Files.exists(directory.resolve(cluster.nodes().getFirst().name()));
    if (isLoaded
        && !(Files.exists(loadedFile) && Files.readString(loadedFile).equals(description))) {
      throw new IllegalArgumentException(
          "%s has other data than %s. Delete it.".formatted(directory, description));
    }
    DatabasePlugin serverPlugin = database.loadServerPlugin();
    servers.startServers(serverPlugin.createLauncher(cluster).orElseThrow(), cluster, directory);
    try (Database handle = database.loadClientPlugin().openDatabase(getClientCluster())) {
      for (Node node : cluster.nodes()) {
        waitUntil(node.name() + " is ready", () -> handle.isReady(node));
      }
      waitUntil(
          "the cluster is set up",
          () -> {
            handle.setUp();
            return true;
          });
    }
    if (!isLoaded) {
      loadLists(new RetirementOrder(layout, counts), lists);
      Files.writeString(loadedFile, description);
    }
  }

  private void loadLists(RetirementOrder order, LongFunction<long[]> lists) throws Exception {
    long lastKey = 0;
    Iterator<List<StoredList>> batches =
        IntStream.range(0, order.countBatches())
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    PREPARED_BATCH_COUNT, index -> createLists(order.listBatch(index), lists)))
            .iterator();
    while (batches.hasNext()) {
      List<StoredList> batch = batches.next();
      loader.insertLists(batch);
      lastKey = batch.getLast().key();
    }
    loader.finishLoad();
    long awaitedKey = lastKey;
    for (Node node : cluster.nodes()) {
      waitUntil(node.name() + " has every key", () -> loader.hasKey(node, awaitedKey));
    }
  }

  private static List<StoredList> createLists(LongList keys, LongFunction<long[]> lists) {
    return keys.longStream()
        .mapToObj(key -> new StoredList(key, LongList.of(lists.apply(key))))
        .toList();
  }

  /**
   * Scans the storage of all nodes at once, on one connection each.
   *
   * @throws IllegalStateException if a node has fewer than {@code keyCount} rows
   */
  public void scanStorage(long keyCount) throws Exception {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      for (Future<Long> rowCount :
          executor.invokeAll(
              cluster.nodes().stream()
                  .<Callable<Long>>map(node -> () -> loader.scanStorage(node))
                  .toList())) {
        if (rowCount.get() < keyCount) {
          throw new IllegalStateException(
              "a node has %d rows for %d keys".formatted(rowCount.get(), keyCount));
        }
      }
    }
  }

  private void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    Instant deadline = Instant.now().plus(TIMEOUT);
    Exception lastError = null;
    while (Instant.now().isBefore(deadline) && getProcesses().stream().allMatch(Process::isAlive)) {
      try {
        if (condition.call()) {
          return;
        }
      } catch (Exception e) {
        lastError = e;
      }
      Thread.sleep(200);
    }
    throw new IOException(
        "a node exited or timed out before %s. See the logs in %s"
            .formatted(description, directory),
        lastError);
  }

  @Override
  public void close() {
    servers.close();
  }
}
