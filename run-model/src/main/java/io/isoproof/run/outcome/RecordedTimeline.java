package io.isoproof.run.outcome;

import io.isoproof.workload.WorkerCounts;
import io.isoproof.workload.WorkerCounts.AppendSpan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The timeline that the {@link WorkerCounts} of a cluster's processes give. Not thread-safe. */
final class RecordedTimeline implements WorkloadTimeline {
  private final IntervalSet runningTimes = new IntervalSet();
  private final IntervalSet transactionTimes = new IntervalSet();
  private final IntervalSet readTimes = new IntervalSet();
  private final IntervalSet appendTimes = new IntervalSet();
  private final List<AppendSpan> appendSpans = new ArrayList<>();
  private final long workloadMillis;

  RecordedTimeline(long workloadMillis) {
    this.workloadMillis = workloadMillis;
  }

  /** Adds {@code counts}. Of its times, only those before {@code limitMillis} count. */
  void addCounts(WorkerCounts counts, long limitMillis) {
    long startMillis = counts.startMillis();
    long runningLimitMillis = Math.min(limitMillis, workloadMillis);
    runningTimes.addInterval(
        startMillis, Math.min(runningLimitMillis, startMillis + counts.runningMillis()));
    if (counts.transactionCount() > 0) {
      transactionTimes.addInterval(startMillis, Math.min(runningLimitMillis, counts.endMillis()));
    }
    if (counts.readOkCount() > 0) {
      readTimes.addInterval(startMillis, Math.min(limitMillis, counts.endMillis()));
    }
    for (AppendSpan span : counts.appendSpans()) {
      runningTimes.addInterval(span.startMillis(), Math.min(runningLimitMillis, span.endMillis()));
      appendTimes.addInterval(span.startMillis(), Math.min(limitMillis, span.endMillis()));
      appendSpans.add(span);
    }
  }

  @Override
  public long countAppends() {
    return appendSpans.stream().mapToLong(AppendSpan::okCount).sum();
  }

  @Override
  public long countCommittingWindows(
      List<Interval> planWindows, double minAppendCount, boolean requiresReads) {
    // A later commit may follow the final heal. But a very short plan may end before its first one.
    long minEndMillis = CoverageWindows.MIN_ELIGIBLE_MILLIS;
    List<Interval> windows = new ArrayList<>(planWindows);
    Interval last = windows.removeLast();
    windows.add(new Interval(last.startMillis(), Math.max(last.endMillis(), minEndMillis)));
    double[] appendCounts = countAppends(windows, Math.max(workloadMillis, minEndMillis));
    return IntStream.range(0, windows.size())
        .filter(index -> appendCounts[index] > 0)
        .filter(index -> Math.round(appendCounts[index]) >= minAppendCount)
        .filter(index -> !requiresReads || readTimes.overlapsInterval(windows.get(index)))
        .count();
  }

  /**
   * Returns the commits before {@code limitMillis} in each window. The count of a span that crosses
   * a boundary is divided in proportion to time.
   */
  private double[] countAppends(List<Interval> windows, long limitMillis) {
    long[] endMillis = windows.stream().mapToLong(Interval::endMillis).toArray();
    double[] counts = new double[windows.size()];
    for (AppendSpan span : appendSpans) {
      int position = Arrays.binarySearch(endMillis, span.startMillis());
      for (int index = position < 0 ? -position - 1 : position; index < counts.length; index++) {
        long overlapMillis =
            Math.min(limitMillis, Math.min(span.endMillis(), endMillis[index]))
                - Math.max(span.startMillis(), windows.get(index).startMillis());
        if (overlapMillis < 0) {
          break;
        }
        counts[index] +=
            span.okCount() * (double) overlapMillis / (span.endMillis() - span.startMillis());
      }
    }
    return counts;
  }

  @Override
  public long measureRunningMillis(Interval interval) {
    return runningTimes.measureOverlapMillis(interval);
  }

  @Override
  public boolean hasEndedTransaction(Interval interval) {
    return transactionTimes.overlapsInterval(interval);
  }

  @Override
  public List<Interval> listOutages() {
    return appendTimes.listGaps(new Interval(0, workloadMillis));
  }

  @Override
  public long computeLongestOutageMillis() {
    return listOutages().stream().mapToLong(this::measureRunningMillis).max().orElse(0);
  }
}
