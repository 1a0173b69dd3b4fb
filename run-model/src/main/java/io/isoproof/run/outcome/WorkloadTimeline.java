package io.isoproof.run.outcome;

import io.isoproof.run.log.MetricsSample;
import io.isoproof.workload.WorkerActivity;
import io.isoproof.workload.WorkerActivity.Level;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;

/**
 * What the workers of one cluster did at each time of the workload. It is the union of what they
 * recorded, which lacks the last seconds of a killed process, and of the coordinator's samples,
 * which lack the time without an agent or a coordinator.
 */
final class WorkloadTimeline {
  /** Workers report once a second, so a sample describes the time this much before its own. */
  static final long REPORT_DELAY_MILLIS = 1_000;

  /** Any interval this long has a report of each running worker process. */
  static final long MIN_OBSERVED_MILLIS = 2 * REPORT_DELAY_MILLIS;

  /** A longer sample follows a stall of the coordinator, and its counts have no known time. */
  private static final long MAX_SAMPLE_INTERVAL_MILLIS = 4_000;

  /** The times at which the activity had at least each level. */
  private final Map<Level, IntervalSet> timesByLevel = new EnumMap<>(Level.class);

  private final IntervalSet timesWithReads = new IntervalSet();
  private final IntervalSet timesWithoutReads = new IntervalSet();
  private final CommitTimes commitTimes = new CommitTimes();
  private final CommitCounts sampledCounts;
  private final CommitCounts recordedCounts;
  private final long workloadMillis;

  /**
   * A report that ends later covers no window, because its commits may have followed the final
   * heal. The shortest window of a longer plan is the minimum, so that a workload shorter than a
   * report's interval has a count.
   */
  private final long reportDeadlineMillis;

  private long sampledTotal;
  private long recordedTotal;

  /**
   * Combines the {@code activities} of the cluster's processes with its part of {@code samples}.
   */
  WorkloadTimeline(
      List<MetricsSample> samples,
      List<WorkerActivity> activities,
      int clusterIndex,
      long workloadMillis) {
    this.workloadMillis = workloadMillis;
    reportDeadlineMillis = Math.max(workloadMillis, CoverageWindows.MIN_UNEXCUSED_MILLIS);
    sampledCounts = new CommitCounts(workloadMillis);
    recordedCounts = new CommitCounts(workloadMillis);
    for (MetricsSample sample : samples) {
      long endMillis = sample.elapsedMillis() - REPORT_DELAY_MILLIS;
      long startMillis = endMillis - sample.intervalMillis();
      if (startMillis >= workloadMillis) {
        break;
      }
      MetricsSample.ClusterProgress progress = sample.clusters().get(clusterIndex);
      sampledTotal += progress.appendOkCount();
      if (sample.elapsedMillis() <= reportDeadlineMillis) {
        sampledCounts.addCount(
            new Interval(startMillis, endMillis), (double) progress.appendOkCount());
      }
      if (sample.intervalMillis() > MAX_SAMPLE_INTERVAL_MILLIS && !activities.isEmpty()) {
        continue;
      }
      if (progress.runningProcessCount() > 0) {
        addInterval(startMillis, endMillis, Level.RUNNING);
      }
      // A sample counts failed transactions only for the whole run.
      if (progress.appendOkCount() > 0
          || (sample.clusters().size() == 1 && sample.countTransactions() > 0)) {
        addInterval(startMillis, endMillis, Level.TRANSACTIONS_ENDED);
      }
      if (progress.appendOkCount() > 0) {
        addInterval(startMillis, endMillis, Level.APPENDS_COMMITTED);
      }
    }
    activities.forEach(this::addActivity);
  }

  /** Returns about how many of the workload's transactions with an append committed. */
  long countAppends() {
    return Math.max(sampledTotal, recordedTotal);
  }

  /** Returns about how many committed in {@code interval}. */
  long countAppends(Interval interval) {
    return Math.round(
        Math.max(sampledCounts.sumCounts(interval), recordedCounts.sumCounts(interval)));
  }

  /** Returns whether the activity had at least {@code level} at some time in {@code interval}. */
  boolean hasActivity(Interval interval, Level level) {
    return measureActivityMillis(interval, level) > 0;
  }

  long measureActivityMillis(Interval interval, Level level) {
    return getTimes(level).measureOverlapMillis(interval);
  }

  /** Returns the times without a report that has a committed append, in order. */
  List<Interval> listOutages() {
    return getTimes(Level.APPENDS_COMMITTED).listGaps(workloadMillis);
  }

  /** Returns whether the workers recorded appends in {@code interval}, and never with a read. */
  boolean lacksReads(Interval interval) {
    return timesWithoutReads.measureOverlapMillis(interval) > 0
        && timesWithReads.measureOverlapMillis(interval) == 0;
  }

  /**
   * Returns the longest time for which workers ran between two commits of an append.
   *
   * @param processCount the cluster's number of worker processes
   */
  long computeLongestOutageMillis(int processCount) {
    return listExactOutages(processCount).stream()
        .mapToLong(getTimes(Level.RUNNING)::measureOverlapMillis)
        .max()
        .orElse(0);
  }

  /** Returns the times without a commit, as exactly as {@link CommitTimes} knows them. */
  private List<Interval> listExactOutages(int processCount) {
    return commitTimes.listOutages(listOutages(), processCount, workloadMillis);
  }

  /** Returns the times without evidence of a commit. */
  IntervalSet findTimesWithoutCommits(int processCount) {
    IntervalSet times = new IntervalSet();
    times.addIntervals(listExactOutages(processCount));
    times.addIntervals(commitTimes.listSpanMargins(workloadMillis));
    return times;
  }

  private void addActivity(WorkerActivity activity) {
    activity.periods().forEach(this::addPeriod);
    commitTimes.addActivity(activity);
    List<Interval> commitPeriods =
        activity.periods().stream()
            .filter(period -> period.level() == Level.APPENDS_COMMITTED)
            .map(period -> new Interval(period.startMillis(), period.endMillis()))
            .toList();
    double totalMillis =
        Math.max(1, (double) commitPeriods.stream().mapToLong(Interval::getLengthMillis).sum());
    recordedTotal += activity.appendOkCount();
    for (Interval time : commitPeriods) {
      long endMillis =
          time.endMillis() <= reportDeadlineMillis
              ? time.endMillis()
              : Math.min(reportDeadlineMillis, time.endMillis() - REPORT_DELAY_MILLIS);
      if (endMillis > time.startMillis()) {
        recordedCounts.addCount(
            new Interval(time.startMillis(), endMillis),
            activity.appendOkCount() * ((endMillis - time.startMillis()) / totalMillis));
      }
    }
  }

  private void addPeriod(WorkerActivity.Period period) {
    if (period.level() == Level.APPENDS_COMMITTED) {
      (period.lacksReads() ? timesWithoutReads : timesWithReads)
          .addInterval(period.startMillis(), period.endMillis());
    }
    for (Level level : EnumSet.range(Level.RUNNING, period.level())) {
      addInterval(period.startMillis(), period.endMillis(), level);
    }
  }

  private void addInterval(long startMillis, long endMillis, Level level) {
    getTimes(level)
        .addInterval(Math.max(0, startMillis), Math.min(workloadMillis, Math.max(1, endMillis)));
  }

  private IntervalSet getTimes(Level level) {
    return timesByLevel.computeIfAbsent(level, _ -> new IntervalSet());
  }
}
