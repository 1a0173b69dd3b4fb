package io.isoproof.history.time;

import io.isoproof.history.ClockEvidence;
import io.isoproof.history.ClockSample;
import io.isoproof.history.batch.ClockId;
import io.isoproof.history.batch.Handover;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of spans, each an open interval of the readings of one recorder clock, joined by
 * handovers. If one sample has a lower time than another, its reading was taken earlier, whatever
 * the clocks did. The intervals are open because equal readings prove no order. Immutable.
 */
public final class Timeline {
  /** The time of a sample that is in no span. */
  public static final long NO_TIME = Long.MIN_VALUE;

  /** A timeline that orders nothing. */
  public static final Timeline EMPTY = new Timeline(List.of());

  private final List<Span> spans;
  private final Map<ClockId, List<Span>> spansByClock;

  /**
   * The readings of {@code clock} in {@code (low, high)}, whose times are {@code reading + offset}.
   *
   * @param entry the handover from the previous span, or null for the first span
   */
  record Span(ClockId clock, long low, long high, long offset, @Nullable Handover entry) {
    Span withHigh(long newHigh) {
      return new Span(clock, low, newHigh, offset, entry);
    }

    /** Returns the empty span that follows this one at {@code exit}. */
    Span createSuccessor(Handover exit) {
      long nextLow = exit.to().reading();
      long nextOffset = exit.from().reading() + offset - nextLow;
      return new Span(ClockId.of(exit.to()), nextLow, nextLow, nextOffset, exit);
    }
  }

  Timeline(List<Span> spans) {
    this.spans = List.copyOf(spans);
    spansByClock = spans.stream().collect(Collectors.groupingBy(Span::clock));
  }

  /** Returns the timeline whose times are the readings of {@code clock}. */
  public static Timeline createForClock(ClockId clock) {
    return new Timeline(
        List.of(
            new Span(
                clock, -TimelineBuilder.MAX_MAGNITUDE, TimelineBuilder.MAX_MAGNITUDE, 0, null)));
  }

  public int getSpanCount() {
    return spans.size();
  }

  /** Returns whether the two timelines give every sample the same time. */
  public boolean hasSameSpans(Timeline other) {
    return spans.equals(other.spans);
  }

  /**
   * Returns the least time that {@code next} assigns differently, or empty if it only extends this
   * timeline.
   */
  public OptionalLong findDivergence(Timeline next) {
    long commonEnd = Long.MIN_VALUE;
    for (int index = 0; index < spans.size(); index++) {
      Span span = spans.get(index);
      Span other = index < next.spans.size() ? next.spans.get(index) : null;
      if (other == null || !span.withHigh(other.high()).equals(other)) {
        return OptionalLong.of(commonEnd);
      }
      commonEnd = Math.min(span.high(), other.high()) + span.offset();
      if (other.high() < span.high()) {
        return OptionalLong.of(commonEnd);
      }
    }
    return OptionalLong.empty();
  }

  /** Returns the time of the reading of {@code sample}, or {@link #NO_TIME}. */
  public long getTime(ClockSample sample) {
    return getTime(ClockId.of(sample), sample.reading());
  }

  /** Returns the time of a reading of {@code clock}, or {@link #NO_TIME}. */
  public long getTime(ClockId clock, long reading) {
    List<Span> candidates = spansByClock.getOrDefault(clock, List.of());
    int low = 0;
    int high = candidates.size() - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      Span span = candidates.get(middle);
      if (reading <= span.low()) {
        high = middle - 1;
      } else if (reading >= span.high()) {
        low = middle + 1;
      } else {
        return reading + span.offset();
      }
    }
    return NO_TIME;
  }

  /** Returns whether any reading of {@code clock} may have a time. */
  public boolean usesClock(ClockId clock) {
    return spansByClock.containsKey(clock);
  }

  /** Returns the sample for which {@link #getTime} returned {@code time}. */
  ClockSample createSample(int stream, long sendStamp, long time, long receiveStamp) {
    Span span =
        spans.stream()
            .filter(candidate -> time - candidate.offset() < candidate.high())
            .findFirst()
            .orElseThrow();
    return new ClockSample(
        stream,
        span.clock().recorder(),
        span.clock().incarnation(),
        sendStamp,
        time - span.offset(),
        receiveStamp);
  }

  /** Returns the messages that order two samples, of which {@code earlier} has the lower time. */
  public ClockEvidence.MessageChain buildChain(ClockSample earlier, ClockSample later) {
    long earlierTime = getTime(earlier);
    long laterTime = getTime(later);
    List<ClockSample> samples = new ArrayList<>();
    samples.add(earlier);
    for (Span span : spans) {
      Handover entry = span.entry();
      long entryTime = span.low() + span.offset();
      if (entry != null && earlierTime < entryTime && entryTime < laterTime) {
        samples.add(entry.from());
        samples.add(entry.to());
      }
    }
    samples.add(later);
    return new ClockEvidence.MessageChain(List.copyOf(samples));
  }
}
