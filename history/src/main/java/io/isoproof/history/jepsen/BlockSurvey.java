package io.isoproof.history.jepsen;

import io.isoproof.history.HistorySource;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.history.select.KeyScan;
import io.isoproof.history.select.ParallelBlockReader;
import java.util.BitSet;
import java.util.List;
import java.util.LongSummaryStatistics;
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

  private final List<BlockSummary> summaries;
  private final long originMicros;

  /** {@code wallMicros} leaves out unknown times. */
  private record BlockSummary(LongSummaryStatistics wallMicros, long maxProcess) {}

  BlockSurvey(HistorySource history, @Nullable Long workloadStartMicros, int threadCount) {
    this.history = history;
    this.threadCount = threadCount;
    summaries =
        new ParallelBlockReader(history::readWallTimes, threadCount)
            .mapBlocks(streamAllBlocks(), (_, block) -> summarizeBlock(block))
            .toList();
    long firstMicros =
        summaries.stream().mapToLong(block -> block.wallMicros().getMin()).min().orElse(0);
    originMicros =
        workloadStartMicros == null ? firstMicros : Math.min(firstMicros, workloadStartMicros);
  }

  /** Returns the workload's start, or the earliest wall time in the history if that precedes it. */
  long getOriginMicros() {
    return originMicros;
  }

  long getMaxProcess() {
    return summaries.stream().mapToLong(BlockSummary::maxProcess).max().orElse(-1);
  }

  IntStream streamAllBlocks() {
    return IntStream.range(0, history.getBlockCount());
  }

  /** Returns false if no transaction of a block starts in the time range of {@code filter}. */
  boolean overlapsTimeRange(int blockIndex, ExportFilter filter) {
    LongSummaryStatistics times = summaries.get(blockIndex).wallMicros();
    return !filter.hasTimeRange()
        || (times.getCount() > 0
            && filter.overlapsTimes(times.getMin() - originMicros, times.getMax() - originMicros));
  }

  /** Returns those of {@code blockIndexes} with a key that passes the thread-safe {@code test}. */
  BitSet selectBlocksWithKey(IntStream blockIndexes, LongPredicate test) {
    return new KeyScan(history, threadCount).selectBlocks(blockIndexes, test);
  }

  private static BlockSummary summarizeBlock(TransactionBlock block) {
    LongSummaryStatistics times = new LongSummaryStatistics();
    long maxProcess = -1;
    for (int row = 0; row < block.getRowCount(); row++) {
      maxProcess = Math.max(maxProcess, block.getProcesses()[row]);
      if (block.getWallStartMicros()[row] != Timing.UNKNOWN) {
        times.accept(block.getWallStartMicros()[row]);
      }
    }
    return new BlockSummary(times, maxProcess);
  }
}
