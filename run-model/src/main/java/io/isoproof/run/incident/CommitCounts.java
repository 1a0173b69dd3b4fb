package io.isoproof.run.incident;

import io.isoproof.checker.CheckResult;
import io.isoproof.run.config.TestConfiguration;
import io.isoproof.run.log.RunLog;
import io.isoproof.workload.WorkerCounts;
import java.util.List;

/** Counts a cluster's committed transactions, by which the rate of a known anomaly is measured. */
public final class CommitCounts {
  private CommitCounts() {}

  /**
   * Returns at least 1. A run whose workers recorded no counts gives each cluster an equal share.
   *
   * @param counts the cluster's part of {@link RunLog#getCounts}
   */
  public static long countCommits(
      List<WorkerCounts> counts, TestConfiguration configuration, CheckResult result) {
    long commitCount =
        counts.stream()
            .flatMap(second -> second.shapes().stream())
            .mapToLong(WorkerCounts.ShapeCounts::okCount)
            .sum();
    return commitCount > 0
        ? commitCount
        : Math.max(1, result.statistics().okCount() / configuration.database().countClusters());
  }
}
