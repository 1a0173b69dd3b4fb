package io.isoproof.benchmarks.overhead;

import static java.util.Objects.requireNonNull;

import io.isoproof.api.Client;
import io.isoproof.api.Cluster;
import io.isoproof.api.Database;
import io.isoproof.api.MicroOperation;
import io.isoproof.api.Node;
import io.isoproof.api.Plugins;
import io.isoproof.api.Transaction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures the external plugin without a database and without recording. */
@Command(
    name = "external",
    showDefaultValues = true,
    description =
        "Times the external plugin's protocol with a Python program that answers at once.")
public final class ExternalProtocolBenchmark implements Callable<Integer> {
  private static final Node NODE = new Node(0, "n1", "127.0.0.1", 0);
  private static final String COMMAND =
      """
      exec python3 -c '
      import json, sys
      for line in sys.stdin:
          request = json.loads(line)
          reads = [[key] * 16 for kind, key, _ in request.get("operations", []) if kind == "read"]
          print(json.dumps({"id": request["id"], "outcome": "ok", "reads": reads}), flush=True)'
      """;

  @Option(names = "--workers", description = "Concurrent clients.")
  int workerCount = 64;

  @Option(
      names = "--workers-per-program",
      split = ",",
      description = "The values to time alternately.")
  List<String> workersPerProgram = new ArrayList<>(List.of("64", "16", "8", "4", "1"));

  @Option(names = "--transactions", description = "Transactions of each worker in one measurement.")
  int transactionCount = 4_000;

  @Option(names = "--repeats", description = "Measurements of each value, after one warm-up.")
  int repeatCount = 3;

  @Override
  public Integer call() throws Exception {
    measureRate(workersPerProgram.getFirst());
    for (int repeat = 0; repeat < repeatCount; repeat++) {
      for (String value : workersPerProgram) {
        System.out.println("workers-per-program " + value + ": " + measureRate(value));
      }
    }
    return 0;
  }

  private String measureRate(String value) throws Exception {
    Map<String, String> options =
        Map.of("client-command", COMMAND, "settings", "", "workers-per-program", value);
    try (Database database =
            Plugins.loadPlugin("external", List.of())
                .openDatabase(new Cluster("benchmark", List.of(NODE), options));
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Callable<Integer>> workers = new ArrayList<>();
      while (workers.size() < workerCount) {
        Client client = database.openClient(NODE, Duration.ofMinutes(1));
        workers.add(() -> runTransactions(client));
      }
      long startCpuNanos = readCpuNanos();
      long startNanos = System.nanoTime();
      long totalCount = 0;
      for (Future<Integer> worker : executor.invokeAll(workers)) {
        totalCount += worker.get();
      }
      return "%,.0f transactions/s, %.1f microseconds of JVM CPU time each"
          .formatted(
              totalCount * 1e9 / (System.nanoTime() - startNanos),
              (readCpuNanos() - startCpuNanos) / 1e3 / totalCount);
    }
  }

  private int runTransactions(Client client) throws Exception {
    for (long key = 0; key < transactionCount; key++) {
      MicroOperation.Read read = new MicroOperation.Read(key);
      client.executeTransaction(
          new Transaction(List.of(new MicroOperation.Append(key, 1), read), NODE));
      if (requireNonNull(read.getResult())[0] != key) {
        throw new IllegalStateException("the read of key " + key + " got another request's reply");
      }
    }
    return transactionCount;
  }

  private static long readCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
