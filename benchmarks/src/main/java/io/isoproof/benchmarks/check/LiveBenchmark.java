package io.isoproof.benchmarks.check;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.Checker;
import io.isoproof.coordinator.supervisor.CheckerMessage.CheckFinished;
import io.isoproof.coordinator.supervisor.CheckerMessage.FinishCheck;
import io.isoproof.coordinator.supervisor.CheckerMessage.IncompleteKeys;
import io.isoproof.coordinator.supervisor.CheckerMessage.ListIncompleteKeys;
import io.isoproof.history.run.RunHistory;
import io.isoproof.report.CheckReport;
import io.isoproof.report.ResultsJson;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.config.TestFileParser;
import io.isoproof.run.log.RunLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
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
      "  bin/benchmark live --transactions 360m --workload-seconds 120 --sweep-seconds 30"
    })
@SuppressWarnings("NullAway.Init")
public final class LiveBenchmark implements Callable<Integer> {
  private static final int NIGHTLY_TRANSACTIONS_PER_SECOND = 50_000;

  @Spec private CommandSpec command;
  @Mixin private HistoryArguments historyArguments = new HistoryArguments();

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      description = "Keep histories here, and reuse those that exist.")
  private @Nullable Path cacheDirectory;

  @Option(names = "--workload-seconds", description = "The time in which the workload is replayed.")
  private int workloadSeconds = 10;

  @Option(names = "--sweep-seconds", description = "The time in which the final sweep is replayed.")
  private int sweepSeconds = 1;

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
    try (HistoryDirectory directory =
        new HistoryDirectory(
            historyArguments.toGeneratorOptions(), Scenario.STANDARD.toString(), cacheDirectory)) {
      Path run = directory.prepareHistory(HistoryFormat.RUN, List.of());
      TestConfiguration configuration = new TestFileParser().parseTestFile(null).configuration();
      String replayName = "replay-" + ProcessHandle.current().pid();
      Set<String> results = new HashSet<>();
      for (int repeat = 0; repeat < repeatCount; repeat++) {
        for (List<String> launcher : Trial.listLaunchCommands(launchers)) {
          results.add(followReplay(launcher, configuration, run, directory.clearPath(replayName)));
        }
      }
      results.add(checkCold(configuration, run, directory.clearPath(replayName).toString()));
      if (results.size() > 1) {
        throw new IllegalStateException("wrong answer: the live and the cold result differ");
      }
    }
    return 0;
  }

  /** Prints the measurements, and returns the contents of results.json. */
  private String followReplay(
      List<String> launcher, TestConfiguration configuration, Path run, Path replayDirectory)
      throws IOException, InterruptedException {
    try (ReplayRecorder recorder = new ReplayRecorder();
        FollowerProcess follower =
            new FollowerProcess(
                launcher,
                Files.createDirectories(replayDirectory),
                recorder.getGroup(),
                configuration)) {
      RunReplay replay = new RunReplay(run, recorder::addSegment);
      ListIncompleteKeys listRequest =
          new ListIncompleteKeys(1, replay.readBatchCounts(), Map.of(0, 0L));
      replay.replayWorkload(Duration.ofSeconds(workloadSeconds));
      follower.awaitIdleness();
      Duration workloadCpuTime = follower.getCpuTime();
      replay.replaySweep(Duration.ofSeconds(sweepSeconds));
      long sweepEndNanos = System.nanoTime();
      IncompleteKeys _ = follower.sendRequest(listRequest, IncompleteKeys.class);
      long sealNanos = System.nanoTime();
      CheckFinished result =
          follower.sendRequest(
              new FinishCheck(listRequest.batchCounts(), List.of()), CheckFinished.class);
      double cpuSeconds = follower.getCpuTime().toMillis() / 1e3;
      command
          .commandLine()
          .getOut()
          .printf(
              Locale.ROOT,
              "live: %s %.2f s after the sweep (%.2f s before the seal); %.0f s CPU (%.1f s from the sweep on), or %.3f cores at %,d transactions a second; %.1f GB of disk traffic%n",
              result.kind(),
              (System.nanoTime() - sweepEndNanos) / 1e9,
              (sealNanos - sweepEndNanos) / 1e9,
              cpuSeconds,
              cpuSeconds - workloadCpuTime.toMillis() / 1e3,
              cpuSeconds
                  * NIGHTLY_TRANSACTIONS_PER_SECOND
                  / (double) historyArguments.getTransactionCount(),
              NIGHTLY_TRANSACTIONS_PER_SECOND,
              follower.readDiskBytes() / 1e9);
    }
    return Files.readString(replayDirectory.resolve(ResultsJson.FILE_NAME));
  }

  private static String checkCold(TestConfiguration configuration, Path run, String shownPath) {
    CheckOptions options =
        CheckOptions.forModels(configuration.consistencyModels()).withAllModels(true);
    try (RunHistory history = RunHistory.open(run)) {
      return ResultsJson.formatReport(
          new CheckReport(
              shownPath,
              history,
              Checker.checkTransactions(history, options),
              RunLog.readFromHistory(history)));
    }
  }
}
