package io.isoproof.history.time;

import io.isoproof.history.batch.ClockId;
import io.isoproof.history.batch.Handover;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * When one recorder clock was sampled, and when it had links to other clocks. The contents do not
 * depend on the order of the additions. One thread owns an instance.
 */
final class ClockIndex {
  /** A bucket has the readings of 262 ms. */
  private static final int BUCKET_SHIFT = 18;

  private final Long2LongAVLTreeMap weightsByBucket = new Long2LongAVLTreeMap();

  /** The inner key is {@link LinkRange#lastTargetReading}. */
  private final Map<ClockId, NavigableMap<Long, LinkRange>> rangesByTarget = new HashMap<>();

  /** The result of {@link #listLastLinks}, or null if it is outdated. */
  private @Nullable List<Handover> lastLinks;

  static long getBucket(long reading) {
    return reading >> BUCKET_SHIFT;
  }

  void addWeight(long bucket, long weight) {
    weightsByBucket.addTo(bucket, weight);
  }

  void addLinkRange(LinkRange added) {
    NavigableMap<Long, LinkRange> ranges =
        rangesByTarget.computeIfAbsent(ClockId.of(added.lastLink().to()), _ -> new TreeMap<>());
    NavigableMap<Long, LinkRange> candidates =
        ranges.tailMap(added.firstTargetReading() - LinkRange.MAX_GAP_MICROS, true);
    LinkRange merged = added;
    while (!candidates.isEmpty()
        && candidates.firstEntry().getValue().firstTargetReading()
            <= added.lastTargetReading() + LinkRange.MAX_GAP_MICROS) {
      merged = merged.mergeWith(candidates.pollFirstEntry().getValue());
    }
    ranges.put(merged.lastTargetReading(), merged);
    lastLinks = null;
  }

  /**
   * Returns the weight of the buckets that lie between those of the readings {@code low} and {@code
   * high}. The summation ends once it exceeds {@code limit}.
   */
  long sumWeights(long low, long high, long limit) {
    long firstBucket = getBucket(low) + 1;
    long endBucket = Math.max(firstBucket, getBucket(high));
    LongIterator weights = weightsByBucket.subMap(firstBucket, endBucket).values().iterator();
    long sum = 0;
    while (sum <= limit && weights.hasNext()) {
      sum += weights.nextLong();
    }
    return sum;
  }

  /** Returns the last link of each range, latest first. */
  List<Handover> listLastLinks() {
    if (lastLinks == null) {
      lastLinks =
          rangesByTarget.values().stream()
              .flatMap(ranges -> ranges.values().stream())
              .map(LinkRange::lastLink)
              .sorted(LinkRange.LINK_ORDER.reversed())
              .toList();
    }
    return lastLinks;
  }

  /** Returns the first range of links to {@code target} that ends after both readings. */
  @Nullable LinkRange findNextRange(long originReading, ClockId target, long targetReading) {
    NavigableMap<Long, LinkRange> ranges =
        rangesByTarget.getOrDefault(target, Collections.emptyNavigableMap());
    for (LinkRange range : ranges.tailMap(targetReading, false).values()) {
      if (range.lastLink().from().reading() > originReading) {
        return range;
      }
    }
    return null;
  }
}
