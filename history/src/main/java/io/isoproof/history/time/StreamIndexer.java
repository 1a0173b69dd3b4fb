package io.isoproof.history.time;

import io.isoproof.history.ClockSample;
import io.isoproof.history.batch.ClockId;
import io.isoproof.history.batch.Handover;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Adds the links and the weights of one stream's samples to each {@link ClockIndex}. A sample's
 * weight is the number of recorders that the stream reaches, so that the majority side of a
 * partition has more weight at equal sample rates. One thread at a time uses an instance.
 */
final class StreamIndexer {
  /** The stream reaches a clock for this long after a sample of it. */
  private static final long REACHABLE_MICROS = 500_000;

  /**
   * A clock starts no link once the stream has this many later samples of other clocks. A path
   * through those clocks orders more.
   */
  private static final int MAX_SKIPPED_SAMPLE_COUNT = 64;

  /** Bounds the number of pairs if a malformed history has more recorders than any run. */
  private static final int MAX_CLOCK_COUNT = 32;

  private final Function<ClockId, ClockIndex> indexProvider;

  /** The last two incarnations of each recorder, oldest first. */
  private final List<SampledClock> clocks = new ArrayList<>();

  private static final class SampledClock {
    final ClockIndex index;
    final List<ClockPair> incomingPairs = new ArrayList<>();
    ClockSample lastSample;

    /** The number of the stream's samples after {@code lastSample}. */
    long laterSampleCount;

    /** The weight that {@code index} lacks in the bucket of {@code lastSample}. */
    long pendingWeight;

    /** The recorders that the stream reached at each of the samples of {@code pendingWeight}. */
    int pendingRecorderMask = -1;

    SampledClock(ClockIndex index, ClockSample firstSample) {
      this.index = index;
      lastSample = firstSample;
    }

    void addSample(ClockSample sample) {
      if (ClockIndex.getBucket(sample.reading()) != ClockIndex.getBucket(lastSample.reading())) {
        flushWeight();
      }
      lastSample = sample;
      laterSampleCount = 0;
      int recorderMask = 1 << sample.recorder();
      for (ClockPair pair : incomingPairs) {
        if (pair.origin.laterSampleCount++ < MAX_SKIPPED_SAMPLE_COUNT) {
          pair.addTargetSample(sample);
        }
        if (sample.receiveStamp() - pair.origin.lastSample.receiveStamp() < REACHABLE_MICROS) {
          recorderMask |= 1 << pair.origin.lastSample.recorder();
        }
      }
      pendingWeight += Integer.bitCount(recorderMask);
      pendingRecorderMask &= recorderMask;
    }

    void flushWeight() {
      index.addSamples(
          ClockIndex.getBucket(lastSample.reading()), pendingWeight, pendingRecorderMask);
      pendingRecorderMask = -1;
      pendingWeight = 0;
    }
  }

  /** The links from {@code origin} to one other clock. A sample starts at most one of them. */
  private static final class ClockPair {
    final SampledClock origin;
    @Nullable ClockSample linkedSample;

    /** An older sample of the origin, for a target whose round trips overlap the origin's last. */
    @Nullable ClockSample unlinkedSample;

    /** The last link that the index lacks. The two readings belong to the first such link. */
    @Nullable Handover pendingLink;

    long firstOriginReading;
    long firstTargetReading;
    long lastLinkedPeriod = Long.MIN_VALUE;

    ClockPair(SampledClock origin) {
      this.origin = origin;
    }

    void addTargetSample(ClockSample target) {
      ClockSample latest = origin.lastSample;
      if (latest.equals(linkedSample)) {
        return;
      }
      if (tryAddLink(latest, target)) {
        unlinkedSample = null;
      } else if (unlinkedSample == null || tryAddLink(unlinkedSample, target)) {
        unlinkedSample = latest;
      }
    }

    boolean tryAddLink(ClockSample from, ClockSample to) {
      Handover link = new Handover(from, to);
      if (!link.isOrdered()) {
        return false;
      }
      long durationMicros = to.receiveStamp() - from.sendStamp();
      long period = ClockIndex.getPeriod(from.reading());
      if (period != lastLinkedPeriod && durationMicros < REACHABLE_MICROS) {
        origin.index.addPeriodicLink(link);
        lastLinkedPeriod = period;
      }
      long originReading = from.reading() + durationMicros;
      if (pendingLink == null
          || to.reading() - pendingLink.to().reading() > LinkRange.MAX_GAP_MICROS) {
        flushLinks();
        firstOriginReading = originReading;
        firstTargetReading = to.reading();
      }
      firstOriginReading = Math.min(firstOriginReading, originReading);
      pendingLink = link;
      linkedSample = from;
      return true;
    }

    void flushLinks() {
      if (pendingLink != null) {
        origin.index.addLinkRange(
            new LinkRange(
                firstOriginReading, firstTargetReading, pendingLink.to().reading(), pendingLink));
        pendingLink = null;
      }
    }
  }

  StreamIndexer(Function<ClockId, ClockIndex> indexProvider) {
    this.indexProvider = indexProvider;
  }

  /** Indexes the stream's next {@code samples}, which are in recorded order. */
  void addSamples(List<ClockSample> samples) {
    for (ClockSample sample : samples) {
      if (TimelineBuilder.isInRange(sample.reading())) {
        getSampledClock(sample).addSample(sample);
      }
    }
    flushClocks();
  }

  private void flushClocks() {
    for (SampledClock clock : clocks) {
      clock.flushWeight();
      clock.incomingPairs.forEach(ClockPair::flushLinks);
    }
  }

  private SampledClock getSampledClock(ClockSample sample) {
    for (SampledClock clock : clocks) {
      if (clock.lastSample.hasSameClock(sample)) {
        return clock;
      }
    }
    List<SampledClock> incarnations =
        clocks.stream().filter(clock -> clock.lastSample.recorder() == sample.recorder()).toList();
    if (incarnations.size() > 1) {
      removeClock(incarnations.getFirst());
    } else if (clocks.size() == MAX_CLOCK_COUNT) {
      removeClock(clocks.getFirst());
    }
    SampledClock added = new SampledClock(indexProvider.apply(ClockId.of(sample)), sample);
    for (SampledClock clock : clocks) {
      clock.incomingPairs.add(new ClockPair(added));
      added.incomingPairs.add(new ClockPair(clock));
    }
    clocks.add(added);
    return added;
  }

  private void removeClock(SampledClock removed) {
    flushClocks();
    clocks.remove(removed);
    clocks.forEach(clock -> clock.incomingPairs.removeIf(pair -> pair.origin.equals(removed)));
  }
}
