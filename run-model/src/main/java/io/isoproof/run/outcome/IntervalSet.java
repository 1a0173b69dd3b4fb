package io.isoproof.run.outcome;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** A union of {@link Interval}s. Not thread-safe. */
final class IntervalSet {
  private final NavigableMap<Long, Long> startByEndMillis = new TreeMap<>();

  void addInterval(long startMillis, long endMillis) {
    if (startMillis >= endMillis) {
      return;
    }
    for (Map.Entry<Long, Long> next = startByEndMillis.ceilingEntry(startMillis);
        next != null && next.getValue() <= endMillis;
        next = startByEndMillis.ceilingEntry(startMillis)) {
      startByEndMillis.remove(next.getKey());
      startMillis = Math.min(startMillis, next.getValue());
      endMillis = Math.max(endMillis, next.getKey());
    }
    startByEndMillis.put(endMillis, startMillis);
  }

  void addIntervals(List<Interval> intervals) {
    intervals.forEach(interval -> addInterval(interval.startMillis(), interval.endMillis()));
  }

  List<Interval> listIntervals() {
    return startByEndMillis.entrySet().stream()
        .map(entry -> new Interval(entry.getValue(), entry.getKey()))
        .toList();
  }

  /** Returns {@code interval}, extended by the part of this set that contains {@code millis}. */
  Interval extendInterval(Interval interval, long millis) {
    Map.Entry<Long, Long> part = startByEndMillis.ceilingEntry(millis);
    return part == null || part.getValue() > millis
        ? interval
        : new Interval(
            Math.min(interval.startMillis(), part.getValue()),
            Math.max(interval.endMillis(), part.getKey()));
  }

  long measureOverlapMillis(Interval interval) {
    long overlapMillis = 0;
    for (Map.Entry<Long, Long> entry :
        startByEndMillis.tailMap(interval.startMillis(), false).entrySet()) {
      if (entry.getValue() >= interval.endMillis()) {
        break;
      }
      overlapMillis +=
          Math.min(entry.getKey(), interval.endMillis())
              - Math.max(entry.getValue(), interval.startMillis());
    }
    return overlapMillis;
  }

  /** Returns the intervals from 0 to {@code endMillis} that are not in this set, in order. */
  List<Interval> listGaps(long endMillis) {
    List<Interval> gaps = new ArrayList<>();
    long startMillis = 0;
    for (Map.Entry<Long, Long> entry : startByEndMillis.entrySet()) {
      gaps.add(new Interval(startMillis, Math.min(endMillis, entry.getValue())));
      startMillis = entry.getKey();
    }
    gaps.add(new Interval(startMillis, endMillis));
    gaps.removeIf(gap -> gap.getLengthMillis() <= 0);
    return gaps;
  }
}
