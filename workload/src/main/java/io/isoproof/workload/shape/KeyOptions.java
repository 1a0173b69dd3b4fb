package io.isoproof.workload.shape;

import io.isoproof.api.IndexTable;

/**
 * The keys of one key space.
 *
 * @param liveKeyCount the number of keys that a group of workers uses at a time
 * @param groupSize about this many workers form a group, or all of a cluster's if it is {@link
 *     #WHOLE_CLUSTER}
 * @param bucketSize the number of consecutive keys that rotate together, and that are read together
 * @param distribution how a group chooses among its buckets
 * @param invocationsPerKey the mean number of a cluster's invocations for each key that retires
 * @param usesIndexTable whether the keys belong to the {@link IndexTable}
 */
public record KeyOptions(
    int liveKeyCount,
    int groupSize,
    int bucketSize,
    KeyDistribution distribution,
    double skew,
    double invocationsPerKey,
    boolean usesIndexTable) {
  public static final int WHOLE_CLUSTER = 0;

  /** Returns the number of groups in a cluster with {@code workerCount} workers. */
  public int countGroups(int workerCount) {
    return groupSize == WHOLE_CLUSTER ? 1 : Math.max(1, (workerCount + groupSize / 2) / groupSize);
  }
}
