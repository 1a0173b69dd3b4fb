package io.isoproof.run.outcome;

import io.isoproof.run.log.MetricsSample;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** What the workers of one cluster did at each time of the workload, by the logged samples. */
final class WorkloadTimeline {
  /** Workers report once a second, so a sample describes the time this much before its own. */
  static final long REPORT_DELAY_MILLIS = 1_000;

  /** After this many samples, a new coordinator has heard from all workers. */
  private static final int TAKEOVER_SAMPLE_COUNT = 3;

  /** What the workers did for about a second. */
  record Period(
      Interval interval, boolean workersRan, boolean transactionsEnded, boolean appendsCommitted) {}

  private final NavigableMap<Long, Period> periodByEndMillis = new TreeMap<>();
  private final long workloadMillis;
  private long appendOkCount;

  WorkloadTimeline(List<MetricsSample> samples, int clusterIndex, long workloadMillis) {
    this.workloadMillis = workloadMillis;
    for (int index = 0; index < samples.size(); index++) {
      MetricsSample sample = samples.get(index);
      if (index > 0 && computeStartMillis(sample) > samples.get(index - 1).elapsedMillis()) {
        addTakeover(
            samples.get(index - 1),
            samples.subList(index, Math.min(samples.size(), index + TAKEOVER_SAMPLE_COUNT)),
            clusterIndex);
      }
      if (computeStartMillis(sample) - REPORT_DELAY_MILLIS >= workloadMillis) {
        break;
      }
      MetricsSample.ClusterProgress progress = sample.clusters().get(clusterIndex);
      appendOkCount += progress.appendOkCount();
      addPeriod(
          computeStartMillis(sample),
          sample.elapsedMillis(),
          progress.runningProcessCount() > 0,
          sample.countTransactions() > 0,
          progress.appendOkCount() > 0);
    }
  }

  /** Returns how many transactions with an append committed. */
  long getAppendOkCount() {
    return appendOkCount;
  }

  /** Returns whether a period that overlaps {@code interval} satisfies {@code condition}. */
  boolean hasPeriod(Interval interval, Predicate<Period> condition) {
    for (Period period : periodByEndMillis.tailMap(interval.startMillis(), false).values()) {
      if (period.interval().startMillis() >= interval.endMillis()) {
        break;
      }
      if (condition.test(period)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the longest time for which workers ran between two commits of an append. */
  long computeLongestOutageMillis() {
    long longestMillis = 0;
    long outageMillis = 0;
    for (Period period : periodByEndMillis.values()) {
      if (period.appendsCommitted()) {
        outageMillis = 0;
      } else if (period.workersRan()) {
        outageMillis += period.interval().getLengthMillis();
        longestMillis = Math.max(longestMillis, outageMillis);
      }
    }
    return longestMillis;
  }

  /**
   * Fills the time in which no coordinator took samples. If appends commit after it, it counts for
   * as long as the growth of the workers' recorded total takes at the mean rate before it.
   */
  private void addTakeover(MetricsSample before, List<MetricsSample> after, int clusterIndex) {
    if (before.recordedTotal() > 0
        && after.stream()
            .anyMatch(sample -> sample.clusters().get(clusterIndex).appendOkCount() > 0)) {
      double unsampledCount =
          (double)
              (after.getLast().recordedTotal()
                  - before.recordedTotal()
                  - after.stream().mapToLong(MetricsSample::countTransactions).sum());
      long activeMillis = (long) (unsampledCount / before.recordedTotal() * before.elapsedMillis());
      addPeriod(
          before.elapsedMillis(),
          Math.min(computeStartMillis(after.getFirst()), before.elapsedMillis() + activeMillis),
          true,
          true,
          true);
    }
  }

  private void addPeriod(
      long sampleStartMillis,
      long sampleEndMillis,
      boolean workersRan,
      boolean transactionsEnded,
      boolean appendsCommitted) {
    Interval interval =
        new Interval(
            Math.max(0, sampleStartMillis - REPORT_DELAY_MILLIS),
            Math.min(workloadMillis, Math.max(1, sampleEndMillis - REPORT_DELAY_MILLIS)));
    if (interval.getLengthMillis() > 0) {
      periodByEndMillis.put(
          interval.endMillis(),
          new Period(interval, workersRan, transactionsEnded, appendsCommitted));
    }
  }

  private static long computeStartMillis(MetricsSample sample) {
    return sample.elapsedMillis() - sample.intervalMillis();
  }
}
