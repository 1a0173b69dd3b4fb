package io.isoproof.benchmarks.overhead;

import io.isoproof.agent.os.DurableFiles;
import io.isoproof.api.Cluster;
import io.isoproof.api.DatabasePlugin;
import io.isoproof.api.Node;
import io.isoproof.api.NodeCommand;
import io.isoproof.api.Plugins;
import io.isoproof.benchmarks.recording.RecorderProcesses;
import io.isoproof.recorder.RecorderConfiguration;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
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
  private static final int COMPILATION_SECONDS = 20;

  @Option(names = "--rounds", description = "Measurements of each kind. Default: ${DEFAULT-VALUE}.")
  int roundCount = 3;

  @Option(
      names = "--seconds",
      description = "The length of each measurement. Default: ${DEFAULT-VALUE}.")
  int seconds = 6;

  @Option(names = "--first-port", description = "The first node's port. Default: ${DEFAULT-VALUE}.")
  int firstPort = 17_100;

  private final DatabasePlugin plugin = Plugins.loadPlugin("reference", List.of());

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Path directory = Files.createTempDirectory("isoproof-recording-cost");
    Cluster cluster = createCluster();
    List<Process> nodes = new ArrayList<>();
    try (RecorderProcesses recorders =
        new RecorderProcesses(
            directory,
            RECORDER_COUNT,
            RecorderConfiguration.UNLIMITED_BYTES,
            RecorderConfiguration.JAVA_OPTIONS)) {
      for (Node node : cluster.nodes()) {
        nodes.add(startNode(cluster, node, Files.createDirectory(directory.resolve(node.name()))));
      }
      compareRates(new RateMeter(plugin, cluster, recorders.getGroup()));
      return 0;
    } finally {
      nodes.forEach(node -> node.destroyForcibly().onExit().join());
      DurableFiles.deleteRecursively(directory);
    }
  }

  private void compareRates(RateMeter meter) throws InterruptedException, ExecutionException {
    meter.measureRate(true, COMPILATION_SECONDS);
    for (int round = 1; round <= roundCount; round++) {
      double discardingRate = meter.measureRate(false, seconds);
      double recordingRate = meter.measureRate(true, seconds);
      System.out.printf(
          Locale.ROOT,
          "round %d: %.0f txn/s without recording, %.0f with it, cost %.1f%%%n",
          round,
          discardingRate,
          recordingRate,
          100 * (1 - recordingRate / discardingRate));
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
}
