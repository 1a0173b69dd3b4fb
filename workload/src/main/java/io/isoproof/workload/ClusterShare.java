package io.isoproof.workload;

/**
 * The cluster under test that a worker process uses, and all workers of that cluster.
 *
 * @param firstWorkerIndex the run-wide index of the cluster's first worker
 */
public record ClusterShare(
    int clusterIndex, int clusterCount, int firstWorkerIndex, int workerCount) {
  /** Returns the share of one cluster, when the run's workers are divided evenly. */
  public static ClusterShare divideWorkers(
      int totalWorkerCount, int clusterIndex, int clusterCount) {
    int firstIndex = (int) ((long) totalWorkerCount * clusterIndex / clusterCount);
    int endIndex = (int) (totalWorkerCount * (clusterIndex + 1L) / clusterCount);
    return new ClusterShare(clusterIndex, clusterCount, firstIndex, endIndex - firstIndex);
  }
}
