package io.isoproof.run.state;

import io.isoproof.run.outcome.RunOutcome;
import io.isoproof.run.placement.Cell;
import java.io.IOException;

/**
 * The status of a whole run before an attempt to finish it. It has the open faults and any proven
 * anomaly, which a failed attempt must not erase.
 */
public record StatusBackup(RunFiles files, RunStatus status) {
  /** An invalid outcome also gets a file, so that it survives an attempt that is killed. */
  public static StatusBackup createBackup(RunFiles files) throws IOException {
    RunStatus status =
        files.readStatusOrBackup().orElse(RunStatus.createIdle(files.readManifest(), null));
    if (status.outcome() != null && status.outcome().kind() == RunOutcome.Kind.INVALID) {
      files.writeStatusBackup(status);
    }
    return new StatusBackup(files, status);
  }

  /**
   * Writes the status back if {@code outcome} is that of a failed attempt. Returns the outcome to
   * report: the earlier one if it is invalid and {@code outcome} is unknown, or else {@code
   * outcome}.
   */
  public RunOutcome restoreAfterFailure(RunOutcome outcome) throws IOException {
    RunOutcome reportedOutcome = restoreStatus(outcome);
    files.deleteStatusBackup();
    return reportedOutcome;
  }

  private RunOutcome restoreStatus(RunOutcome outcome) throws IOException {
    RunOutcome earlier = status.outcome();
    if (earlier != null
        && earlier.kind() == RunOutcome.Kind.INVALID
        && outcome.kind() == RunOutcome.Kind.UNKNOWN
        && (outcome.needsHeal() || files.needsHeal())) {
      files.writeStatus(status);
      return earlier;
    }
    if (outcome.kind() == RunOutcome.Kind.BAD_INPUT
        && files.hasStartedWorkload()
        && !hasRefusedCell()) {
      files.writeStatus(status);
    }
    return outcome;
  }

  /** A cell's refusal is its final result, and so is part of the run's. */
  private boolean hasRefusedCell() throws IOException {
    for (Cell cell : files.readManifest().listCells()) {
      if (files
          .resolveCell(cell)
          .readOutcome()
          .filter(outcome -> outcome.kind() == RunOutcome.Kind.BAD_INPUT)
          .isPresent()) {
        return true;
      }
    }
    return false;
  }
}
