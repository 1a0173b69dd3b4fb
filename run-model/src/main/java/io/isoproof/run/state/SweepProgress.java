package io.isoproof.run.state;

import java.util.Locale;

/**
 * How far the final sweep has read. A key counts once for each node on which it is read.
 *
 * @param elapsedMillis the time that the first {@code readKeyCount} reads took
 */
public record SweepProgress(long readKeyCount, long totalKeyCount, long elapsedMillis) {
  /** Returns the progress of this sweep and a concurrent one together. */
  public SweepProgress mergeProgress(SweepProgress other) {
    return new SweepProgress(
        readKeyCount + other.readKeyCount,
        totalKeyCount + other.totalKeyCount,
        Math.max(elapsedMillis, other.elapsedMillis));
  }

  String formatProgress() {
    long doneCount = Math.min(readKeyCount, totalKeyCount);
    String fraction =
        String.format(
            Locale.ROOT,
            "%d%% of %,d reads",
            100 * doneCount / Math.max(1, totalKeyCount),
            totalKeyCount);
    if (doneCount == 0 || doneCount == totalKeyCount) {
      return fraction;
    }
    double remainingSeconds = elapsedMillis / 1e3 * (totalKeyCount - doneCount) / doneCount;
    return String.format(Locale.ROOT, "%s, %,.0f s left", fraction, Math.ceil(remainingSeconds));
  }
}
