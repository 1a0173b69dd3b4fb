package io.isoproof.report.html;

import io.isoproof.history.HistorySource;
import io.isoproof.history.Timing;
import io.isoproof.history.TransactionBlock;
import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.MetricsSample.Latency;
import io.isoproof.run.log.RunLog;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** Derives metrics samples from the transactions of a history that has none recorded. */
final class WorkloadSampler {
  /** A second pass over a larger history would delay the verdict noticeably. */
  private static final long MAX_SCANNED_TRANSACTIONS = 50_000_000;

  private static final int MAX_INTERVAL_COUNT = 1000;
  private static final int MIN_TRANSACTIONS_PER_INTERVAL = 20;
  private static final Latency NO_LATENCY = new Latency(0, 0, 0, 0);

  /** The transactions that ended in one interval. One thread owns an instance at a time. */
  private static final class Interval {
    private final long[] countsByOutcome = new long[3];
    private final Histogram latencies = new Histogram(1);

    Interval addAll(Interval other) {
      for (int outcome = 0; outcome < countsByOutcome.length; outcome++) {
        countsByOutcome[outcome] += other.countsByOutcome[outcome];
      }
      latencies.add(other.latencies);
      return this;
    }

    MetricsSample toSample(long endMillis, long intervalMillis) {
      return new MetricsSample(
          endMillis,
          endMillis,
          intervalMillis,
          countsByOutcome[TransactionBlock.OK],
          countsByOutcome[TransactionBlock.FAIL],
          countsByOutcome[TransactionBlock.INDETERMINATE],
          0,
          new Latency(
              latencies.getValueAtPercentile(50),
              latencies.getValueAtPercentile(95),
              latencies.getValueAtPercentile(99),
              latencies.getMaxValue()),
          NO_LATENCY,
          List.of(),
          List.of(),
          List.of());
    }
  }

  private WorkloadSampler() {}

  /** Returns the run's own samples, or else samples from the first block's time to the last's. */
  static List<MetricsSample> listSamples(RunLog runLog, HistorySource history) {
    if (!runLog.getSamples().isEmpty()
        || history.getTransactionCount() > MAX_SCANNED_TRANSACTIONS) {
      return runLog.getSamples();
    }
    LongSummaryStatistics range = estimateTimeRange(history);
    if (range.getCount() == 0 || range.getMin() == range.getMax()) {
      return List.of();
    }
    int intervalCount =
        Math.clamp(
            history.getTransactionCount() / MIN_TRANSACTIONS_PER_INTERVAL, 1, MAX_INTERVAL_COUNT);
    long intervalMillis = (range.getMax() - range.getMin()) / intervalCount + 1;
    Map<Long, Interval> intervals = new ConcurrentHashMap<>();
    Queue<TransactionBlock> idleBlocks = new ConcurrentLinkedQueue<>();
    IntStream.range(0, history.getBlockCount())
        .parallel()
        .mapToObj(
            index -> {
              TransactionBlock block =
                  Objects.requireNonNullElseGet(idleBlocks.poll(), TransactionBlock::new);
              history.readWallTimes(index, block);
              Map<Long, Interval> counts = countBlock(block, intervalMillis);
              idleBlocks.add(block);
              return counts;
            })
        .forEach(
            counts ->
                counts.forEach(
                    (index, interval) -> intervals.merge(index, interval, Interval::addAll)));
    Interval empty = new Interval();
    return LongStream.rangeClosed(range.getMin() / intervalMillis, range.getMax() / intervalMillis)
        .mapToObj(
            index ->
                intervals
                    .getOrDefault(index, empty)
                    .toSample((index + 1) * intervalMillis, intervalMillis))
        .toList();
  }

  /** Reads the first block and the last two; the very last may hold only open invocations. */
  private static LongSummaryStatistics estimateTimeRange(HistorySource history) {
    return IntStream.range(0, history.getBlockCount())
        .filter(index -> index == 0 || index >= history.getBlockCount() - 2)
        .mapToObj(index -> readBlock(history, index))
        .flatMapToLong(block -> listTimedRows(block).mapToLong(row -> getEndMillis(block, row)))
        .summaryStatistics();
  }

  private static Map<Long, Interval> countBlock(TransactionBlock block, long intervalMillis) {
    Map<Long, Interval> intervals = new HashMap<>();
    Interval interval = new Interval();
    long intervalStart = Long.MAX_VALUE;
    for (int row = 0; row < block.getRowCount(); row++) {
      if (block.getWallStartMicros()[row] == Timing.UNKNOWN) {
        continue;
      }
      long endMillis = getEndMillis(block, row);
      if (endMillis < intervalStart || endMillis >= intervalStart + intervalMillis) {
        interval = intervals.computeIfAbsent(endMillis / intervalMillis, _ -> new Interval());
        intervalStart = endMillis / intervalMillis * intervalMillis;
      }
      interval.countsByOutcome[block.getOutcomes()[row]]++;
      if (block.getLatencyMicros()[row] >= 0) {
        interval.latencies.recordValue(block.getLatencyMicros()[row]);
      }
    }
    return intervals;
  }

  private static IntStream listTimedRows(TransactionBlock block) {
    return IntStream.range(0, block.getRowCount())
        .filter(row -> block.getWallStartMicros()[row] != Timing.UNKNOWN);
  }

  private static long getEndMillis(TransactionBlock block, int row) {
    return (block.getWallStartMicros()[row] + Math.max(0, block.getLatencyMicros()[row])) / 1000;
  }

  private static TransactionBlock readBlock(HistorySource history, int blockIndex) {
    TransactionBlock block = new TransactionBlock();
    history.readWallTimes(blockIndex, block);
    return block;
  }
}
