package io.isoproof.benchmarks.witness.comparison;

import io.isoproof.benchmarks.witness.Collector;
import io.isoproof.history.run.RunHistory;
import io.isoproof.history.storage.RunLayout;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands of the independent count. */
@Command(
    name = "witness",
    description = "Counts a run's transactions independently of the recorders.")
public final class WitnessCommand {
  @Command(name = "collect", description = "Stores what the witness plugin sends, until killed.")
  void collectFingerprints(
      @Parameters(paramLabel = "ADDRESS", description = "The address to listen on.")
          InetAddress address,
      @Parameters(paramLabel = "PORT", description = "The port to listen on.") int port,
      @Parameters(paramLabel = "DIRECTORY", description = "A new directory for each run.")
          Path directory)
      throws IOException {
    try (ServerSocket server = new ServerSocket(port, 0, address)) {
      Collector.acceptConnections(server, directory);
    }
  }

  @Command(
      name = "compare",
      description = "Compares a collector's files with a history. Exits with 1 if they differ.")
  int compareFingerprints(
      @Parameters(paramLabel = "DIRECTORY", description = "The collector's directory.")
          Path collectorDirectory,
      @Parameters(paramLabel = "HISTORY", description = "A run's or a recorder's directory.")
          Path historyDirectory,
      @Option(
              names = "--max-unacknowledged",
              paramLabel = "N",
              defaultValue = "2000",
              description =
                  "How many of a dead process's last transactions may lack a completion: at least"
                      + " its workers times (lookahead + 1). Default: ${DEFAULT-VALUE}.")
          int maxUnacknowledgedCount,
      @Option(
              names = "--max-unsent-millis",
              paramLabel = "N",
              defaultValue = "1000",
              description =
                  "How far from a dead process's last batch its unwitnessed completions may end."
                      + " Default: ${DEFAULT-VALUE}.")
          int maxUnsentMillis)
      throws IOException {
    if (maxUnacknowledgedCount < 0 || maxUnsentMillis < 0) {
      throw new IllegalArgumentException(
          "--max-unacknowledged and --max-unsent-millis must not be negative");
    }
    requireDirectory(collectorDirectory);
    requireDirectory(historyDirectory);
    Limits limits = new Limits(maxUnacknowledgedCount, Duration.ofMillis(maxUnsentMillis));
    return RunHistory.isRunDirectory(historyDirectory)
        ? compareRun(collectorDirectory, historyDirectory, limits)
        : compareRecorder(collectorDirectory, historyDirectory, limits);
  }

  private static void requireDirectory(Path path) {
    if (!Files.isDirectory(path)) {
      throw new IllegalArgumentException(path + " is not a directory");
    }
  }

  private static int compareRecorder(Path collectorDirectory, Path recorderDirectory, Limits limits)
      throws IOException {
    if (!Files.exists(recorderDirectory.resolve(RunLayout.SEAL_FILE))) {
      throw new IllegalArgumentException(
          recorderDirectory + " has neither a recorders/ subdirectory nor a seal file");
    }
    Path runDirectory = Files.createTempDirectory("witness");
    Path recorders = Files.createDirectory(runDirectory.resolve(RunLayout.RECORDERS_DIRECTORY));
    Path link =
        Files.createSymbolicLink(recorders.resolve("r1"), recorderDirectory.toAbsolutePath());
    try {
      return compareRun(collectorDirectory, runDirectory, limits);
    } finally {
      Files.delete(link);
      Files.delete(recorders);
      Files.delete(runDirectory);
    }
  }

  private static int compareRun(Path collectorDirectory, Path runDirectory, Limits limits)
      throws IOException {
    try (RunHistory history = RunHistory.open(runDirectory)) {
      Comparison comparison = Comparison.compareHistory(collectorDirectory, history, limits);
      System.out.println(comparison.formatText());
      return comparison.listViolations().isEmpty() ? 0 : 1;
    }
  }
}
