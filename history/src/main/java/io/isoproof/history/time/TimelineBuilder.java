package io.isoproof.history.time;

import static java.util.Objects.requireNonNull;

import io.isoproof.history.ClockSample;
import io.isoproof.history.batch.ClockId;
import io.isoproof.history.batch.Handover;
import io.isoproof.history.segment.SegmentSummary;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the spans of a {@link Timeline} from segment summaries. The timeline starts on the clock
 * of the lowest stream's first sample, and leaves a clock at the first handover from it. These
 * choices depend on the streams' contents, not on where segments begin and end. One thread owns an
 * instance.
 */
public final class TimelineBuilder {
  /** How many samples on each side of a clock's last one are searched for a link. */
  public static final int NEIGHBOR_COUNT = 64;

  /** Readings and offsets beyond this magnitude are ignored, so that no time overflows. */
  private static final long MAX_MAGNITUDE = 1L << 60;

  /** A clock continues past an event if it has a reading this much later. */
  private static final long MIN_CONTINUATION_MICROS = 1_000_000;

  /** A growing timeline ends this far behind its newest reading, where handovers may yet arrive. */
  private static final long UNSETTLED_MICROS = 2_000_000;

  /** The samples that follow a segment's rows are settled once a clock is this far past it. */
  private static final long SEGMENT_SETTLE_MICROS =
      UNSETTLED_MICROS + MIN_CONTINUATION_MICROS + 500_000;

  private static final Comparator<Handover> EXIT_ORDER =
      Comparator.comparingLong((Handover exit) -> exit.from().reading())
          .thenComparingInt(exit -> exit.from().stream());

  private static final Comparator<Handover> RELAY_ORDER =
      Comparator.comparingLong((Handover exit) -> exit.to().reading())
          .thenComparing(EXIT_ORDER.reversed());

  private final SampleReader sampleReader;
  private final Map<ClockId, ClockState> clocks = new HashMap<>();

  /** The clocks whose neighbors end where their stream ends so far. */
  private final Set<ClockState> clocksWithShortWindow = new HashSet<>();

  private @Nullable ClockSample firstSample;

  private static final class ClockState {
    final NavigableMap<Long, List<Handover>> handoversByReading = new TreeMap<>();
    final List<Handover> relayedHandovers = new ArrayList<>();
    @Nullable ClockSample lastSample;
    int lastSegmentIndex;

    /** The samples around {@code lastSample}, or null if they must be read again. */
    @Nullable List<ClockSample> neighbors;

    long getLastReading() {
      return lastSample == null ? -MAX_MAGNITUDE : lastSample.reading();
    }
  }

  /** Reads samples that summaries do not hold. */
  @FunctionalInterface
  public interface SampleReader {
    /** Returns {@code sample} and its neighbors in its stream, in recorded order. */
    List<ClockSample> readSamplesAround(int segmentIndex, ClockSample sample);
  }

  public TimelineBuilder(SampleReader sampleReader) {
    this.sampleReader = sampleReader;
  }

