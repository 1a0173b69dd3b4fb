package io.isoproof.run.outcome;

import io.isoproof.workload.WorkerActivity;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The times at which a cluster's appends committed. They are exact where each of its worker
 * processes has recorded its commit spans. Elsewhere, a whole report counts if it has a commit.
 */
final class CommitTimes {
  /** A report can date a commit this much earlier or later than it was. */
  private static final long REPORT_ERROR_MILLIS = 2 * WorkloadTimeline.REPORT_DELAY_MILLIS;

  private final IntervalSet spans = new IntervalSet();

  /** The times for which at least one process has recorded its spans, even if it had none. */
  private final IntervalSet recordedTimes = new IntervalSet();

  /** By how much the number of processes with recorded spans changes at each time. */
  private final NavigableMap<Long, Integer> countChangeByMillis = new TreeMap<>();

  void addActivity(WorkerActivity activity) {
    if (activity.commitSpans() == null) {
      return;
    }
    activity
        .periods()
        .forEach(period -> recordedTimes.addInterval(period.startMillis(), period.endMillis()));
    if (activity.commitSpans().isEmpty()) {
      return;
    }
    activity.commitSpans().forEach(span -> spans.addInterval(span.startMillis(), span.endMillis()));
    // Before its first commit, a process may still be starting its clients.
    long firstMillis =
        activity.commitSpans().stream()
            .mapToLong(WorkerActivity.Span::startMillis)
            .min()
            .orElseThrow();
    for (WorkerActivity.Period period : activity.periods()) {
      countChangeByMillis.merge(Math.max(firstMillis, period.startMillis()), 1, Integer::sum);
      countChangeByMillis.merge(Math.max(firstMillis, period.endMillis()), -1, Integer::sum);
    }
  }

  /**
   * Returns the times up to {@code endMillis} at which no append committed, in order.
   *
   * @param reportedOutages the times without a report that has a commit
   * @param processCount the cluster's number of worker processes
   */
  List<Interval> listOutages(List<Interval> reportedOutages, int processCount, long endMillis) {
    IntervalSet possibleOutages = new IntervalSet();
    possibleOutages.addIntervals(reportedOutages);
    int recordedCount = 0;
    long previousMillis = 0;
    for (var change : countChangeByMillis.entrySet()) {
      if (recordedCount >= processCount) {
        possibleOutages.addInterval(previousMillis, change.getKey());
      }
      recordedCount += change.getValue();
      previousMillis = change.getKey();
    }
    IntervalSet commits = new IntervalSet();
    commits.addIntervals(spans.listIntervals());
    commits.addIntervals(possibleOutages.listGaps(endMillis));
    return commits.listGaps(endMillis);
  }

  /**
   * Returns the recorded times up to {@code endMillis} that are near a span and outside all spans.
   * A report of a commit at such a time may be due to that span, so it is no evidence of another.
   */
  List<Interval> listSpanMargins(long endMillis) {
    IntervalSet widenedSpans = new IntervalSet();
    for (Interval span : spans.listIntervals()) {
      widenedSpans.addInterval(
          Math.max(0, span.startMillis() - REPORT_ERROR_MILLIS),
          span.endMillis() + REPORT_ERROR_MILLIS);
    }
    IntervalSet excludedTimes = new IntervalSet();
    excludedTimes.addIntervals(spans.listIntervals());
    excludedTimes.addIntervals(widenedSpans.listGaps(endMillis));
    excludedTimes.addIntervals(recordedTimes.listGaps(endMillis));
    return excludedTimes.listGaps(endMillis);
  }
}
