package io.isoproof.benchmarks.check;

import com.fasterxml.jackson.databind.json.JsonMapper;
import io.isoproof.benchmarks.generator.GeneratorOptions;
import io.isoproof.benchmarks.generator.RunOptions;
import io.isoproof.benchmarks.generator.RunSimulation;
import io.isoproof.checker.AnomalyCount;
import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.coordinator.supervisor.CheckerMessage.CheckFinished;
import io.isoproof.coordinator.supervisor.CheckerMessage.DigestsListed;
import io.isoproof.coordinator.supervisor.CheckerMessage.FinishCheck;
import io.isoproof.coordinator.supervisor.CheckerMessage.IncompleteKeys;
import io.isoproof.coordinator.supervisor.CheckerMessage.ListDigests;
import io.isoproof.coordinator.supervisor.CheckerMessage.ListIncompleteKeys;
import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.history.digest.ExpectedDigests;
import io.isoproof.history.run.RunHistory;
import io.isoproof.report.CheckReport;
import io.isoproof.report.ResultsJson;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.config.TestFileParser;
import io.isoproof.run.incident.Incidents;
import io.isoproof.run.log.RunLog;
import io.isoproof.workload.generator.KeyLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Follows a replayed run with the live checker, and compares its result with a cold check's. */
@Command(
    name = "live",
    description =
        "Times the live checker's process from the end of the final sweep to its written results.",
    sortOptions = false,
    showDefaultValues = true,
    abbreviateSynopsis = true,
    footer = {
      "%nExample:",
      "  bin/benchmark live --transactions 360m --plant lost-update --workload-seconds 120",
      "  bin/benchmark live --shapes default --transactions 72m --clusters 33 --streams 33 --workers 19800 --rate 200000",
      "  ISOPROOF_JAVA_OPTIONS=-XX:MaxRAM=4g bin/benchmark live --run runs/nightly"
    })
@SuppressWarnings("NullAway.Init")
public final class LiveBenchmark implements Callable<Integer> {
  private static final int NIGHTLY_TRANSACTIONS_PER_SECOND = 50_000;
  private static final Duration IDLE_TIME = Duration.ofSeconds(1);

  /** What a run takes to stop its nodes and seal its history. */
  private static final Duration SHUTDOWN_TIME = Duration.ofMillis(600);

