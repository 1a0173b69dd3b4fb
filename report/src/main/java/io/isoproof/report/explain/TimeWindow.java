package io.isoproof.report.explain;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** An inclusive range of milliseconds since 1970. */
record TimeWindow(long startMillis, long endMillis) {
  /** Returns disjoint windows, in ascending order, that cover the same times as {@code windows}. */
  static List<TimeWindow> mergeWindows(Collection<TimeWindow> windows) {
    List<TimeWindow> merged = new ArrayList<>();
    for (TimeWindow window :
        windows.stream().sorted(Comparator.comparingLong(TimeWindow::startMillis)).toList()) {
      if (merged.isEmpty() || merged.getLast().endMillis < window.startMillis) {
        merged.add(window);
      } else {
        TimeWindow last = merged.removeLast();
        merged.add(new TimeWindow(last.startMillis, Math.max(last.endMillis, window.endMillis)));
      }
    }
    return merged;
  }

  /** Returns 0 if this window contains {@code timeMillis}. */
  long measureDistanceMillis(long timeMillis) {
    return Math.max(0, Math.max(startMillis - timeMillis, timeMillis - endMillis));
  }

  boolean overlapsWindow(TimeWindow other) {
    return startMillis <= other.endMillis && other.startMillis <= endMillis;
  }

  TimeWindow shiftBy(long offsetMillis) {
    return new TimeWindow(startMillis + offsetMillis, endMillis + offsetMillis);
  }
}
