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
      if (next.getValue() <= startMillis && next.getKey() >= endMillis) {
        return;
      }
      startByEndMillis.remove(next.getKey());
      startMillis = Math.min(startMillis, next.getValue());
      endMillis = Math.max(endMillis, next.getKey());
    }
    startByEndMillis.put(endMillis, startMillis);
  }

  void addInterval(Interval interval) {
    addInterval(interval.startMillis(), interval.endMillis());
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

  boolean overlapsInterval(Interval interval) {
    return measureOverlapMillis(interval) > 0;
  }

  long measureOverlapMillis(Interval interval) {
    return listOverlaps(interval).stream().mapToLong(Interval::getLengthMillis).sum();
  }

  /** Returns the parts of {@code interval} that are in this set, in order. */
  List<Interval> listOverlaps(Interval interval) {
    List<Interval> overlaps = new ArrayList<>();
    for (Map.Entry<Long, Long> entry :
        startByEndMillis.tailMap(interval.startMillis(), false).entrySet()) {
      if (entry.getValue() >= interval.endMillis()) {
        break;
      }
      overlaps.add(
          new Interval(
              Math.max(entry.getValue(), interval.startMillis()),
              Math.min(entry.getKey(), interval.endMillis())));
    }
    return overlaps;
  }

  /** Returns the parts of {@code interval} that are not in this set, in order. */
  List<Interval> listGaps(Interval interval) {
    List<Interval> gaps = new ArrayList<>();
    long startMillis = interval.startMillis();
    for (Interval overlap : listOverlaps(interval)) {
      gaps.add(new Interval(startMillis, overlap.startMillis()));
      startMillis = overlap.endMillis();
    }
    gaps.add(new Interval(startMillis, interval.endMillis()));
    gaps.removeIf(gap -> gap.getLengthMillis() <= 0);
    return gaps;
  }
}
