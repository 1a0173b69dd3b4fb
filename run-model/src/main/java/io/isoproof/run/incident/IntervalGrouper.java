package io.isoproof.run.incident;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import io.isoproof.proof.AnomalyType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Divides the counts of one cluster into incidents: those of each disruption, the types that occur
 * continuously, and bursts without either. One thread uses an instance, once.
 */
final class IntervalGrouper {
  /** Covers replication lag before a fault, a stale primary after it, and clock skew. */
  private static final long MARGIN_SECONDS = 2;

  /** A longer time without an anomaly ends a burst. */
  private static final long MAX_BURST_GAP_SECONDS = 5;

  private static final int MIN_PART_COUNT = 10;
  private static final int MAX_PART_COUNT = 10_000;
  private static final int MEAN_COUNT_PER_PART = 5;
  private static final int INTERVALS_PER_PART = 8;
  private static final int MIN_UNDISRUPTED_PART_COUNT = 3;

  /**
   * A disruption stands out with this multiple of the continuous count, plus this many anomalies.
   */
  private static final int EXCESS_FACTOR = 4;

  /** Extends each disruption where the time between disruptions is compared with theirs. */
  private static final long GAP_MARGIN_MILLIS = 500;

  private static final int MIN_AFFECTED_GAP_COUNT = 3;

  private final long startSecond;
  private final long endSecond;
  private final NavigableMap<Long, List<Disruption>> disruptionsBySecond = new TreeMap<>();
  private final Map<Disruption, List<CountedInterval>> intervalsByDisruption =
      new LinkedHashMap<>();
  private final List<CountedInterval> continuousIntervals = new ArrayList<>();
  private final List<CountedInterval> otherIntervals = new ArrayList<>();

  IntervalGrouper(WorkloadPeriod period, List<Disruption> disruptions) {
    startSecond = period.startMillis() / 1000;
    endSecond = Math.ceilDiv(period.endMillis(), 1000);
    for (Disruption disruption : disruptions) {
      long lastSecond = Math.min(disruption.endMillis() / 1000, endSecond) + MARGIN_SECONDS;
      for (long second = Math.max(disruption.startMillis() / 1000, startSecond) - MARGIN_SECONDS;
          second <= lastSecond;
          second++) {
        disruptionsBySecond.computeIfAbsent(second, _ -> new ArrayList<>()).add(disruption);
      }
    }
  }

  List<IntervalGroup> groupIntervals(List<CountedInterval> intervals) {
    // A loss, and the anomalies that follow from it, can have writes between two disruptions.
    boolean comparesGaps =
        2L * disruptionsBySecond.subMap(startSecond, endSecond).size() > endSecond - startSecond
            && intervals.stream()
                .noneMatch(interval -> interval.getType() == AnomalyType.LOST_WRITE);
    intervals.stream()
        .filter(CountedInterval::hasTime)
        .sorted(Comparator.comparingLong(CountedInterval::startSecond))
        .collect(groupingBy(CountedInterval::getType, TreeMap::new, toList()))
        .values()
        .forEach(ofType -> assignIntervals(ofType, comparesGaps));
    List<IntervalGroup> groups = new ArrayList<>();
    intervalsByDisruption.forEach(
        (disruption, assigned) -> groups.add(new IntervalGroup(assigned, disruption, false)));
    groups.add(new IntervalGroup(continuousIntervals, null, true));
    splitBursts(otherIntervals).forEach(burst -> groups.add(new IntervalGroup(burst, null, false)));
    groups.add(
        new IntervalGroup(
            intervals.stream().filter(interval -> !interval.hasTime()).toList(), null, false));
    groups.removeIf(group -> group.intervals().isEmpty());
    return groups;
  }

