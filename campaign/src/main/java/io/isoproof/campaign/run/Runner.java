package io.isoproof.campaign.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;

/** Executes runs. Thread-safe. */
public interface Runner {
  /** Returns when the run has ended. One that breaks or hangs is healed first. */
  RunResult executeRun(RunRequest request) throws IOException, InterruptedException;

  /**
   * Waits for a run that a killed process started, and heals it if it needs that.
   *
   * @param overrides the run's {@link RunRequest#overrides}, as far as they are known
   */
  RunResult recoverRun(Path directory, Map<String, String> overrides)
      throws IOException, InterruptedException;

  /** Ends the workload of every current and later run, without waiting. */
  void stopRuns();

  boolean isStopped();

  /** Deletes an ended run, and returns false instead if {@code isoproof heal} still needs it. */
  boolean deleteRun(Path directory) throws IOException;

  /** Returns the progress line of a run that is executing. */
  String describeProgress(Path directory);
}
