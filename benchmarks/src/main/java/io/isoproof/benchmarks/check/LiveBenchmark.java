package io.isoproof.benchmarks.check;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.history.run.RunHistory;
import io.isoproof.proof.ConsistencyModel;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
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
        "Times the live check of all models from the end of the final sweep to the verdict.",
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

  @Option(names = "--threads", description = "The checker's thread count.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    CheckOptions options =
        CheckOptions.forModels(ConsistencyModel.SNAPSHOT_ISOLATION).withAllModels(true);
    try (HistoryDirectory directory =
        new HistoryDirectory(
            historyArguments.toGeneratorOptions(), Scenario.STANDARD.toString(), cacheDirectory)) {
      Path run = directory.prepareHistory(HistoryFormat.RUN, List.of());
      CheckResult liveResult =
          followReplay(run, directory.clearPath("replay"), options.withThreadCount(threadCount));
      try (RunHistory history = RunHistory.open(run)) {
        if (!Checker.check(history, options).equals(liveResult)) {
          throw new IllegalStateException("wrong answer: the live and the cold result differ");
        }
      }
    }
    return 0;
  }

  private CheckResult followReplay(Path run, Path replayDirectory, CheckOptions options)
      throws IOException, InterruptedException, ExecutionException {
    RunReplay replay = new RunReplay(run, replayDirectory);
    try (RunHistory history = RunHistory.follow(replayDirectory)) {
      double startCpuSeconds = getCpuSeconds();
      FutureTask<CheckResult> check = new FutureTask<>(() -> Checker.follow(history, options));
      Thread.ofPlatform().name("follower").daemon().start(check);
      replay.replayWorkload(Duration.ofSeconds(workloadSeconds));
      replay.replaySweepAndSeal(Duration.ofSeconds(sweepSeconds));
      long sealNanos = System.nanoTime();
      CheckResult result = check.get();
      double cpuSeconds = getCpuSeconds() - startCpuSeconds;
      command
          .commandLine()
          .getOut()
          .printf(
              Locale.ROOT,
              "live: %s %.2f s after the sweep; %.0f s CPU, which is %.3f cores at %,d transactions a second%n",
              result.verdict(),
              (System.nanoTime() - sealNanos) / 1e9,
              cpuSeconds,
              cpuSeconds * NIGHTLY_TRANSACTIONS_PER_SECOND / (double) history.getTransactionCount(),
              NIGHTLY_TRANSACTIONS_PER_SECOND);
      return result;
    }
  }

  private static double getCpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
  }
}
