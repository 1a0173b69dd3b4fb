package io.isoproof.checker.inference;

import io.isoproof.checker.graph.RankSet;
import io.isoproof.history.TransactionBlock;

/** Counts for one block, and the range of the latest ends of its ok transactions. */
public record BlockSummary(
    int okCount, int indeterminateCount, int sweepCount, long minEnd, long maxEnd) {

  /** Summarizes {@code block}, and notes its indeterminate and sweep ranks in {@code context}. */
  static BlockSummary scanBlock(TransactionBlock block, long baseRank, InferenceContext context) {
    RankSet indeterminateRanks = context.graph().getIndeterminateRanks();
    int okCount = 0;
    int indeterminateCount = 0;
    int sweepCount = 0;
    long minEnd = Long.MAX_VALUE;
    long maxEnd = Long.MIN_VALUE;
    byte[] outcomes = block.getOutcomes();
    for (int row = 0; row < block.getRowCount(); row++) {
      if (outcomes[row] == TransactionBlock.OK) {
        okCount++;
        minEnd = Math.min(minEnd, block.getLatestEnds()[row]);
        maxEnd = Math.max(maxEnd, block.getLatestEnds()[row]);
        if (block.getSweepFlags()[row] && ++sweepCount == 1) {
          context.firstSweepRank().accumulateAndGet(baseRank + row, Math::min);
        }
      } else if (outcomes[row] == TransactionBlock.INDETERMINATE) {
        indeterminateCount++;
        indeterminateRanks.add(baseRank + row);
      }
    }
    return new BlockSummary(okCount, indeterminateCount, sweepCount, minEnd, maxEnd);
  }
}
