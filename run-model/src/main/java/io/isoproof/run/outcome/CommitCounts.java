package io.isoproof.run.outcome;

/** Committed transactions by the second of the workload. Not thread-safe. */
final class CommitCounts {
  private static final long BUCKET_MILLIS = 1_000;

  private final double[] countBySecond;

  CommitCounts(long workloadMillis) {
    countBySecond =
        new double[Math.toIntExact(Math.max(1, Math.ceilDiv(workloadMillis, BUCKET_MILLIS)))];
  }

  /** Spreads {@code count} evenly over {@code interval}, after moving that into the workload. */
  void addCount(Interval interval, double count) {
    int first = computeIndex(interval.startMillis());
    int last = Math.max(first, computeIndex(interval.endMillis() - 1));
    for (int index = first; index <= last; index++) {
      countBySecond[index] += count / (last - first + 1);
    }
  }

  /** Returns the count of each second that overlaps {@code interval}. */
  double sumCounts(Interval interval) {
    double sum = 0;
    int last = computeIndex(interval.endMillis() - 1);
    for (int index = computeIndex(interval.startMillis()); index <= last; index++) {
      sum += countBySecond[index];
    }
    return sum;
  }

  private int computeIndex(long elapsedMillis) {
    return Math.clamp(elapsedMillis / BUCKET_MILLIS, 0, countBySecond.length - 1);
  }
}
