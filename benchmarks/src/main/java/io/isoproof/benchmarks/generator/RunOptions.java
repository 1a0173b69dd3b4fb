package io.isoproof.benchmarks.generator;

import io.isoproof.history.batch.InvocationCounts;
import io.isoproof.run.config.TestConfiguration.WorkloadSection;
import io.isoproof.workload.generator.KeyLayout;

/**
 * Everything that determines the history of a {@link RunSimulation}.
 *
 * @param workload its rate must be positive
 * @param lostUpdateCount the lost updates in the first cluster, which are evenly spaced
 */
public record RunOptions(
    long seed,
    long transactionCount,
    WorkloadSection workload,
    int clusterCount,
    int nodeCount,
    int lostUpdateCount) {
  private static final int RECENT_KEY_COUNT = 10_000;
  private static final int MAX_RECENT_KEY_DIVISOR = 10;

  public RunOptions {
    if (workload.workerCount() % clusterCount != 0 || workload.processCount() % clusterCount != 0) {
      throw new IllegalArgumentException(
          "--workers and --streams must be multiples of --clusters, which is " + clusterCount);
    }
  }

  /** Returns the counts at which the sweep's older keys had retired, as a coordinator would. */
  public InvocationCounts rewindCounts(InvocationCounts lastCounts) {
    return createLayout(0)
        .rewindCounts(
            lastCounts, (double) RECENT_KEY_COUNT / Math.min(clusterCount, MAX_RECENT_KEY_DIVISOR));
  }

  KeyLayout createLayout(int clusterIndex) {
    return new KeyLayout(workload.options(), workload.workerCount(), clusterIndex, clusterCount);
  }

  ProcessIds getProcessIds() {
    return new ProcessIds(workload.workerCount(), workload.processCount());
  }
}
