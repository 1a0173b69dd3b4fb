package io.isoproof.checker.inference.grouping;

import io.isoproof.checker.graph.DependencyGraph;
import io.isoproof.checker.graph.RankSet;
import io.isoproof.history.TransactionBlock;
import java.util.concurrent.atomic.AtomicLong;

/** Counts for one block. */
public record BlockSummary(int okCount, int indeterminateCount, int sweepCount) {

  /**
   * Summarizes {@code block}, and notes its indeterminate and sweep ranks in the other arguments.
   */
  public static BlockSummary scanBlock(
      TransactionBlock block, long baseRank, DependencyGraph graph, AtomicLong firstSweepRank) {
    RankSet indeterminateRanks = graph.getIndeterminateRanks();
    int okCount = 0;
    int indeterminateCount = 0;
    int sweepCount = 0;
    byte[] outcomes = block.getOutcomes();
    for (int row = 0; row < block.getRowCount(); row++) {
      okCount += 1 - Math.min(outcomes[row] ^ TransactionBlock.OK, 1);
      if (block.getSweepKinds()[row] != 0 && outcomes[row] == TransactionBlock.OK) {
        graph.getSweepKinds().addTransaction(baseRank + row, block.getSweepKind(row));
        if (++sweepCount == 1) {
          firstSweepRank.accumulateAndGet(baseRank + row, Math::min);
        }
      } else if (outcomes[row] == TransactionBlock.INDETERMINATE) {
        indeterminateCount++;
        indeterminateRanks.add(baseRank + row);
      }
    }
    return new BlockSummary(okCount, indeterminateCount, sweepCount);
  }
}
