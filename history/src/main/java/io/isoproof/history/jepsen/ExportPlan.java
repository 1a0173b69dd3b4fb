package io.isoproof.history.jepsen;

import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;

/**
 * What one pass over a history tells the exporter. Each block has a watermark: a time that only
 * rare transactions of that block and later ones start before. Immutable after construction.
 */
final class ExportPlan {
  /** A block's watermark is the earliest end in the block that is this many before it. */
  private static final int WATERMARK_LAG_BLOCKS = 4;

  private final List<BlockBounds> blocks;
  private final long[] watermarks;
  private final long originMicros;

  /** The extreme values among the rows of a block. Unknown wall times are left out. */
  private record BlockBounds(
      long minStart, long minEnd, long maxProcess, long minWallMicros, long maxWallMicros) {}

  ExportPlan(ParallelBlockReader reader, int blockCount) {
    blocks =
        reader.mapBlocks(IntStream.range(0, blockCount), (_, block) -> scanBlock(block)).toList();
    originMicros = blocks.stream().mapToLong(BlockBounds::minWallMicros).min().orElse(0);
    watermarks = new long[blockCount + WATERMARK_LAG_BLOCKS];
    Arrays.fill(watermarks, Timing.NO_START + 1);
    for (int index = WATERMARK_LAG_BLOCKS; index < watermarks.length; index++) {
      long minEnd = blocks.get(index - WATERMARK_LAG_BLOCKS).minEnd();
      long previous = watermarks[index - 1];
      watermarks[index] = minEnd == Timing.NO_END ? previous : Math.max(previous, minEnd);
    }
  }

  /** Returns a block's watermark, which is at least that of the previous block. */
  long getWatermark(int blockIndex) {
    return watermarks[blockIndex];
  }

  /** Returns the indexes of the blocks in which a transaction starts before the watermark. */
  IntStream streamBlocksWithEarlyStarts() {
    return IntStream.range(0, blocks.size())
        .filter(index -> blocks.get(index).minStart() < watermarks[index]);
  }

  /** Returns false if no transaction of a block starts in the time range of {@code filter}. */
  boolean overlapsTimeRange(int blockIndex, ExportFilter filter) {
    BlockBounds bounds = blocks.get(blockIndex);
    return bounds.minWallMicros() <= bounds.maxWallMicros()
        && filter.overlapsTimes(
            bounds.minWallMicros() - originMicros, bounds.maxWallMicros() - originMicros);
  }

  /** Returns the earliest wall time in the history. */
  long getOriginMicros() {
    return originMicros;
  }

  long getMaxProcess() {
    return blocks.stream().mapToLong(BlockBounds::maxProcess).max().orElse(-1);
  }

  private static BlockBounds scanBlock(TransactionBlock block) {
    long minStart = Long.MAX_VALUE;
    long minEnd = Timing.NO_END;
    long maxProcess = -1;
    LongSummaryStatistics wallMicros = new LongSummaryStatistics();
    for (int row = 0; row < block.getRowCount(); row++) {
      minStart = Math.min(minStart, block.getEarliestStarts()[row]);
      minEnd = Math.min(minEnd, block.getLatestEnds()[row]);
      maxProcess = Math.max(maxProcess, block.getProcesses()[row]);
      if (block.getWallStartMicros()[row] != Timing.UNKNOWN) {
        wallMicros.accept(block.getWallStartMicros()[row]);
      }
    }
    return new BlockBounds(minStart, minEnd, maxProcess, wallMicros.getMin(), wallMicros.getMax());
  }
}
