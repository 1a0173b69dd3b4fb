package io.isoproof.history.jepsen;

import io.isoproof.history.BlockBounds;
import io.isoproof.history.HistorySource;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.select.KeyScan;
import io.isoproof.history.select.ParallelBlockReader;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the blocks that a filtered export must decode, from their wall times and keys alone.
 * Immutable after construction.
 */
final class BlockSurvey {
  private final HistorySource history;
  private final int threadCount;

  /** Without their keys. */
  private final List<BlockBounds> summaries;

  private final long originMicros;

  BlockSurvey(HistorySource history, @Nullable Long workloadStartMicros, int threadCount) {
    this.history = history;
    this.threadCount = threadCount;
    summaries =
        createReader((_, _) -> {})
            .mapBlocks(streamAllBlocks(), (index, buffer) -> summarizeBlock(history, index, buffer))
            .toList();
    long firstMicros = summaries.stream().mapToLong(BlockBounds::minWallMicros).min().orElse(0);
    originMicros =
        workloadStartMicros == null ? firstMicros : Math.min(firstMicros, workloadStartMicros);
  }

  /** Returns the workload's start, or the earliest wall time in the history if that precedes it. */
  long getOriginMicros() {
    return originMicros;
  }

  long getMaxProcess() {
    return summaries.stream().mapToLong(BlockBounds::maxProcess).max().orElse(-1);
  }

  /** Returns a reader that calls {@code decoder} on all available threads. */
  ParallelBlockReader createReader(BiConsumer<Integer, TransactionBlock> decoder) {
    return new ParallelBlockReader(decoder, threadCount);
  }

  IntStream streamAllBlocks() {
    return IntStream.range(0, history.getBlockCount());
  }

  /** Returns false if no transaction of a block starts in the time range of {@code filter}. */
  boolean overlapsTimeRange(int blockIndex, ExportFilter filter) {
    BlockBounds bounds = summaries.get(blockIndex);
    return !filter.hasTimeRange()
        || (bounds.minWallMicros() <= bounds.maxWallMicros()
            && filter.overlapsTimes(
                bounds.minWallMicros() - originMicros, bounds.maxWallMicros() - originMicros));
  }

  /** Returns those of {@code blockIndexes} with a key that passes the thread-safe {@code test}. */
  BitSet selectBlocksWithKey(IntStream blockIndexes, LongPredicate test) {
    return new KeyScan(history, threadCount).selectBlocks(blockIndexes, test);
  }

  private static BlockBounds summarizeBlock(
      HistorySource history, int blockIndex, TransactionBlock block) {
    BlockBounds stored = history.findBounds(blockIndex).orElse(null);
    if (stored != null) {
      return new BlockBounds(
          stored.minWallMicros(), stored.maxWallMicros(), stored.maxProcess(), 0, LongList.of());
    }
    history.readWallTimes(blockIndex, block);
    BlockBounds.Builder builder = new BlockBounds.Builder();
    for (int row = 0; row < block.getRowCount(); row++) {
      builder.addRow(block.getWallStartMicros()[row], block.getProcesses()[row]);
    }
    return builder.buildBounds(LongList.of());
  }
}
