package io.isoproof.history.jepsen;

import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.select.ParallelBlockReader;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What one pass over the selected blocks tells the exporter. Each block has a watermark: a time
 * that only rare transactions of that block and later ones start before. Immutable after
 * construction.
 */
final class ExportPlan {
  /** A block's watermark is the earliest end in the block that is this many before it. */
  private static final int WATERMARK_LAG_BLOCKS = 4;

  private final int[] blockIndexes;
  private final List<BlockBounds> blocks;

  /** By position in {@link #blockIndexes}. */
  private final long[] watermarks;

  /** The extreme values among the rows of a block. */
  private record BlockBounds(long minStart, long minEnd) {}

  /** Plans the export of {@code selectedBlocks}, whose times {@code reader} decodes. */
  ExportPlan(ParallelBlockReader reader, BitSet selectedBlocks) {
    blockIndexes = selectedBlocks.stream().toArray();
    blocks = reader.mapBlocks(streamBlocks(), (_, block) -> scanBlock(block)).toList();
    watermarks = new long[blockIndexes.length];
    Arrays.fill(watermarks, Timing.NO_START + 1);
    for (int index = WATERMARK_LAG_BLOCKS; index < watermarks.length; index++) {
      long minEnd = blocks.get(index - WATERMARK_LAG_BLOCKS).minEnd();
      long previous = watermarks[index - 1];
      watermarks[index] = minEnd == Timing.NO_END ? previous : Math.max(previous, minEnd);
    }
  }

  IntStream streamBlocks() {
    return Arrays.stream(blockIndexes);
  }

  /** Returns a block's watermark, which is at least that of the previous block. */
  long getWatermark(int blockIndex) {
    return watermarks[Arrays.binarySearch(blockIndexes, blockIndex)];
  }

  /** Returns the indexes of the blocks in which a transaction starts before the watermark. */
  IntStream streamBlocksWithEarlyStarts() {
    return IntStream.range(0, blocks.size())
        .filter(position -> blocks.get(position).minStart() < watermarks[position])
        .map(position -> blockIndexes[position]);
  }

  private static BlockBounds scanBlock(TransactionBlock block) {
    long minStart = Long.MAX_VALUE;
    long minEnd = Timing.NO_END;
    for (int row = 0; row < block.getRowCount(); row++) {
      minStart = Math.min(minStart, block.getEarliestStarts()[row]);
      minEnd = Math.min(minEnd, block.getLatestEnds()[row]);
    }
    return new BlockBounds(minStart, minEnd);
  }
}
