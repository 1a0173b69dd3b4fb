package io.isoproof.benchmarks.overhead;

import static java.util.Objects.requireNonNull;

import io.isoproof.agent.os.DurableFiles;
import io.isoproof.api.Cluster;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.Plugins;
import io.isoproof.benchmarks.recording.RecorderProcesses;
import io.isoproof.recorder.ClockFault;
import io.isoproof.recorder.RecorderConfiguration;
import io.isoproof.recorder.StreamWriter;
import io.isoproof.workload.WorkerConfiguration;
import io.isoproof.workload.WorkerRequest;
import io.isoproof.workload.WorkerStatus;
import io.isoproof.workload.WorkloadOptions;
import io.isoproof.workload.worker.WorkerProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "recording-cost",
    description =
        "Runs the standard workload on the reference store at an unlimited rate, alternately with recorders and with a writer that discards the history.")
public final class RecordingCostBenchmark implements Callable<Integer> {
  private static final int NODE_COUNT = 9;
  private static final int RECORDER_COUNT = 3;
  private static final int WORKER_COUNT = 400;
  private static final long STATUS_TIMEOUT_SECONDS = 60;

  @Option(names = "--rounds", description = "Measurements of each kind. Default: ${DEFAULT-VALUE}.")
  int roundCount = 3;

  @Option(
      names = "--seconds",
      description =
          "The length of each measurement, and of its warm-up. Default: ${DEFAULT-VALUE}.")
  int seconds = 12;

  @Option(names = "--first-port", description = "The first node's port. Default: ${DEFAULT-VALUE}.")
  int firstPort = 17_100;

  private final DatabasePlugin plugin = Plugins.loadPlugin("reference", List.of());

  @Override
  public Integer call() throws IOException, InterruptedException {
    for (int round = 1; round <= roundCount; round++) {
      double discardingRate = measureOnNewCluster(false);
      double recordingRate = measureOnNewCluster(true);
      System.out.printf(
          Locale.ROOT,
          "round %d: %.0f txn/s without recording, %.0f with it, cost %.1f%%%n",
          round,
          discardingRate,
          recordingRate,
          100 * (1 - recordingRate / discardingRate));
    }
    return 0;
  }

  private double measureOnNewCluster(boolean recording) throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("isoproof-recording-cost");
    Cluster cluster = createCluster();
    List<Process> nodes = new ArrayList<>();
    try (RecorderProcesses recorders =
        new RecorderProcesses(
            directory, RECORDER_COUNT, RecorderConfiguration.UNLIMITED_BYTES, List.of("-Xmx1g"))) {
      for (Node node : cluster.nodes()) {
        nodes.add(startNode(cluster, node, Files.createDirectory(directory.resolve(node.name()))));
      }
      return measureRate(
          new WorkerConfiguration(
              plugin.getName(),
              List.of(),
              cluster,
              recorders.getGroup(),
              0,
              0,
              WORKER_COUNT,
              WORKER_COUNT,
              0,
              1,
              WorkloadOptions.createStandard(WORKER_COUNT),
              ClockFault.NONE),
          recording);
    } finally {
      nodes.forEach(node -> node.destroyForcibly().onExit().join());
      DurableFiles.deleteRecursively(directory);
    }
  }

  private Cluster createCluster() {
    Map<String, String> options = new HashMap<>();
    plugin
        .getOptions()
        .forEach(option -> options.computeIfAbsent(option.name(), _ -> option.defaultValue()));
    return new Cluster(
        "benchmark",
        IntStream.range(0, NODE_COUNT)
            .mapToObj(
                index ->
                    new Node(
                        index, "n" + index, "127.0.0.1", firstPort + index * plugin.getPortCount()))
            .toList(),
        options);
  }

  private Process startNode(Cluster cluster, Node node, Path directory) throws IOException {
    NodeCommand command =
        plugin.createLauncher(cluster).orElseThrow().prepareStart(node, directory, true);
    return new ProcessBuilder(((NodeCommand.Foreground) command).arguments())
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start();
  }

  private double measureRate(WorkerConfiguration configuration, boolean recording)
      throws InterruptedException {
    BlockingQueue<WorkerStatus> statuses = new LinkedBlockingQueue<>();
    try (WorkerProcess workers =
        new WorkerProcess(
            configuration,
            plugin,
            (clock, listener) ->
                recording
                    ? StreamWriter.open(configuration.recorders(), 0, clock, listener)
                    : new DiscardingWriter(listener),
            statuses::add)) {
      workers.submitRequest(new WorkerRequest.Start());
      awaitFirstCommit(statuses);
      long startCount = awaitTransactionCount(statuses);
      long startNanos = System.nanoTime();
      long transactionCount = awaitTransactionCount(statuses) - startCount;
      double rate = transactionCount * 1e9 / (System.nanoTime() - startNanos);
      workers.submitRequest(new WorkerRequest.Exit());
      workers.awaitTermination();
      return rate;
    } catch (ExecutionException e) {
      throw new IllegalStateException("The workers failed", e);
    }
  }

  private static void awaitFirstCommit(BlockingQueue<WorkerStatus> statuses)
      throws InterruptedException {
    for (int second = 0; takeStatus(statuses).okCount() == 0; second++) {
      if (second == STATUS_TIMEOUT_SECONDS) {
        throw new IllegalStateException("No transaction committed within " + second + " s");
      }
    }
  }

  private static WorkerStatus takeStatus(BlockingQueue<WorkerStatus> statuses)
      throws InterruptedException {
    return requireNonNull(
        statuses.poll(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS), "the workers printed no status");
  }

  /** Returns the count of committed and aborted transactions {@code seconds} statuses from now. */
  private long awaitTransactionCount(BlockingQueue<WorkerStatus> statuses)
      throws InterruptedException {
    long count = 0;
    for (int second = 0; second < seconds; second++) {
      WorkerStatus status = takeStatus(statuses);
      count = status.okCount() + status.failCount();
    }
    return count;
  }
}
