package io.isoproof.run.outcome;

import io.isoproof.run.log.MetricsSample;
import io.isoproof.run.log.WorkerActivity;
import io.isoproof.run.log.WorkerActivity.Level;
import io.isoproof.run.log.WorkerActivity.Period;
import io.isoproof.run.log.WorkerActivity.Span;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The timeline of a run of an earlier release, which combines the coordinator's samples with each
 * {@link WorkerActivity}. Any change to it changes the outcomes of stored runs
 * (journal/run-coverage.md). Not thread-safe.
 */
final class ReleasedTimeline implements WorkloadTimeline {
  private static final long SECOND_MILLIS = 1_000;

  /** A longer sample follows a stall of the coordinator, and its counts have no known time. */
  private static final long MAX_SAMPLE_INTERVAL_MILLIS = 4_000;

  /** A sample or period that ends later covers no window, unless the workload is longer. */
  private static final long MIN_COUNTED_MILLIS = 4_000;

  private final IntervalSet runningTimes = new IntervalSet();
  private final IntervalSet transactionTimes = new IntervalSet();
  private final IntervalSet appendTimes = new IntervalSet();
  private final IntervalSet timesWithReads = new IntervalSet();
  private final IntervalSet timesWithoutReads = new IntervalSet();
  private final IntervalSet spanTimes = new IntervalSet();

  /** A sample of a commit at such a time may be due to a span, unless it is in that span. */
  private final IntervalSet timesNearSpans = new IntervalSet();

  /** The times for which at least one process has recorded its spans, even if it had none. */
  private final IntervalSet recordedTimes = new IntervalSet();

  /** By how much the number of processes with recorded spans changes at each time. */
  private final NavigableMap<Long, Integer> countChangeByMillis = new TreeMap<>();

  private final double[] sampledCountBySecond;
  private final double[] recordedCountBySecond;
  private final Interval workload;
  private final int processCount;
  private long sampledTotal;
  private long recordedTotal;

  ReleasedTimeline(int processCount, long workloadMillis) {
    this.processCount = processCount;
    workload = new Interval(0, workloadMillis);
    int secondCount = Math.toIntExact(Math.max(1, Math.ceilDiv(workloadMillis, SECOND_MILLIS)));
    sampledCountBySecond = new double[secondCount];
    recordedCountBySecond = new double[secondCount];
  }

  /** Adds the cluster's part of {@code samples}. Each describes the second before its interval. */
  void addSamples(List<MetricsSample> samples, int clusterIndex, boolean hasActivities) {
    for (MetricsSample sample : samples) {
      long endMillis = sample.elapsedMillis() - SECOND_MILLIS;
      long startMillis = endMillis - sample.intervalMillis();
      if (startMillis >= workload.endMillis() || sample.clusters().isEmpty()) {
        break;
      }
      MetricsSample.ClusterProgress progress = sample.clusters().get(clusterIndex);
      sampledTotal += progress.appendOkCount();
      if (sample.elapsedMillis() <= Math.max(workload.endMillis(), MIN_COUNTED_MILLIS)) {
        addCount(sampledCountBySecond, startMillis, endMillis, (double) progress.appendOkCount());
      }
      if (sample.intervalMillis() <= MAX_SAMPLE_INTERVAL_MILLIS || !hasActivities) {
        // A sample counts failed transactions only for the whole run.
        addTimes(
            new Interval(startMillis, endMillis),
            progress.runningProcessCount() > 0,
            sample.clusters().size() == 1 && sample.countTransactions() > 0,
            progress.appendOkCount() > 0);
      }
    }
  }

  /** Adds {@code activity}. Of its times, only those before {@code limitMillis} count. */
  void addActivity(WorkerActivity activity, long limitMillis) {
    List<Span> spans = activity.commitSpans() == null ? List.of() : activity.commitSpans();
    for (Span span : spans) {
      spanTimes.addInterval(span.startMillis(), Math.min(limitMillis, span.endMillis()));
      timesNearSpans.addInterval(
          span.startMillis() - 2 * SECOND_MILLIS, span.endMillis() + 2 * SECOND_MILLIS);
    }
    // Before its first commit, a process may still have been starting its clients.
    long firstMillis = spans.stream().mapToLong(Span::startMillis).min().orElse(Long.MAX_VALUE);
    for (Period period : activity.periods()) {
      Interval time = new Interval(period.startMillis(), Math.min(limitMillis, period.endMillis()));
      if (time.startMillis() >= limitMillis) {
        break;
      }
      boolean hasAppends = period.level() == Level.APPENDS_COMMITTED;
      addTimes(time, /* isRunning= */ true, period.level() != Level.RUNNING, hasAppends);
      if (hasAppends) {
        (period.lacksReads() ? timesWithoutReads : timesWithReads).addInterval(time);
      }
      if (activity.commitSpans() != null) {
        recordedTimes.addInterval(time);
      }
      countChangeByMillis.merge(Math.max(firstMillis, time.startMillis()), 1, Integer::sum);
      countChangeByMillis.merge(Math.max(firstMillis, time.endMillis()), -1, Integer::sum);
    }
    addRecordedCount(activity);
  }

