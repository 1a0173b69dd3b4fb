package io.isoproof.run.outcome;

import io.isoproof.workload.WorkerCounts;
import java.util.List;

/** What the workers of one cluster did at each time of the workload. */
sealed interface WorkloadTimeline permits RecordedTimeline, ReleasedTimeline {
  /** A killed worker process loses up to this much of its counts. */
  long RESOLUTION_MILLIS = WorkerCounts.INTERVAL_MILLIS;

  /** Any interval this long contains a whole record of each running worker process. */
  long MIN_OBSERVED_MILLIS = 2 * RESOLUTION_MILLIS;

  /** Returns how many of the workload's transactions with an append committed. */
  long countAppends();

  /**
   * Returns in how many of the consecutive {@code windows} at least {@code minAppendCount} of them
   * committed, and a transaction with a read if {@code requiresReads}.
   */
  long countCommittingWindows(List<Interval> windows, double minAppendCount, boolean requiresReads);

  /** Returns for how long in {@code interval} at least one worker process ran. */
  long measureRunningMillis(Interval interval);

  boolean hasEndedTransaction(Interval interval);

  /** Returns the times of the workload at which no append committed, in order. */
  List<Interval> listOutages();

  /** Returns the longest time for which workers ran between two commits of an append. */
  long computeLongestOutageMillis();
}
