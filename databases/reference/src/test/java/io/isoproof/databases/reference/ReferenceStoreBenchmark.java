package io.isoproof.databases.reference;

import static org.assertj.core.api.Assertions.assertThat;

import io.isoproof.api.Client;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures the store without the harness. Surefire runs it only by name, as in {@code bin/mvn -q
 * -pl databases/reference -am test -Dtest='ReferenceStoreBenchmark#measureThroughput' -Dnodes=9}.
 * System properties: {@code nodes}, {@code seconds} and {@code keys}.
 */
class ReferenceStoreBenchmark {
  private static final int WORKER_COUNT = 400;
  private static final int SLOT_COUNT = 10_000;
  private static final int TRANSACTIONS_PER_GENERATION = 256_000;
  private static final int ELEMENTS_PER_KEY = 25;
  private static final int VALUE_LIMIT = 10_000;
  private static final int LOADER_COUNT = 8;
  private static final int KEYS_PER_LOAD = 200;

  private final AtomicLong transactionCount = new AtomicLong();
  private final AtomicLong lastCommitTime = new AtomicLong();
  private final AtomicLong longestStallNanos = new AtomicLong();
  private long firstLiveKey;
  private LocalCluster cluster;

  @BeforeEach
  void createCluster(@TempDir Path directory) {
    cluster = new LocalCluster(directory, Integer.getInteger("nodes", 9), Map.of());
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void measureThroughput() throws Exception {
    try (var _ = startWorkload()) {
      reportRate("steady", Integer.getInteger("seconds", 20));
    }
  }

  @Test
  void measureFailover() throws Exception {
    try (var _ = startWorkload()) {
      for (int round = 0; round < 5; round++) {
        Node killedLeader = cluster.awaitLeader();
        cluster.killNodes(List.of(killedLeader));
        reportRate("leader killed", 3);
        restartNode(killedLeader);
        Node pausedLeader = cluster.awaitLeader();
        cluster.sendSignal(pausedLeader, "STOP");
        reportRate("leader paused", 3);
        cluster.sendSignal(pausedLeader, "CONT");
        reportRate("resumed", 1);
      }
    }
  }

  @Test
  void measureLargeStore() throws Exception {
    firstLiveKey = Long.getLong("keys", 14_000_000);
    // The bulk load writes much larger entries than a run does, so it keeps fewer of them.
    startCluster(Map.of("retained-log-entries", "4000"));
    loadRetiredKeys();
    cluster.killNodes(cluster.getNodes());
    try (var _ = startWorkload()) {
      reportRate("steady", Integer.getInteger("seconds", 240));
      reportResources();
      Node leader = cluster.awaitLeader();
      cluster.killNodes(List.of(leader));
      reportRate("leader killed", 30);
      restartNode(leader);
      // Without a minority of the other nodes, commits stall until the restarted one has caught up.
      List<Node> requiredNodes = List.of(leader, cluster.awaitLeader());
      List<Node> minority =
          cluster.getNodes().stream()
              .filter(node -> !requiredNodes.contains(node))
              .limit(cluster.getNodes().size() / 2)
              .toList();
      longestStallNanos.set(0);
      cluster.killNodes(minority);
      reportRate("catching up", 20);
      cluster.startNodes(minority);
    }
    reportResources();
  }

  private void startCluster(Map<String, String> options) throws Exception {
    cluster.setOptions(options);
    cluster.startNodes(cluster.getNodes());
    cluster.getDatabase().setUp();
  }

  private Workers startWorkload() throws Exception {
    startCluster(Map.of());
    lastCommitTime.set(System.nanoTime());
    Workers workers = new Workers(cluster, WORKER_COUNT, this::runRandomTransaction);
    reportRate("warm-up", 15);
    return workers;
  }

  private void runRandomTransaction(Client client) throws Exception {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long firstKey =
        firstLiveKey
            + transactionCount.incrementAndGet() / TRANSACTIONS_PER_GENERATION * SLOT_COUNT;
    List<MicroOperation> operations = new ArrayList<>();
    for (int remainingCount = random.nextInt(1, 5); remainingCount > 0; remainingCount--) {
      long key = firstKey + random.nextInt(SLOT_COUNT);
      operations.add(
          random.nextBoolean()
              ? new MicroOperation.Read(key)
              : new MicroOperation.Append(key, random.nextInt(VALUE_LIMIT)));
    }
    if (Workers.runTransaction(client, operations) == null) {
      long now = System.nanoTime();
      longestStallNanos.accumulateAndGet(now - lastCommitTime.getAndSet(now), Math::max);
    }
  }

  private static void loadKeys(Client client, LongStream keys) throws Exception {
    List<MicroOperation> appends = new ArrayList<>();
    keys.forEach(
        key ->
            ThreadLocalRandom.current()
                .ints(ELEMENTS_PER_KEY, 0, VALUE_LIMIT)
                .forEach(value -> appends.add(new MicroOperation.Append(key, value))));
    assertThat(Workers.runTransaction(client, appends)).isNull();
  }

  private void loadRetiredKeys() throws Exception {
    long startTime = System.nanoTime();
    AtomicLong nextKey = new AtomicLong();
    try (var _ =
        new Workers(
            cluster,
            LOADER_COUNT,
            client -> {
              long firstKey = nextKey.getAndAdd(KEYS_PER_LOAD);
              loadKeys(
                  client,
                  LongStream.range(firstKey, Math.min(firstKey + KEYS_PER_LOAD, firstLiveKey)));
            })) {
      LocalCluster.waitUntil(() -> nextKey.get() >= firstLiveKey);
    }
    System.out.printf(
        "load of %d keys: %.1f s%n", firstLiveKey, (System.nanoTime() - startTime) / 1e9);
  }

  private void restartNode(Node node) throws Exception {
    long startTime = System.nanoTime();
    cluster.startNodes(List.of(node));
    System.out.printf("restart: %.1f s%n", (System.nanoTime() - startTime) / 1e9);
  }

  private void reportRate(String label, int seconds) throws InterruptedException {
    long startCount = transactionCount.get();
    long startCpuMillis = sumCpuMillis();
    Thread.sleep(Duration.ofSeconds(seconds));
    System.out.printf(
        "%s: %d transactions/s, longest stall %d ms, nodes use %.1f cores%n",
        label,
        (transactionCount.get() - startCount) / seconds,
        longestStallNanos.getAndSet(0) / 1_000_000,
        (sumCpuMillis() - startCpuMillis) / 1e3 / seconds);
  }

  private long sumCpuMillis() {
    return cluster.getNodes().stream()
        .mapToLong(
            node ->
                cluster.getProcess(node).info().totalCpuDuration().orElse(Duration.ZERO).toMillis())
        .sum();
  }

  private void reportResources() throws IOException {
    for (Node node : cluster.getNodes()) {
      try (Stream<Path> files = Files.walk(cluster.getDirectory(node));
          Stream<String> status =
              Files.lines(Path.of("/proc/" + cluster.getProcess(node).pid() + "/status"))) {
        System.out.printf(
            "%s: disk %d MiB, %s%n",
            node.name(),
            files.mapToLong(file -> file.toFile().length()).sum() >> 20,
            status.filter(line -> line.startsWith("VmHWM")).findAny().orElseThrow());
      }
    }
  }
}
