package io.isoproof.benchmarks.recording;

import io.isoproof.history.run.RunHistory;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** Prints the digest of a run directory, for comparison with the one that the clients printed. */
@Command(name = "digest", description = "Prints the digest of a recorded history.")
final class DigestCommand implements Callable<Integer> {
  @Parameters(paramLabel = "RUN", description = "A directory that contains recorders/.")
  private Path runDirectory = Path.of("");

  @Override
  public Integer call() {
    return printDigest(runDirectory).isPresent() ? 0 : 1;
  }

  /** Returns the digest, or nothing if the history has gaps. */
  static Optional<WorkerDigests.Total> printDigest(Path runDirectory) {
    try (RunHistory history = RunHistory.open(runDirectory)) {
      WorkerDigests.Total total = WorkerDigests.digestHistory(history);
      System.out.println("history: " + total + ", gaps: " + history.getGaps());
      return history.getGaps().isEmpty() ? Optional.of(total) : Optional.empty();
    }
  }
}