  /** {@code intervals} have one type, and ascend. */
  private void assignIntervals(List<CountedInterval> intervals, boolean comparesGaps) {
    List<Optional<Disruption>> nearest =
        new ArrayList<>(intervals.stream().map(this::findNearestDisruption).toList());
    // A loss after the last disruption shows that losses need none.
    if (intervals.getFirst().getType() == AnomalyType.LOST_WRITE && nearest.getLast().isPresent()) {
      assignEarlierLosses(intervals, nearest);
    }
    List<CountedInterval> undisrupted = new ArrayList<>();
    Map<Disruption, List<CountedInterval>> disrupted = new LinkedHashMap<>();
    for (int index = 0; index < intervals.size(); index++) {
      nearest
          .get(index)
          .map(disruption -> disrupted.computeIfAbsent(disruption, _ -> new ArrayList<>()))
          .orElse(undisrupted)
          .add(intervals.get(index));
    }
    double continuousRate =
        Math.max(
            estimateContinuousRate(undisrupted), comparesGaps ? estimateGapRate(intervals) : 0);
    (continuousRate > 0 ? continuousIntervals : otherIntervals).addAll(undisrupted);
    disrupted.forEach(
        (disruption, assigned) -> {
          double expectedCount = continuousRate * measureSeconds(disruption, assigned);
          if (continuousRate > 0
              && CountedInterval.sumCounts(assigned) <= EXCESS_FACTOR * (expectedCount + 1)) {
            continuousIntervals.addAll(assigned);
          } else {
            intervalsByDisruption
                .computeIfAbsent(disruption, _ -> new ArrayList<>())
                .addAll(assigned);
          }
        });
  }

  /** Prefers a disruption of the write's own node, and then one of any node. */
  private Optional<Disruption> findNearestDisruption(CountedInterval interval) {
    long second = interval.getMiddleSecond();
    String node = interval.group().node();
    return disruptionsBySecond.getOrDefault(second, List.of()).stream()
        .min(
            Comparator.comparing(
                    (Disruption disruption) -> node == null || !disruption.nodes().contains(node))
                .thenComparing(disruption -> disruption.nodes().isEmpty())
                .thenComparingLong(
                    disruption -> disruption.measureDistanceMillis(second * 1000 + 500))
                .thenComparingLong(disruption -> -disruption.startMillis()));
  }

  /**
   * A crash can destroy writes of any age, such as all since the last fsync. So losses without a
   * pause belong to the disruption at which they end, unless another one was active at their time.
   */
  private static void assignEarlierLosses(
      List<CountedInterval> intervals, List<Optional<Disruption>> nearest) {
    Optional<Disruption> ending = nearest.getLast();
    for (int index = intervals.size() - 2; index >= 0; index--) {
      CountedInterval interval = intervals.get(index);
      Optional<Disruption> own = nearest.get(index);
      if (intervals.get(index + 1).startSecond() > interval.getEndSecond()) {
        ending = own;
      } else if (!own.equals(ending)) {
        if (own.filter(other -> other.endMillis() >= interval.getEndSecond() * 1000).isPresent()
            || isEndOfEarlierLosses(intervals, nearest, index)) {
          ending = Optional.empty();
        } else if (ending
            .filter(later -> later.startMillis() > interval.startSecond() * 1000)
            .isPresent()) {
          nearest.set(index, ending);
        }
      }
    }
  }

