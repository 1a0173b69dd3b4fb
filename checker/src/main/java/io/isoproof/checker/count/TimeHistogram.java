package io.isoproof.checker.count;

import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongMaps;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Counts by interval of wall time. The intervals have the least power of 2 of seconds that keeps
 * their number within {@link #MAX_INTERVAL_COUNT}, so the order of additions does not matter. One
 * thread at a time uses an instance.
 */
public final class TimeHistogram {
  /** The second of a transaction without a wall time. No shift changes it. */
  static final long UNKNOWN_SECOND = -1;

  /** Two hours of anomalies have intervals of 8 s, which is about the duration of a fault. */
  static final int MAX_INTERVAL_COUNT = 1024;

  /** The keys are {@code second >> shift}. */
  private Long2LongOpenHashMap counts = new Long2LongOpenHashMap(2);

  private int shift;
  private long totalCount;

  /** Adds {@code count} to the interval at {@code index} among those of {@code 2^indexShift} s. */
  void addCount(long index, int indexShift, long count) {
    while (shift < indexShift) {
      doubleIntervals();
    }
    counts.addTo(index >> (shift - indexShift), count);
    totalCount += count;
    while (counts.size() > MAX_INTERVAL_COUNT) {
      doubleIntervals();
    }
  }

  void addHistogram(TimeHistogram other) {
    for (Long2LongMap.Entry entry : other.getIntervals()) {
      addCount(entry.getLongKey(), other.shift, entry.getLongValue());
    }
  }

  Iterable<Long2LongMap.Entry> getIntervals() {
    return Long2LongMaps.fastIterable(counts);
  }

  int countIntervals() {
    return counts.size();
  }

  int getShift() {
    return shift;
  }

  public long getTotalCount() {
    return totalCount;
  }

  public long getIntervalSeconds() {
    return 1L << shift;
  }

  /** Returns the counts by the first second of their interval, without those of unknown times. */
  public SortedMap<Long, Long> copyCounts() {
    SortedMap<Long, Long> countsBySecond = new TreeMap<>();
    for (Long2LongMap.Entry entry : getIntervals()) {
      if (entry.getLongKey() != UNKNOWN_SECOND) {
        countsBySecond.put(entry.getLongKey() << shift, entry.getLongValue());
      }
    }
    return countsBySecond;
  }

  private void doubleIntervals() {
    Long2LongOpenHashMap merged = new Long2LongOpenHashMap();
    for (Long2LongMap.Entry entry : getIntervals()) {
      merged.addTo(entry.getLongKey() >> 1, entry.getLongValue());
    }
    counts = merged;
    shift++;
  }
}