  private void addTimes(
      Interval time, boolean isRunning, boolean hasTransactions, boolean hasAppends) {
    Interval part =
        new Interval(
            Math.max(0, time.startMillis()),
            Math.min(workload.endMillis(), Math.max(1, time.endMillis())));
    if (isRunning) {
      runningTimes.addInterval(part);
    }
    if (hasTransactions || hasAppends) {
      transactionTimes.addInterval(part);
    }
    if (hasAppends) {
      appendTimes.addInterval(part);
    }
  }

  private void addRecordedCount(WorkerActivity activity) {
    recordedTotal += activity.appendOkCount();
    List<Period> periods =
        activity.periods().stream()
            .filter(each -> each.level() == Level.APPENDS_COMMITTED)
            .toList();
    long totalMillis =
        periods.stream().mapToLong(each -> each.endMillis() - each.startMillis()).sum();
    long limitMillis = Math.max(workload.endMillis(), MIN_COUNTED_MILLIS);
    for (Period period : periods) {
      long endMillis =
          period.endMillis() <= limitMillis
              ? period.endMillis()
              : Math.min(limitMillis, period.endMillis() - SECOND_MILLIS);
      if (endMillis > period.startMillis()) {
        double fraction = (endMillis - period.startMillis()) / (double) totalMillis;
        addCount(
            recordedCountBySecond,
            period.startMillis(),
            endMillis,
            activity.appendOkCount() * fraction);
      }
    }
  }

  private void addCount(double[] countBySecond, long startMillis, long endMillis, double count) {
    int first = computeSecond(startMillis);
    int last = Math.max(first, computeSecond(endMillis - 1));
    for (int second = first; second <= last; second++) {
      countBySecond[second] += count / (last - first + 1);
    }
  }

  private int computeSecond(long millis) {
    return Math.clamp(millis / SECOND_MILLIS, 0, sampledCountBySecond.length - 1);
  }

  @Override
  public long countAppends() {
    return Math.max(sampledTotal, recordedTotal);
  }

  /** Returns the count of each second that overlaps {@code window}. */
  private long countAppends(Interval window) {
    int start = computeSecond(window.startMillis());
    int end = Math.max(start, computeSecond(window.endMillis() - 1) + 1);
    return Math.round(
        Math.max(
            Arrays.stream(sampledCountBySecond, start, end).reduce(0, Double::sum),
            Arrays.stream(recordedCountBySecond, start, end).reduce(0, Double::sum)));
  }

  @Override
  public long countCommittingWindows(
      List<Interval> windows, double minAppendCount, boolean requiresReads) {
    IntervalSet timesWithoutCommits = findExactOutages();
    spanTimes.listGaps(workload).stream()
        .flatMap(gap -> timesNearSpans.listOverlaps(gap).stream())
        .flatMap(margin -> recordedTimes.listOverlaps(margin).stream())
        .forEach(timesWithoutCommits::addInterval);
    return windows.stream()
        .filter(window -> countAppends(window) >= minAppendCount)
        .filter(appendTimes::overlapsInterval)
        .filter(window -> !timesWithoutCommits.listGaps(window).isEmpty())
        .filter(
            window ->
                !requiresReads
                    || timesWithReads.overlapsInterval(window)
                    || !timesWithoutReads.overlapsInterval(window))
        .count();
  }

  /** Only spans count as commits where every process has recorded them. */
  private IntervalSet findExactOutages() {
    IntervalSet candidates = new IntervalSet();
    listOutages().forEach(candidates::addInterval);
    int recordedCount = 0;
    long previousMillis = 0;
    for (var change : countChangeByMillis.entrySet()) {
      if (recordedCount >= processCount) {
        candidates.addInterval(previousMillis, change.getKey());
      }
      recordedCount += change.getValue();
      previousMillis = change.getKey();
    }
    IntervalSet outages = new IntervalSet();
    candidates.listOverlaps(workload).stream()
        .flatMap(candidate -> spanTimes.listGaps(candidate).stream())
        .forEach(outages::addInterval);
    return outages;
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
    return appendTimes.listGaps(workload);
  }

  @Override
  public long computeLongestOutageMillis() {
    return findExactOutages().listOverlaps(workload).stream()
        .mapToLong(this::measureRunningMillis)
        .max()
        .orElse(0);
  }
}
