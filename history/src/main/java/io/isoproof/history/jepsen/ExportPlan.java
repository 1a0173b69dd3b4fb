package io.isoproof.history.jepsen;

import io.isoproof.history.HistorySource;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import java.util.Arrays;
import java.util.BitSet;

/**
 * What one pass over a history tells the exporter. Each block has a watermark: a time that only
 * rare transactions of that block and later ones start before. Immutable after construction.
 */
final class ExportPlan {
  /** A block's watermark is the earliest end in the block that is this many before it. */
  private static final int WATERMARK_LAG_BLOCKS = 4;

  private final long[] watermarks;
  private final BitSet blocksWithEarlyStarts = new BitSet();
  private long originMicros = Long.MAX_VALUE;
  private long maxProcess = -1;

  ExportPlan(HistorySource history) {
    watermarks = new long[history.getBlockCount() + WATERMARK_LAG_BLOCKS];
    Arrays.fill(watermarks, Timing.NO_START + 1);
    TransactionBlock block = new TransactionBlock();
    for (int index = 0; index < history.getBlockCount(); index++) {
      history.readBlockWithWallTimes(index, block);
      scanBlock(index, block);
    }
  }

  /** Returns a block's watermark, which is at least that of the previous block. */
  long getWatermark(int blockIndex) {
    return watermarks[blockIndex];
  }

  /** Returns the indexes of the blocks in which a transaction starts before the watermark. */
  int[] listBlocksWithEarlyStarts() {
    return blocksWithEarlyStarts.stream().toArray();
  }

  /** Returns the earliest wall time in the history. */
  long getOriginMicros() {
    return originMicros;
  }

  long getMaxProcess() {
    return maxProcess;
  }

  private void scanBlock(int blockIndex, TransactionBlock block) {
    long earliestEnd = Timing.NO_END;
    for (int row = 0; row < block.getRowCount(); row++) {
      earliestEnd = Math.min(earliestEnd, block.getLatestEnds()[row]);
      maxProcess = Math.max(maxProcess, block.getProcesses()[row]);
      if (block.getWallStartMicros()[row] != Timing.UNKNOWN) {
        originMicros = Math.min(originMicros, block.getWallStartMicros()[row]);
      }
      if (block.getEarliestStarts()[row] < watermarks[blockIndex]) {
        blocksWithEarlyStarts.set(blockIndex);
      }
    }
    int laggedIndex = blockIndex + WATERMARK_LAG_BLOCKS;
    long previous = watermarks[laggedIndex - 1];
    watermarks[laggedIndex] =
        earliestEnd == Timing.NO_END ? previous : Math.max(previous, earliestEnd);
  }
}
