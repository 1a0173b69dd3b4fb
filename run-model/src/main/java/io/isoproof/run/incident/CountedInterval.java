package io.isoproof.run.incident;

import io.isoproof.checker.AnomalyCount;
import io.isoproof.proof.AnomalyType;
import java.util.ArrayList;
import java.util.List;

/** The anomalies of {@code group} whose writes started in one of its intervals. */
record CountedInterval(AnomalyCount group, long startSecond, long count) {
  /** The {@code startSecond} of writes without a recorded time. */
  static final long UNKNOWN_SECOND = -1;

  static List<CountedInterval> splitCount(AnomalyCount group) {
    List<CountedInterval> intervals = new ArrayList<>();
    group
        .countsBySecond()
        .forEach((second, count) -> intervals.add(new CountedInterval(group, second, count)));
    long untimedCount = group.count() - sumCounts(intervals);
    if (untimedCount > 0) {
      intervals.add(new CountedInterval(group, UNKNOWN_SECOND, untimedCount));
    }
    return intervals;
  }

  static long sumCounts(List<CountedInterval> intervals) {
    return intervals.stream().mapToLong(CountedInterval::count).sum();
  }

  AnomalyType getType() {
    return group.type();
  }

  boolean hasTime() {
    return startSecond != UNKNOWN_SECOND;
  }

  long getEndSecond() {
    return startSecond + group.intervalSeconds();
  }

  long getMiddleSecond() {
    return startSecond + group.intervalSeconds() / 2;
  }

  /** Returns 0 if the interval contains {@code second}. */
  long measureDistance(long second) {
    return Math.max(0, Math.max(startSecond - second, second + 1 - getEndSecond()));
  }
}