  @Spec private CommandSpec command;
  @Mixin private HistoryArguments historyArguments = new HistoryArguments();

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description = "Keep histories here, and reuse those that exist.")
  private @Nullable Path cacheDirectory;

  @Option(
      names = "--run",
      paramLabel = "DIR",
      description = "Replay this recorded run instead of a generated history.")
  private @Nullable Path recordedRun;

  @Option(
      names = "--shapes",
      paramLabel = "LIST",
      description =
          "Simulate the workload's own shapes: 'default', or a value of workload.shapes. Only"
              + " --transactions, --seed, --workers, --streams and the options below apply.")
  private @Nullable String shapes;

  @Option(names = "--clusters", description = "With --shapes, the number of clusters.")
  private int clusterCount = 1;

  @Option(names = "--rate", description = "With --shapes, the simulated transactions a second.")
  private int rate = NIGHTLY_TRANSACTIONS_PER_SECOND;

  @Option(
      names = "--lost-updates",
      description = "With --shapes, the lost updates in the first cluster.")
  private int lostUpdateCount = 1;

  @Option(
      names = "--set",
      paramLabel = "KEY=VALUE",
      description = "Without --run, a setting of the check, such as all-models=false.")
  private Map<String, String> settings = new HashMap<>();

  @Option(names = "--workload-seconds", description = "The time in which the workload is replayed.")
  private int workloadSeconds = 10;

  @Option(names = "--sweep-seconds", description = "The time in which the final sweep is replayed.")
  private int sweepSeconds = 1;

  @Option(names = "--nodes", description = "The nodes that a generated final sweep reads.")
  private int nodeCount = 9;

  @Option(names = "--repeats", description = "Timed replays of the history.")
  private int repeatCount = 1;

  @Option(
      names = "--launcher",
      paramLabel = "COMMAND",
      description =
          "How to start the live checker, such as 'taskset -c 0 bin/isoproof'. Several are timed alternately.")
  private List<String> launchers = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    GeneratorOptions options = historyArguments.toGeneratorOptions();
    TestConfiguration configuration = findConfiguration(options);
    RunOptions runOptions =
        shapes == null
            ? null
            : new RunOptions(
                options.seed(),
                options.transactionCount(),
                configuration.workload(),
                clusterCount,
                nodeCount,
                lostUpdateCount);
    try (HistoryDirectory directory =
        runOptions == null
            ? new HistoryDirectory(options, Scenario.STANDARD.toString(), cacheDirectory)
            : new HistoryDirectory(
                options,
                "shapes-%08x".formatted(runOptions.toString().hashCode()),
                cacheDirectory)) {
      Path run = recordedRun;
      RunSimulation.Result simulated = null;
      if (runOptions != null) {
        simulated = directory.prepareSimulatedRun(runOptions);
        run = directory.getRunPath();
      } else if (run == null) {
        run = directory.prepareHistory(HistoryFormat.RUN, List.of());
      }
      String replayName = "replay-" + ProcessHandle.current().pid();
      for (int repeat = 0; repeat < repeatCount; repeat++) {
        for (List<String> launcher : Trial.listLaunchCommands(launchers)) {
          Path replayDirectory = directory.clearPath(replayName);
          followReplay(
              launcher,
              configuration,
              run,
              replayDirectory,
              createDigestQuery(runOptions, simulated));
          CheckResult result = compareWithColdCheck(configuration, replayDirectory);
          if (simulated != null) {
            printCycleCount(result, simulated.lostUpdateCount());
          }
        }
      }
      directory.clearPath(replayName);
    }
    return 0;
  }

  private TestConfiguration findConfiguration(GeneratorOptions options) {
    if (recordedRun != null) {
      try (RunHistory history = RunHistory.open(recordedRun)) {
        return RunLog.readFromHistory(history).findRunStart().orElseThrow().configuration();
      }
    }
    Map<String, Object> values = new HashMap<>(Map.of("workload.workers", options.workerCount()));
    if (shapes == null) {
      values.put("workload.live-keys", options.workload().liveKeyCount());
      values.put("workload.appends-per-key", options.workload().appendsPerKey());
    } else {
      values.put("workload.processes", options.streamCount());
      values.put("workload.rate", rate);
      values.put("database.clusters", clusterCount);
      values.put("database.nodes", nodeCount);
      if (!shapes.equals("default")) {
        values.put("workload.shapes", shapes);
      }
    }
    values.putAll(settings);
    TestFileParser parser = new TestFileParser();
    values.forEach((path, value) -> parser.addOverride(path, path, value.toString()));
    return parser.parseTestFile(null).configuration();
  }

  private static Function<RunReplay, ListDigests> createDigestQuery(
      @Nullable RunOptions options, RunSimulation.@Nullable Result simulated) {
    return replay -> {
      InvocationCounts counts =
          simulated == null
              ? InvocationCounts.of(replay.getTransactionCount())
              : simulated.counts();
      return new ListDigests(
          1,
          replay.getBatchCounts(),
          options == null ? counts : options.rewindCounts(counts),
          counts);
    };
  }

  private void printCycleCount(CheckResult result, int simulatedCount) {
    long cycleCount =
        result.anomalyCounts().stream()
            .filter(count -> count.type().isCycle())
            .mapToLong(AnomalyCount::count)
            .sum();
    command
        .commandLine()
        .getOut()
        .printf("%d cycles for %d lost updates%n", cycleCount, simulatedCount);
  }

  private void followReplay(
      List<String> launcher,
      TestConfiguration configuration,
      Path run,
      Path replayDirectory,
      Function<RunReplay, ListDigests> digestQuery)
      throws IOException, InterruptedException {
    try (ReplayRecorder recorder = new ReplayRecorder();
        FollowerProcess follower =
            new FollowerProcess(
                launcher,
                Files.createDirectories(replayDirectory),
                recorder.getGroup(),
                configuration)) {
      RunReplay replay = new RunReplay(run, replayDirectory, recorder::addSegment);
      Stopwatch stopwatch = new Stopwatch(follower);
      replay.replayWorkload(Duration.ofSeconds(workloadSeconds));
      awaitAnswer(follower, replay, -2); // It follows the analysis of all blocks.
      String workloadTime = stopwatch.takeInterval();
      Thread.sleep(IDLE_TIME);
      awaitAnswer(follower, replay, -1); // It follows any overdue work.
      Thread.sleep(IDLE_TIME);
      long transactionCount = replay.getTransactionCount();
      var _ = stopwatch.takeInterval();
      ExpectedDigests digests =
          follower.sendRequest(digestQuery.apply(replay), DigestsListed.class).digests();
      String digestTime = stopwatch.takeInterval();
      if (recordedRun == null) {
        replay.digestSweep(Objects.requireNonNull(digests), nodeCount);
        var _ = stopwatch.takeInterval();
      }
      replay.replaySweep(Duration.ofSeconds(sweepSeconds));
      String sweepTime = stopwatch.takeInterval();
      Map<Integer, Long> firstKeys =
          IntStream.range(0, configuration.database().countClusters())
              .boxed()
              .collect(Collectors.toMap(cluster -> cluster, KeyLayout::computeFirstKey));
      follower.sendRequest(
          new ListIncompleteKeys(2, replay.getBatchCounts(), firstKeys), IncompleteKeys.class);
      String listTime = stopwatch.takeInterval();
      Thread.sleep(SHUTDOWN_TIME);
      var _ = stopwatch.takeInterval();
      CheckFinished result =
          follower.sendRequest(
              new FinishCheck(replay.getBatchCounts(), List.of()), CheckFinished.class);
      double cpuSeconds = follower.getCpuTime().toMillis() / 1e3;
      command
          .commandLine()
          .getOut()
          .printf(
              Locale.ROOT,
              "live: %s; workload %s; digests %s; sweep %s; incomplete keys %s; verdict %s; in all %.0f s CPU, or %.3f cores at %,d transactions a second, and %.1f GB of disk traffic; at most %d anomalies in its progress%n",
              result.kind(),
              workloadTime,
              digestTime,
              sweepTime,
              listTime,
              stopwatch.takeInterval(),
              cpuSeconds,
              cpuSeconds * NIGHTLY_TRANSACTIONS_PER_SECOND / (double) transactionCount,
              NIGHTLY_TRANSACTIONS_PER_SECOND,
              follower.readDiskBytes() / 1e9,
              follower.getMaxAnomalyCount());
    }
  }

  private static void awaitAnswer(FollowerProcess follower, RunReplay replay, long requestId)
      throws IOException {
    follower.sendRequest(
        new ListIncompleteKeys(requestId, replay.getBatchCounts(), Map.of()), IncompleteKeys.class);
  }

  private static CheckResult compareWithColdCheck(TestConfiguration configuration, Path run)
      throws IOException {
    CheckOptions options =
        CheckOptions.forModels(configuration.consistencyModels())
            .withAllModels(!configuration.skipsOtherModels());
    try (RunHistory history = RunHistory.open(run)) {
      RunLog log = RunLog.readFromHistory(history);
      CheckResult result =
          Checker.checkTransactions(
              history, options, found -> Incidents.selectExampleWindows(found, log, history));
      CheckReport report = new CheckReport(run.toString(), history, result, log);
      JsonMapper mapper = new JsonMapper();
      if (!mapper
          .readTree(ResultsJson.formatReport(report))
          .equals(mapper.readTree(run.resolve(ResultsJson.FILE_NAME).toFile()))) {
        throw new IllegalStateException("wrong answer: the live and the cold result differ");
      }
      return result;
    }
  }

  /** Measures the consecutive phases of a live checker. */
  private static final class Stopwatch {
    private final FollowerProcess follower;
    private long startNanos = System.nanoTime();
    private Duration startCpuTime;

    Stopwatch(FollowerProcess follower) {
      this.follower = follower;
      startCpuTime = follower.getCpuTime();
    }

    /** Returns the wall and CPU time since the last call. */
    String takeInterval() {
      long previousNanos = startNanos;
      Duration previousCpuTime = startCpuTime;
      startNanos = System.nanoTime();
      startCpuTime = follower.getCpuTime();
      return String.format(
          Locale.ROOT,
          "%.2f s (%.2f s CPU)",
          (startNanos - previousNanos) / 1e9,
          startCpuTime.minus(previousCpuTime).toMillis() / 1e3);
    }
  }
}
