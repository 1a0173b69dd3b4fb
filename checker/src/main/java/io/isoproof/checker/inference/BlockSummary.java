package io.isoproof.checker.inference;

import io.isoproof.checker.graph.RankSet;
import io.isoproof.history.TransactionBlock;

/**
 * Counts for one block, and the ranges of the intervals of its ok transactions.
 *
 * @param minSweepStart the least start in the final sweep
 * @param maxSweepStart the greatest start in the final sweep
 */
public record BlockSummary(
    int okCount,
    int indeterminateCount,
    int sweepCount,
    long minEnd,
    long maxEnd,
    long minSweepStart,
    long maxSweepStart) {

  /**
   * Summarizes {@code block} and adds its indeterminate transactions to {@code indeterminateRanks}.
   */
  static BlockSummary scanBlock(TransactionBlock block, long baseRank, RankSet indeterminateRanks) {
    int okCount = 0;
    int indeterminateCount = 0;
    int sweepCount = 0;
    long minEnd = Long.MAX_VALUE;
    long maxEnd = Long.MIN_VALUE;
    long minSweepStart = Long.MAX_VALUE;
    long maxSweepStart = Long.MIN_VALUE;
    byte[] outcomes = block.getOutcomes();
    for (int row = 0; row < block.getRowCount(); row++) {
      if (outcomes[row] == TransactionBlock.OK) {
        okCount++;
        minEnd = Math.min(minEnd, block.getLatestEnds()[row]);
        maxEnd = Math.max(maxEnd, block.getLatestEnds()[row]);
        if (block.getSweepFlags()[row]) {
          sweepCount++;
          minSweepStart = Math.min(minSweepStart, block.getEarliestStarts()[row]);
          maxSweepStart = Math.max(maxSweepStart, block.getEarliestStarts()[row]);
        }
      } else if (outcomes[row] == TransactionBlock.INDETERMINATE) {
        indeterminateCount++;
        indeterminateRanks.add(baseRank + row);
      }
    }
    return new BlockSummary(
        okCount, indeterminateCount, sweepCount, minEnd, maxEnd, minSweepStart, maxSweepStart);
  }
}
