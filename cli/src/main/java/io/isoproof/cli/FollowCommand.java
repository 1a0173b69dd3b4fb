package io.isoproof.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.isoproof.checker.CheckOptions;
import io.isoproof.checker.CheckResult;
import io.isoproof.checker.Checker;
import io.isoproof.checker.Verdict;
import io.isoproof.coordinator.config.TestConfiguration;
import io.isoproof.coordinator.log.RunLog;
import io.isoproof.coordinator.run.CheckerMessage;
import io.isoproof.coordinator.status.RunOutcome;
import io.isoproof.history.HistorySource;
import io.isoproof.history.run.RunHistory;
import io.isoproof.proof.AnomalyType;
import io.isoproof.proof.Proof;
import io.isoproof.report.CheckReport;
import io.isoproof.transport.Json;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The live checker. Its standard input and output carry {@link CheckerMessage}s. */
@Command(
    name = "follow",
    hidden = true,
    description = "Checks a run's history while it is recorded.")
final class FollowCommand implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "RUN")
  Path directory = Path.of("");

  @Parameters(index = "1", paramLabel = "SCRATCH_DIRECTORY")
  Path scratchDirectory = Path.of("");

  private final Set<AnomalyType> provenTypes = ConcurrentHashMap.newKeySet();

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    CheckOptions defaults =
        HistoryCheck.createOptions(
            Json.MAPPER.readValue(input.readLine(), TestConfiguration.class));
    // A recorder and an agent share the machine, so the limit is below a standalone check's.
    CheckOptions options =
        defaults
            .withMemoryLimitBytes(defaults.memoryLimitBytes() * 2 / 3)
            .withScratchDirectory(scratchDirectory)
            .withAnomalyListener(this::printAnomaly);
    RunHistory history = RunHistory.follow(directory);
    CompletableFuture<CheckResult> liveResult = new CompletableFuture<>();
    Thread follower =
        Thread.ofPlatform()
            .daemon()
            .name("follower")
            .uncaughtExceptionHandler((_, error) -> exitWithError(error))
            .start(() -> followHistory(history, options, liveResult));
    CheckerMessage.CheckFinished reply = null;
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      CheckerMessage.FinishCheck request =
          Json.MAPPER.readValue(line, CheckerMessage.FinishCheck.class);
      if (reply == null && request.sealed() && isFinalResult(liveResult.get(), history)) {
        reply = reportResult(history, liveResult.get(), request);
      } else if (reply == null) {
        follower.setUncaughtExceptionHandler(null);
        follower.interrupt();
        HistorySource survivingHistory = RunHistory.open(directory);
        reply = reportResult(survivingHistory, Checker.check(survivingHistory, options), request);
      }
      printMessage(reply);
    }
    return 0;
  }

  /**
   * Returns false if late evidence or a recorder's catch-up could change a cold check's verdict.
   */
  private static boolean isFinalResult(CheckResult result, RunHistory history) {
    return result.gaps().isEmpty()
        && (result.verdict() == Verdict.INVALID || history.matchesColdReading());
  }

  private static void followHistory(
      HistorySource history, CheckOptions options, CompletableFuture<CheckResult> result) {
    try {
      result.complete(Checker.follow(history, options));
    } catch (InterruptedException e) {
      result.completeExceptionally(e);
    }
  }

  /** Exits, so that the coordinator starts the check again beside another recorder. */
  private static void exitWithError(Throwable error) {
    error.printStackTrace();
    Runtime.getRuntime().halt(ExitCode.INTERNAL_ERROR);
  }

  private CheckerMessage.CheckFinished reportResult(
      HistorySource history, CheckResult result, CheckerMessage.FinishCheck request) {
    RunLog log =
        new RunLog(
            Stream.concat(
                    RunLog.readRecords(history).stream(), request.unacknowledgedRecords().stream())
                .distinct()
                .toList());
    StringWriter text = new StringWriter();
    try {
      new HistoryCheck(directory.toString(), directory, OutputFormat.TEXT, new PrintWriter(text))
          .reportResult(history, result, log);
    } catch (BadInputException e) {
      // On a full disk, the verdict still reaches the user.
      text.append(
          "The results are incomplete (%1$s). To write them, run 'isoproof check %2$s --directory %2$s'.%n"
              .formatted(e.getMessage(), directory));
    }
    int exitCode = HistoryCheck.getExitCode(new CheckReport(directory.toString(), result, log));
    RunOutcome.Kind kind =
        Stream.of(RunOutcome.Kind.values())
            .filter(candidate -> RunLauncher.getExitCode(candidate) == exitCode)
            .findFirst()
            .orElseThrow();
    return new CheckerMessage.CheckFinished(
        kind, text.toString(), directory.toString(), result.gaps().size());
  }

  private void printAnomaly(Proof proof) {
    if (provenTypes.add(proof.type())) {
      printMessage(new CheckerMessage.AnomalyProven(proof.type().toString()));
    }
  }

  private static void printMessage(CheckerMessage message) {
    System.out.writeBytes((Json.MAPPER.valueToTree(message) + "\n").getBytes(UTF_8));
    System.out.flush();
  }
}
