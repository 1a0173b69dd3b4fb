package io.isoproof.benchmarks.overhead;

import io.isoproof.agent.os.JvmRole;
import io.isoproof.api.Cluster;
import io.isoproof.api.Node;
import io.isoproof.benchmarks.overhead.RateMeter.Measurement;
import io.isoproof.benchmarks.recording.RecorderProcesses;
import io.isoproof.core.storage.DurableFiles;
import io.isoproof.recorder.RecorderConfiguration;
import io.isoproof.recorder.RecorderGroup;
import io.isoproof.workload.WorkloadOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "recording-cost",
    description =
        "Runs the standard workload on the reference store at an unlimited rate, alternately with recorders and with a writer that discards the history.")
public final class RecordingCostBenchmark implements Callable<Integer> {
  private static final int NODE_COUNT = 9;
  private static final int RECORDER_COUNT = 3;
  private static final Duration COMPILATION_TIME = Duration.ofSeconds(20);

  /** The discarding writer and the start and exit of workers cause further compilation. */
  private static final int WARM_UP_ROUND_COUNT = 4;

  private static final Duration MEASUREMENT_TIME = Duration.ofSeconds(1);

  /** One configuration, with its measurement from each round. */
  private record Series(HistorySink sink, int lookahead, List<Measurement> measurements) {
    Series(HistorySink sink, int lookahead) {
      this(sink, lookahead, new ArrayList<>());
    }

    double[] getRates() {
      return measurements.stream().mapToDouble(Measurement::rate).toArray();
    }

    String formatMeans() {
      return String.format(
          Locale.ROOT,
          "%.0f txn/s (%.1f%% committed)",
          measurements.stream().collect(Collectors.averagingDouble(Measurement::rate)),
          100
              * measurements.stream()
                  .collect(Collectors.averagingDouble(Measurement::commitFraction)));
    }
  }

  @Option(
      names = "--rounds",
      description = "One-second measurements of each kind. Default: ${DEFAULT-VALUE}.")
  int roundCount = 40;

  @Option(
      names = "--lookaheads",
      split = ",",
      description = "The lookaheads to compare; -1 is adaptive. Default: ${DEFAULT-VALUE}.")
  int[] lookaheads = {WorkloadOptions.createStandard(RateMeter.WORKER_COUNT).lookahead()};

  @Option(
      names = "--recorder-directory",
      description =
          "Where the recorders store their files. A tmpfs removes their load from the database's disk.")
  Path recorderParentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--first-port", description = "The first node's port. Default: ${DEFAULT-VALUE}.")
  int firstPort = 17_100;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Path directory = Files.createTempDirectory("isoproof-recording-cost");
    Path recorderDirectory =
        Files.createTempDirectory(recorderParentDirectory, "isoproof-recorders");
    try (ReferenceNodes nodes = new ReferenceNodes(directory, NODE_COUNT, firstPort);
        RecorderProcesses recorders =
            new RecorderProcesses(
                recorderDirectory,
                RECORDER_COUNT,
                RecorderConfiguration.UNLIMITED_BYTES,
                JvmRole.RECORDER.listOptions())) {
      for (Node node : nodes.getCluster().nodes()) {
        nodes.startNode(node, List.of());
      }
      compareRates(nodes.getCluster(), recorders.getGroup());
      return 0;
    } finally {
      DurableFiles.deleteRecursively(directory);
      DurableFiles.deleteRecursively(recorderDirectory);
    }
  }

  private void compareRates(Cluster cluster, RecorderGroup group)
      throws InterruptedException, ExecutionException {
    RateMeter meter = new RateMeter(ReferenceNodes.PLUGIN, cluster, group);
    List<Series> recording = createSeries(HistorySink.createRecording(group));
    List<Series> discarding = createSeries(HistorySink.createDiscarding());
    Measurement first =
        meter.measureRate(recording.getFirst().sink(), lookaheads[0], COMPILATION_TIME);
    if (!(first.commitFraction() > 0)) {
      throw new IllegalStateException(
          "No transaction committed within " + COMPILATION_TIME.toSeconds() + " s");
    }
    List<Series> allSeries = Stream.concat(recording.stream(), discarding.stream()).toList();
    runRounds(meter, List.of(recording.getFirst(), discarding.getFirst()), WARM_UP_ROUND_COUNT);
    allSeries.forEach(series -> series.measurements().clear());
    runRounds(meter, allSeries, roundCount);
    for (int index = 0; index < lookaheads.length; index++) {
      System.out.printf(
          "lookahead %d: %s without recording, %s with it, cost %s%n",
          lookaheads[index],
          discarding.get(index).formatMeans(),
          recording.get(index).formatMeans(),
          RateLoss.estimateFromPairs(
              discarding.get(index).getRates(), recording.get(index).getRates()));
    }
  }

  private List<Series> createSeries(HistorySink sink) {
    return IntStream.of(lookaheads).mapToObj(lookahead -> new Series(sink, lookahead)).toList();
  }

  /** Each round has a random order, so that the store's periodic work favours no series. */
  private static void runRounds(RateMeter meter, List<Series> allSeries, int roundCount)
      throws InterruptedException, ExecutionException {
    List<Series> order = new ArrayList<>(allSeries);
    for (int round = 1; round <= roundCount; round++) {
      Collections.shuffle(order);
      for (Series series : order) {
        series
            .measurements()
            .add(meter.measureRate(series.sink(), series.lookahead(), MEASUREMENT_TIME));
      }
      System.err.printf(
          "round %d: %s txn/s%n",
          round,
          allSeries.stream()
              .map(series -> Math.round(series.measurements().getLast().rate()))
              .toList());
    }
  }
}
