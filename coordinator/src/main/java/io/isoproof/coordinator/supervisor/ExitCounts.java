package io.isoproof.coordinator.supervisor;

import static java.util.Objects.requireNonNullElse;

import io.isoproof.run.log.ControlRecord.ProcessExited;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts the unplanned exits that any coordinator has reported. Owned by the event loop. */
final class ExitCounts {
  private record ProcessKey(String agent, String name) {}

  private final Map<ProcessKey, Integer> reportedCounts = new HashMap<>();
  private boolean awaitingLog;

  /** If {@code hasPredecessor}, no exit is new before {@link #setLoggedExits} is called. */
  ExitCounts(boolean hasPredecessor) {
    awaitingLog = hasPredecessor;
  }

  /** Replaces the counts with those of the log, which has one record for each exit. */
  void setLoggedExits(List<ProcessExited> exits) {
    awaitingLog = false;
    reportedCounts.clear();
    for (ProcessExited exit : exits) {
      // A hung process is stopped on request, so its agent does not count that exit.
      if (!exit.hung()) {
        reportedCounts.merge(new ProcessKey(exit.agent(), exit.name()), 1, Integer::sum);
      }
    }
  }

  /** Returns how many of the process's {@code exitCount} exits are new, and marks them reported. */
  int takeNewExitCount(String agent, String name, int exitCount) {
    if (awaitingLog) {
      return 0;
    }
    Integer reportedCount = reportedCounts.put(new ProcessKey(agent, name), exitCount);
    return Math.max(0, exitCount - requireNonNullElse(reportedCount, 0));
  }
}
