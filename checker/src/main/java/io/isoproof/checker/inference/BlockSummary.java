package io.isoproof.checker.inference;

import io.isoproof.checker.graph.RankSet;
import io.isoproof.history.TransactionBlock;

/** Counts for one block. */
public record BlockSummary(int okCount, int indeterminateCount, int sweepCount) {

  /** Summarizes {@code block}, and notes its indeterminate and sweep ranks in {@code context}. */
  static BlockSummary scanBlock(TransactionBlock block, long baseRank, InferenceContext context) {
    RankSet indeterminateRanks = context.graph().getIndeterminateRanks();
    int okCount = 0;
    int indeterminateCount = 0;
    int sweepCount = 0;
    byte[] outcomes = block.getOutcomes();
    for (int row = 0; row < block.getRowCount(); row++) {
      okCount += 1 - Math.min(outcomes[row] ^ TransactionBlock.OK, 1);
      if (block.getSweepKinds()[row] != 0 && outcomes[row] == TransactionBlock.OK) {
        context.graph().getSweepKinds().addTransaction(baseRank + row, block.getSweepKind(row));
        if (++sweepCount == 1) {
          context.firstSweepRank().accumulateAndGet(baseRank + row, Math::min);
        }
      } else if (outcomes[row] == TransactionBlock.INDETERMINATE) {
        indeterminateCount++;
        indeterminateRanks.add(baseRank + row);
      }
    }
    return new BlockSummary(okCount, indeterminateCount, sweepCount);
  }
}