  /** Adds the next segment of the history. */
  public void addSegment(int segmentIndex, SegmentSummary summary) {
    for (ClockState clock : clocksWithShortWindow) {
      if (summary.findStreamIndex(requireNonNull(clock.lastSample).stream()) >= 0) {
        clock.neighbors = null;
      }
    }
    clocksWithShortWindow.removeIf(clock -> clock.neighbors == null);
    ClockSample first = summary.firstSample();
    if (first != null && (firstSample == null || first.stream() < firstSample.stream())) {
      firstSample = first;
    }
    for (ClockSample sample : summary.lastSamples()) {
      ClockState clock = getClockState(ClockId.of(sample));
      if (isInRange(sample.reading())
          && (clock.lastSample == null || sample.isAfter(clock.lastSample))) {
        clock.lastSample = sample;
        clock.lastSegmentIndex = segmentIndex;
        clock.neighbors = null;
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
    if (firstSample == null) {
      return Timeline.EMPTY;
    }
    List<Timeline.Span> spans = new ArrayList<>();
    Timeline.Span span =
        new Timeline.Span(ClockId.of(firstSample), -MAX_MAGNITUDE, -MAX_MAGNITUDE, 0, null);
    for (Handover exit = findExit(span, complete); exit != null; exit = findExit(span, complete)) {
      spans.add(span.withHigh(exit.from().reading()));
      long low = exit.to().reading();
      long offset = exit.from().reading() + span.offset() - low;
      span = new Timeline.Span(ClockId.of(exit.to()), low, low, offset, exit);
    }
    long settledReading = getClockState(span.clock()).getLastReading() - UNSETTLED_MICROS;
    spans.add(span.withHigh(complete ? MAX_MAGNITUDE : Math.max(span.high(), settledReading)));
    return new Timeline(spans);
  }

  private @Nullable Handover findExit(Timeline.Span span, boolean complete) {
    Handover recorded = findRecordedExit(span);
    if (recorded == null) {
      Handover derived = deriveExit(span);
      return derived != null ? derived : findRelayedExit(span, complete);
    }
    return complete || getRemainingMicros(recorded.to()) > MIN_CONTINUATION_MICROS
        ? recorded
        : null;
  }

  private @Nullable Handover findRecordedExit(Timeline.Span span) {
    for (List<Handover> exits :
        getClockState(span.clock()).handoversByReading.tailMap(span.low(), false).values()) {
      Optional<Handover> first =
          exits.stream().filter(exit -> isUsableExit(span, exit)).min(EXIT_ORDER);
      if (first.isPresent()) {
        return first.get();
      }
    }
    return null;
  }

  /**
   * Searches the last samples of the span's clock for a link to a clock that continues past it. No
   * stream records a handover if the workers die with the recorder, or if all recorders restart
   * together.
   */
  private @Nullable Handover deriveExit(Timeline.Span span) {
    ClockState clock = getClockState(span.clock());
    if (clock.lastSample == null) {
      return null;
    }
    if (clock.neighbors == null) {
      clock.neighbors =
          List.copyOf(sampleReader.readSamplesAround(clock.lastSegmentIndex, clock.lastSample));
      if (clock.neighbors.size() - clock.neighbors.indexOf(clock.lastSample) < NEIGHBOR_COUNT) {
        clocksWithShortWindow.add(clock);
      }
    }
    Deque<ClockSample> origins = new ArrayDeque<>();
    List<Handover> exits = new ArrayList<>();
    for (ClockSample sample : clock.neighbors) {
      if (ClockId.of(sample).equals(span.clock())) {
        origins.addLast(sample);
        continue;
      }
      for (ClockSample origin : origins.reversed()) {
        if (getRemainingMicros(sample) <= getRemainingMicros(origin) + MIN_CONTINUATION_MICROS) {
          break;
        }
        Handover exit = new Handover(origin, sample);
        if (isUsableExit(span, exit)) {
          exits.add(exit);
          origins.clear();
          break;
        }
      }
    }
    return exits.stream().max(EXIT_ORDER).orElse(null);
  }

  /**
   * Returns a link through a recorder's disk, which is the only kind if all workers and all
   * recorders died together. The lowest stream started first, so it selects the next clock.
   */
  private @Nullable Handover findRelayedExit(Timeline.Span span, boolean complete) {
    List<Handover> exits =
        getClockState(span.clock()).relayedHandovers.stream()
            .filter(exit -> isUsableExit(span, exit) && leavesStoppedClock(exit, complete))
            .toList();
    return exits.stream()
        .map(Handover::to)
        .min(Comparator.comparingInt(ClockSample::stream).thenComparingInt(ClockSample::recorder))
        .flatMap(
            next -> exits.stream().filter(exit -> exit.to().hasSameClock(next)).min(RELAY_ORDER))
        .orElse(null);
  }

  /**
   * A recorder also relays old readings of clocks that still run, which must not end their span.
   */
  private boolean leavesStoppedClock(Handover exit, boolean complete) {
    long skippedMicros = getRemainingMicros(exit.from());
    return skippedMicros < UNSETTLED_MICROS
        && getRemainingMicros(exit.to()) > skippedMicros + (complete ? 0 : UNSETTLED_MICROS);
  }

  private static boolean isUsableExit(Timeline.Span span, Handover exit) {
    long reading = exit.from().reading();
    return exit.isOrdered()
        && reading > span.low()
        && isInRange(reading)
        && isInRange(reading + span.offset())
        && isInRange(exit.to().reading());
  }

  private static boolean isInRange(long value) {
    return -MAX_MAGNITUDE < value && value < MAX_MAGNITUDE;
  }

  /** Returns how far the clock of {@code sample} is known to have run after it. */
  private long getRemainingMicros(ClockSample sample) {
    return getClockState(ClockId.of(sample)).getLastReading() - sample.reading();
  }

  private ClockState getClockState(ClockId clock) {
    return clocks.computeIfAbsent(clock, _ -> new ClockState());
  }
}
