package io.isoproof.benchmarks.recording;

import io.isoproof.recorder.RecorderStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Kills the largest minority of the recorders, restarts them with empty directories, and prints
 * when they have caught up. Confined to one thread.
 */
final class MinorityFailure {
  private static final int KILL_SECOND = 1;
  private static final int RESTART_SECOND = 5;

  private final RecorderProcesses recorders;
  private final Path runDirectory;
  private boolean caughtUp;

  MinorityFailure(RecorderProcesses recorders, Path runDirectory) {
    this.recorders = recorders;
    this.runDirectory = runDirectory;
  }

  /** Takes the step that is due at the end of {@code second}, which began with {@code statuses}. */
  void advanceTo(int second, List<RecorderStatus> statuses) throws IOException {
    for (int index = 0; index < (statuses.size() - 1) / 2; index++) {
      if (second == KILL_SECOND) {
        recorders.killRecorder(index);
        // Deleting the files would load the disk that the other recorders share.
        Files.move(recorders.getDirectory(index), runDirectory.resolve("lost-" + index));
      } else if (second == RESTART_SECOND) {
        recorders.startRecorder(index);
      }
    }
    if (!caughtUp
        && second > RESTART_SECOND
        && statuses.stream().allMatch(status -> status.state() == RecorderStatus.State.ACTIVE)) {
      caughtUp = true;
      System.out.printf(
          "the restarted recorders copied %d MB each within %d s%n",
          statuses.getFirst().usedBytes() / 1_000_000, second - 1 - RESTART_SECOND);
    }
  }
}
