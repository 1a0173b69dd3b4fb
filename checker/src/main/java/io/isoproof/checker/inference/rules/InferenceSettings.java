package io.isoproof.checker.inference.rules;

import io.isoproof.proof.OrderScope;

/**
 * Parameters of inference. Only the first four can change a verdict.
 *
 * @param orderScope the order edges that the search will need
 * @param permitsDirtyReads whether only the final sweep shows that a missing append had committed
 * @param mayPermitDirtyReads whether any verdict, also that of a single model, permits dirty reads
 * @param mayForbidDirtyReads whether any verdict forbids them
 * @param expectsSweep whether the history probably ends with a final sweep
 * @param heapBudgetBytes the heap for decoded blocks and queued edges
 * @param activeKeyBytes the heap for active keys
 * @param maxIdleRanks the greatest number of ranks without an operation after which a key is
 *     archived
 * @param buildLagRanks how far page building stays behind inference, so that few edges come late
 * @param maxDirectFanOut the number of readers or of unread appenders of a key up to which they are
 *     linked pairwise and not through an auxiliary vertex
 * @param minDistantEdgeCount the size from which a page gets a new distant part
 * @param maxBatchSize the most blocks in a batch. A key's state is loaded into the cache once for
 *     each batch
 */
public record InferenceSettings(
    OrderScope orderScope,
    boolean permitsDirtyReads,
    boolean mayPermitDirtyReads,
    boolean mayForbidDirtyReads,
    boolean expectsSweep,
    boolean expectsDigests,
    int partitionCount,
    long heapBudgetBytes,
    long activeKeyBytes,
    long maxIdleRanks,
    long buildLagRanks,
    int maxDirectFanOut,
    int minDistantEdgeCount,
    int maxBatchSize) {

  /** A long, and the unused part of its page's last array. */
  private static final int BYTES_PER_QUEUED_EDGE = 10;

  /** A long, in a list that may be half empty. */
  private static final int BYTES_PER_LISTED_EDGE = 16;

  /** Returns the budget of one batch of blocks. Two batches exist at a time. */
  public long getBatchBudgetBytes() {
    return heapBudgetBytes / 5;
  }

  /** Returns the budget of one partition's active and spare key states. */
  public long getPartitionBudgetBytes() {
    return activeKeyBytes / partitionCount;
  }

  /** Returns how many edges may be queued in the pages that have not been built yet. */
  public long getMaxLaggingEdgeCount() {
    return heapBudgetBytes / 5 / BYTES_PER_QUEUED_EDGE;
  }

  /** Returns the limit that also holds within a phase. The others are enforced between phases. */
  public long getMaxQueuedEdgeCount() {
    return heapBudgetBytes / BYTES_PER_LISTED_EDGE;
  }

  public long getMaxRetractedEdgeCount() {
    return heapBudgetBytes / 5 / BYTES_PER_LISTED_EDGE;
  }

  public long getMaxLateEdgeCount() {
    return heapBudgetBytes / 16 / BYTES_PER_QUEUED_EDGE;
  }
}
