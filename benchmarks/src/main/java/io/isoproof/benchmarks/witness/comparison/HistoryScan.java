package io.isoproof.benchmarks.witness.comparison;

import io.isoproof.benchmarks.witness.comparison.HashedBlock.Row;
import io.isoproof.history.HistorySource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Hashes a history's blocks in parallel, and indexes them by wall time. Owned by one thread. */
final class HistoryScan {
  private static final int READ_AHEAD_BLOCK_COUNT = 8;

  private final HistorySource history;
  private final List<LongSummaryStatistics> blockEndEpochMillis = new ArrayList<>();
  private final List<Row> openRows = new ArrayList<>();
  private final Set<String> emptyTransactionIds = new HashSet<>();

  HistoryScan(HistorySource history) {
    this.history = history;
  }

  /**
   * Passes the fingerprints of each block's completed transactions to {@code consumer} in order.
   */
  void scanBlocks(Consumer<long[]> consumer) {
    ArrayDeque<CompletableFuture<HashedBlock>> pending = new ArrayDeque<>();
    int nextIndex = 0;
    while (blockEndEpochMillis.size() < history.getBlockCount()) {
      while (nextIndex < history.getBlockCount() && pending.size() < READ_AHEAD_BLOCK_COUNT) {
        int blockIndex = nextIndex++;
        pending.add(CompletableFuture.supplyAsync(() -> new HashedBlock(history, blockIndex)));
      }
      HashedBlock block = pending.remove().join();
      blockEndEpochMillis.add(block.getEndEpochMillis());
      if (block.hasOpenRows()) {
        block.readRows().stream().filter(Row::open).forEach(openRows::add);
      }
      emptyTransactionIds.addAll(block.readEmptyTransactionIds());
      consumer.accept(block.getFingerprints());
    }
  }

  Set<String> getEmptyTransactionIds() {
    return emptyTransactionIds;
  }

  /** Returns the scanned invocations that have no completion. */
  List<Row> getOpenRows() {
    return openRows;
  }

  /** Returns the scanned completions that ended in the closed range, in the history's order. */
  List<Row> readCompletedRows(long fromEpochMillis, long toEpochMillis) {
    return IntStream.range(0, blockEndEpochMillis.size())
        .filter(index -> blockEndEpochMillis.get(index).getMax() >= fromEpochMillis)
        .filter(index -> blockEndEpochMillis.get(index).getMin() <= toEpochMillis)
        .boxed()
        .flatMap(index -> new HashedBlock(history, index).readRows().stream())
        .filter(row -> !row.open())
        .filter(
            row -> row.endEpochMillis() >= fromEpochMillis && row.endEpochMillis() <= toEpochMillis)
        .toList();
  }
}
