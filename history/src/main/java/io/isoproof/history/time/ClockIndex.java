package io.isoproof.history.time;

import io.isoproof.history.batch.ClockId;
import io.isoproof.history.batch.Handover;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When one recorder clock was sampled, and when it had links to other clocks. The contents do not
 * depend on the order of the additions. Any thread may add, and one may query while none does.
 */
final class ClockIndex {
  /** A bucket has the readings of 262 ms. */
  private static final int BUCKET_SHIFT = 18;

  /** A period has the readings of 4.2 s. */
  private static final int PERIOD_SHIFT = 22;

  /** A recorder counts as unreachable if some stream lacks it in this many consecutive buckets. */
  private static final int REACHABILITY_BUCKET_COUNT = 4;

  private static final Comparator<Handover> PERIODIC_LINK_ORDER =
      Comparator.comparingLong((Handover link) -> link.from().reading())
          .thenComparing(LinkRange.LINK_ORDER.reversed());

  /** Whether the streams that sample this clock also reach another recorder. */
  enum Reachability {
    ALL_STREAMS,
    NOT_ALL_STREAMS,
    /** This clock was not sampled throughout. */
    UNKNOWN
  }

  private final Long2LongAVLTreeMap weightsByBucket = new Long2LongAVLTreeMap();

  /** The mask of the recorders that were reached at every sample in a bucket. */
  private final Long2IntOpenHashMap recorderMasksByBucket = new Long2IntOpenHashMap();

  /** The first short link to each target in each period. */
  private final NavigableMap<Long, List<Handover>> linksByPeriod = new TreeMap<>();

  /** The inner key is {@link LinkRange#lastTargetReading}. */
  private final Map<ClockId, NavigableMap<Long, LinkRange>> rangesByTarget = new HashMap<>();

  /** The result of {@link #listLastLinks}, or null if it is outdated. */
  private @Nullable List<Handover> lastLinks;

  static long getBucket(long reading) {
    return reading >> BUCKET_SHIFT;
  }

  static long getPeriod(long reading) {
    return reading >> PERIOD_SHIFT;
  }

  synchronized void addSamples(long bucket, long weight, int recorderMask) {
    weightsByBucket.addTo(bucket, weight);
    recorderMasksByBucket.put(
        bucket, recorderMasksByBucket.getOrDefault(bucket, -1) & recorderMask);
  }

  synchronized void addPeriodicLink(Handover added) {
    List<Handover> links =
        linksByPeriod.computeIfAbsent(getPeriod(added.from().reading()), _ -> new ArrayList<>(2));
    links.removeIf(
        link -> link.to().hasSameClock(added.to()) && PERIODIC_LINK_ORDER.compare(added, link) < 0);
    if (links.stream().noneMatch(link -> link.to().hasSameClock(added.to()))) {
      links.add(added);
      links.sort(PERIODIC_LINK_ORDER);
    }
  }

  /**
   * Returns the periodic links whose origin readings are in {@code (low, high)}, earliest first.
   */
  Stream<Handover> streamPeriodicLinks(long low, long high) {
    return linksByPeriod.subMap(getPeriod(low), true, getPeriod(high), true).values().stream()
        .flatMap(List::stream)
        .filter(link -> low < link.from().reading() && link.from().reading() < high);
  }

  /** Returns which streams reach {@code recorder} in the second after {@code reading}. */
  Reachability getReachability(long reading, int recorder) {
    Reachability reachability = Reachability.NOT_ALL_STREAMS;
    for (int offset = 1; offset <= REACHABILITY_BUCKET_COUNT; offset++) {
      int recorderMask = recorderMasksByBucket.get(getBucket(reading) + offset);
      if (recorderMask == 0) {
        return Reachability.UNKNOWN;
      }
      if ((recorderMask & (1 << recorder)) != 0) {
        reachability = Reachability.ALL_STREAMS;
      }
    }
    return reachability;
  }

  synchronized void addLinkRange(LinkRange added) {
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
