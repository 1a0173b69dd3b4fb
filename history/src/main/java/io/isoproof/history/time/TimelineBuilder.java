package io.isoproof.history.time;

import io.isoproof.history.ClockSample;
import io.isoproof.history.batch.ClockId;
import io.isoproof.history.batch.Handover;
import io.isoproof.history.segment.SegmentSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the spans of a {@link Timeline}. The timeline starts on the clock of the lowest stream's
 * first sample, and by default leaves a clock at the first handover from it. It avoids a clock that
 * only some streams reach. Where it has no link to some clock for a while, as in a partition, it
 * can order only one side, and takes the one whose samples have more weight. These choices depend
 * on the streams' contents, not on where segments begin and end. None affects soundness, which
 * {@link #isUsableExit} ensures. One thread owns an instance.
 */
public final class TimelineBuilder {
  /** Readings and offsets beyond this magnitude are ignored, so that no time overflows. */
  static final long MAX_MAGNITUDE = 1L << 60;

  /** A clock continues past an event if it has a reading this much later. */
  private static final long MIN_CONTINUATION_MICROS = 1_000_000;

  /** A growing timeline ends this far behind its newest reading, where handovers may yet arrive. */
  private static final long UNSETTLED_MICROS = 2_000_000;

  /** The samples that follow a segment's rows are settled once a clock is this far past it. */
  private static final long SEGMENT_SETTLE_MICROS =
      UNSETTLED_MICROS + MIN_CONTINUATION_MICROS + 500_000;

  /** Another clock must exceed this multiple of the timeline's weight, so that ties are stable. */
  private static final double MIN_WEIGHT_RATIO = 1.25;

  private static final Comparator<Handover> EXIT_ORDER =
      Comparator.comparingLong((Handover exit) -> exit.from().reading())
          .thenComparingInt(exit -> exit.from().stream());

  private static final Comparator<Handover> RELAY_ORDER =
      Comparator.comparingLong((Handover exit) -> exit.to().reading())
          .thenComparing(EXIT_ORDER.reversed());

  private final Map<ClockId, ClockState> clocks = new ConcurrentHashMap<>();
  private final Map<Integer, StreamIndexer> indexersByStream = new HashMap<>();
  private final Map<StreamIndexer, List<List<ClockSample>>> pendingSamples = new HashMap<>();
  private @Nullable ClockSample firstSample;

  private static final class ClockState {
    final NavigableMap<Long, List<Handover>> handoversByReading = new TreeMap<>();
    final List<Handover> relayedHandovers = new ArrayList<>();
    final ClockIndex index = new ClockIndex();
    long lastReading = -MAX_MAGNITUDE;
  }

  /**
   * Adds the next segment of the history. It keeps the samples until {@link #indexSamples}.
   *
   * @param sampleReader returns the segment's samples for a stream index, in recorded order
   */
  public void addSegment(SegmentSummary summary, IntFunction<List<ClockSample>> sampleReader) {
    for (int streamIndex = 0; streamIndex < summary.ranges().size(); streamIndex++) {
      StreamIndexer indexer =
          indexersByStream.computeIfAbsent(
              summary.ranges().get(streamIndex).stream(),
              _ -> new StreamIndexer(clock -> getClockState(clock).index));
      pendingSamples
          .computeIfAbsent(indexer, _ -> new ArrayList<>())
          .add(sampleReader.apply(streamIndex));
    }
    ClockSample first = summary.firstSample();
    if (first != null && (firstSample == null || first.stream() < firstSample.stream())) {
      firstSample = first;
    }
    for (ClockSample sample : summary.lastSamples()) {
      ClockState clock = getClockState(ClockId.of(sample));
      if (isInRange(sample.reading())) {
        clock.lastReading = Math.max(clock.lastReading, sample.reading());
      }
    }
    for (Handover handover : summary.handovers()) {
      ClockState clock = getClockState(ClockId.of(handover.from()));
      if (handover.isRelayed()) {
        clock.relayedHandovers.add(handover);
      } else {
        clock
            .handoversByReading
            .computeIfAbsent(handover.from().reading(), _ -> new ArrayList<>(1))
            .add(handover);
      }
    }
  }

  /** Indexes the samples of the added segments, in parallel by stream. */
  public void indexSamples() {
    List.copyOf(pendingSamples.entrySet()).parallelStream()
        .forEach(entry -> entry.getValue().forEach(entry.getKey()::addSamples));
    pendingSamples.clear();
  }

  /** Returns whether {@link #buildTimeline} reaches past all rows of a growing run's segment. */
  public boolean isSettled(SegmentSummary summary) {
    return summary.lastSamples().stream()
        .anyMatch(sample -> getRemainingMicros(sample) > SEGMENT_SETTLE_MICROS);
  }

  /**
   * Returns the timeline of the segments added so far. It usually extends the one returned before,
   * but a late stream can change any span.
   *
   * @param complete whether all segments have been added
   */
  public Timeline buildTimeline(boolean complete) {
    indexSamples();
    if (firstSample == null) {
      return Timeline.EMPTY;
    }
    List<Timeline.Span> spans = new ArrayList<>();
    Timeline.Span span =
        new Timeline.Span(ClockId.of(firstSample), -MAX_MAGNITUDE, -MAX_MAGNITUDE, 0, null);
    for (Handover exit = findExit(span, complete); exit != null; exit = findExit(span, complete)) {
      spans.add(span.withHigh(exit.from().reading()));
      span = span.createSuccessor(exit);
    }
    long settledReading = getClockState(span.clock()).lastReading - UNSETTLED_MICROS;
    spans.add(span.withHigh(complete ? MAX_MAGNITUDE : Math.max(span.high(), settledReading)));
    return new Timeline(spans);
  }

  private @Nullable Handover findExit(Timeline.Span span, boolean complete) {
    Handover exit =
        findDefaultExit(
            span,
            recorded ->
                !servesMoreStreams(recorded.from(), recorded.to())
                    && !hasMoreWeight(recorded.from(), recorded.from(), span, recorded, complete),
            complete);
    ClockIndex index = getClockState(span.clock()).index;
    exit =
        index
            .streamPeriodicLinks(span.low(), exit == null ? MAX_MAGNITUDE : exit.from().reading())
            .filter(link -> isUsableExit(span, link) && servesMoreStreams(link.to(), link.from()))
            .findFirst()
            .orElse(exit);
    for (Handover link : index.listLastLinks()) {
      if (isUsableExit(span, link)
          && (exit == null || link.from().reading() <= exit.from().reading())
          && hasMoreWeight(link.from(), link.to(), span, exit, complete)) {
        exit = link;
      }
    }
    return exit;
  }

  /**
   * Returns whether, after two samples of about the same time, the streams that reach the clock of
   * {@code sample} are a strict superset of those that reach the clock of {@code other}.
   */
  private boolean servesMoreStreams(ClockSample sample, ClockSample other) {
    return getReachability(sample, other.recorder()) == ClockIndex.Reachability.NOT_ALL_STREAMS
        && getReachability(other, sample.recorder()) == ClockIndex.Reachability.ALL_STREAMS;
  }

  private ClockIndex.Reachability getReachability(ClockSample sample, int recorder) {
    return getClockState(ClockId.of(sample)).index.getReachability(sample.reading(), recorder);
  }

  /**
   * Returns whether the clock of {@code alternative} has more weight after that sample than the
   * timeline has after {@code origin}, until the timeline next has a link to that clock. The
   * timeline leaves {@code firstSpan} at {@code firstExit}, and later spans at their default exits.
   */
  private boolean hasMoreWeight(
      ClockSample origin,
      ClockSample alternative,
      Timeline.Span firstSpan,
      @Nullable Handover firstExit,
      boolean complete) {
    ClockId target = ClockId.of(alternative);
    long remainingMicros = getRemainingMicros(alternative);
    long endReading = getClockState(target).lastReading;
    // Counted from the alternative's reading, which can be much later than the origin's.
    long elapsedMicros =
        Math.clamp(origin.sendStamp() - alternative.receiveStamp(), -MAX_MAGNITUDE, 0);
    long timelineWeight = 0;
    Timeline.Span span = firstSpan;
    Handover exit = firstExit;
    long low = origin.reading();
    while (elapsedMicros < remainingMicros) {
      ClockIndex index = getClockState(span.clock()).index;
      long high = exit == null ? MAX_MAGNITUDE : exit.from().reading();
      LinkRange range = index.findNextRange(low, target, alternative.reading());
      if (range != null && range.firstOriginReading() <= high) {
        timelineWeight += index.sumWeights(low, range.firstOriginReading(), Long.MAX_VALUE);
        endReading = Math.max(range.firstTargetReading(), alternative.reading() + elapsedMicros);
        break;
      }
      long spanMicros = Math.min(high - low, remainingMicros - elapsedMicros);
      timelineWeight += index.sumWeights(low, low + spanMicros, Long.MAX_VALUE);
      elapsedMicros += spanMicros;
      if (exit == null) {
        break;
      }
      span = span.createSuccessor(exit);
      low = span.low();
      if (span.clock().equals(target)) {
        endReading = low;
        break;
      }
      exit = findDefaultExit(span, _ -> true, complete);
    }
    long limit = (long) (timelineWeight * MIN_WEIGHT_RATIO);
    return endReading - alternative.reading() > MIN_CONTINUATION_MICROS
        && getClockState(target).index.sumWeights(alternative.reading(), endReading, limit) > limit;
  }

  private @Nullable Handover findDefaultExit(
      Timeline.Span span, Predicate<Handover> recordedFilter, boolean complete) {
    Handover recorded = findRecordedExit(span, recordedFilter);
    if (recorded == null) {
      Handover derived = deriveExit(span);
      return derived != null ? derived : findRelayedExit(span, complete);
    }
    return complete || getRemainingMicros(recorded.to()) > MIN_CONTINUATION_MICROS
        ? recorded
        : null;
  }

  private @Nullable Handover findRecordedExit(Timeline.Span span, Predicate<Handover> filter) {
    for (List<Handover> exits :
        getClockState(span.clock()).handoversByReading.tailMap(span.low(), false).values()) {
      Optional<Handover> first =
          exits.stream().filter(exit -> isUsableExit(span, exit)).filter(filter).min(EXIT_ORDER);
      if (first.isPresent()) {
        return first.get();
      }
    }
    return null;
  }

  /**
   * Returns a link from the last samples of the span's clock to a clock that continues past it. No
   * stream records a handover if the workers die with the recorder, or if all recorders restart
   * together.
   */
  private @Nullable Handover deriveExit(Timeline.Span span) {
    for (Handover link : getClockState(span.clock()).index.listLastLinks()) {
      if (isUsableExit(span, link) && leavesStoppedClock(link, MIN_CONTINUATION_MICROS)) {
        return link;
      }
    }
    return null;
  }

  /**
   * Returns a link through a recorder's disk, which is the only kind if all workers and all
   * recorders died together. The lowest stream started first, so its earliest reply selects the
   * next clock.
   */
  private @Nullable Handover findRelayedExit(Timeline.Span span, boolean complete) {
    List<Handover> exits =
        getClockState(span.clock()).relayedHandovers.stream()
            .filter(
                exit ->
                    isUsableExit(span, exit)
                        && leavesStoppedClock(exit, complete ? 0 : UNSETTLED_MICROS))
            .toList();
    return exits.stream()
        .map(Handover::to)
        .min(
            Comparator.comparingInt(ClockSample::stream)
                .thenComparingLong(ClockSample::receiveStamp)
                .thenComparingInt(ClockSample::recorder))
        .flatMap(
            next -> exits.stream().filter(exit -> exit.to().hasSameClock(next)).min(RELAY_ORDER))
        .orElse(null);
  }

  /** Links and relayed handovers also start at old readings of clocks that still run. */
  private boolean leavesStoppedClock(Handover exit, long minContinuationMicros) {
    long skippedMicros = getRemainingMicros(exit.from());
    return skippedMicros < UNSETTLED_MICROS
        && getRemainingMicros(exit.to()) > skippedMicros + minContinuationMicros;
  }

  private static boolean isUsableExit(Timeline.Span span, Handover exit) {
    long reading = exit.from().reading();
    return exit.isOrdered()
        && reading > span.low()
        && isInRange(reading)
        && isInRange(reading + span.offset())
        && isInRange(exit.to().reading());
  }

  static boolean isInRange(long value) {
    return -MAX_MAGNITUDE < value && value < MAX_MAGNITUDE;
  }

  /** Returns how far the clock of {@code sample} is known to have run after it. */
  private long getRemainingMicros(ClockSample sample) {
    return getClockState(ClockId.of(sample)).lastReading - sample.reading();
  }

  private ClockState getClockState(ClockId clock) {
    return clocks.computeIfAbsent(clock, _ -> new ClockState());
  }
}