  /** Returns whether the interval continues the losses that its own disruption had while active. */
  private static boolean isEndOfEarlierLosses(
      List<CountedInterval> intervals, List<Optional<Disruption>> nearest, int index) {
    Optional<Disruption> own = nearest.get(index);
    for (int earlier = index - 1;
        own.isPresent() && earlier >= 0 && nearest.get(earlier).equals(own);
        earlier--) {
      if (intervals.get(earlier).startSecond() * 1000 >= own.get().startMillis()
          && intervals.get(earlier).getEndSecond() * 1000 <= own.get().endMillis()) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the median, over equal parts of the workload, of the anomalies for each second that is
   * not near a disruption. It is 0 unless most parts have one.
   */
  private double estimateContinuousRate(List<CountedInterval> undisrupted) {
    long durationSeconds = endSecond - startSecond;
    int partCount = selectPartCount(undisrupted);
    List<Double> rates = new ArrayList<>();
    int index = 0;
    List<CountedInterval> ordered =
        undisrupted.stream()
            .sorted(Comparator.comparingLong(CountedInterval::getMiddleSecond))
            .toList();
    for (int part = 0; part < partCount; part++) {
      long from = startSecond + durationSeconds * part / partCount;
      long to = startSecond + durationSeconds * (part + 1) / partCount;
      long count = 0;
      for (; index < ordered.size() && ordered.get(index).getMiddleSecond() < to; index++) {
        count += ordered.get(index).count();
      }
      long undisruptedSeconds = to - from - disruptionsBySecond.subMap(from, to).size();
      if (undisruptedSeconds > 0) {
        rates.add((double) count / undisruptedSeconds);
      }
    }
    Collections.sort(rates);
    return rates.size() < MIN_UNDISRUPTED_PART_COUNT ? 0 : rates.get((rates.size() - 1) / 2);
  }

  /**
   * Returns the anomalies for each second between disruptions, for a schedule whose margins cover
   * most of the run, as the default one's do. It is 0 if few gaps have an anomaly, or if the other
   * seconds have a multiple of that rate.
   */
  private double estimateGapRate(List<CountedInterval> intervals) {
    Map<Long, Long> gapStartsBySecond = new HashMap<>();
    for (long second = startSecond; second < endSecond; second++) {
      long middleMillis = second * 1000 + 500;
      if (disruptionsBySecond.getOrDefault(second, List.of()).stream()
          .allMatch(
              other -> other.measureDistanceMillis(middleMillis) >= 500 + GAP_MARGIN_MILLIS)) {
        gapStartsBySecond.put(second, gapStartsBySecond.getOrDefault(second - 1, second));
      }
    }
    List<CountedInterval> inGaps =
        intervals.stream()
            .filter(interval -> interval.group().intervalSeconds() == 1)
            .filter(interval -> gapStartsBySecond.containsKey(interval.startSecond()))
            .toList();
    if (inGaps.stream()
            .map(interval -> gapStartsBySecond.get(interval.startSecond()))
            .distinct()
            .count()
        < MIN_AFFECTED_GAP_COUNT) {
      return 0;
    }
    long gapCount = CountedInterval.sumCounts(inGaps);
    double gapRate = (double) gapCount / gapStartsBySecond.size();
    long otherSeconds = endSecond - startSecond - gapStartsBySecond.size();
    return CountedInterval.sumCounts(intervals) - gapCount <= EXCESS_FACTOR * gapRate * otherSeconds
        ? gapRate
        : 0;
  }

  /**
   * Parts are as short as the counts allow, so that repeated bursts leave most of them empty, and
   * independent anomalies do not.
   */
  private int selectPartCount(List<CountedInterval> undisrupted) {
    long intervalSeconds =
        undisrupted.stream()
            .mapToLong(interval -> interval.group().intervalSeconds())
            .max()
            .orElse(1);
    long minPartSeconds = intervalSeconds == 1 ? 1 : INTERVALS_PER_PART * intervalSeconds;
    return Math.clamp(
        Math.min(
            CountedInterval.sumCounts(undisrupted) / MEAN_COUNT_PER_PART,
            (endSecond - startSecond) / minPartSeconds),
        MIN_PART_COUNT,
        MAX_PART_COUNT);
  }

  /** Returns the time near {@code disruption}, or that of its intervals if they are longer. */
  private long measureSeconds(Disruption disruption, List<CountedInterval> assigned) {
    long activeSeconds =
        Math.min(disruption.endMillis() / 1000, endSecond) - disruption.startMillis() / 1000 + 1;
    return Math.max(
        activeSeconds + 2 * MARGIN_SECONDS,
        assigned.getLast().getEndSecond() - assigned.getFirst().startSecond());
  }

  private static List<List<CountedInterval>> splitBursts(List<CountedInterval> intervals) {
    List<List<CountedInterval>> bursts = new ArrayList<>();
    long burstEndSecond = Long.MIN_VALUE;
    for (CountedInterval interval :
        intervals.stream()
            .sorted(Comparator.comparingLong(CountedInterval::startSecond))
            .toList()) {
      if (interval.startSecond() > burstEndSecond + MAX_BURST_GAP_SECONDS) {
        bursts.add(new ArrayList<>());
      }
      bursts.getLast().add(interval);
      burstEndSecond = Math.max(burstEndSecond, interval.getEndSecond());
    }
    return bursts;
  }
}
