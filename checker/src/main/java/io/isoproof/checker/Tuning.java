package io.isoproof.checker;

import java.time.Duration;

/**
 * Sizes that affect speed, and which examples are chosen, but never a verdict. Tests shrink them to
 * reach every path with small histories.
 *
 * @param visitsPerPage the budget of one page's search
 * @param ranksPerPartition the history size for each key partition and each thread, up to their
 *     limits
 * @see InferenceSettings
 */
record Tuning(
    int pageShift,
    long visitsPerPage,
    long ranksPerPartition,
    long maxIdleRanks,
    long buildLagRanks,
    int maxDirectFanOut,
    int minDistantEdgeCount,
    int maxBatchSize,
    Duration pollInterval) {
  static final Tuning DEFAULT =
      new Tuning(
          14,
          4 << 14,
          4096,
          1 << 23,
          1 << 21,
          8,
          1 << 18,
          Math.max(32, Runtime.getRuntime().availableProcessors()),
          Duration.ofMillis(200));

  /** Returns how many transactions of a long walk a thread loads at a time. */
  int getWalkSegmentLength() {
    return Math.max(3, (1 << pageShift) / 16);
  }
}
