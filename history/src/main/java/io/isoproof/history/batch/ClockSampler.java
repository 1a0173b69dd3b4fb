package io.isoproof.history.batch;

import io.isoproof.history.ClockSample;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Selects which of a stream's round trips are recorded, and records a {@link Handover} when one
 * recorder clock stops, or gives only late samples, while another goes on. Omitting a sample only
 * widens real-time intervals, so no choice made here affects soundness. The lock that guards the
 * encoder guards this instance.
 */
public final class ClockSampler {
  /** Each end of a transaction's real-time interval widens by at most about this much. */
  public static final long SAMPLE_INTERVAL_MICROS = 10_000;

  /** Stamps are rounded outward to 128 microseconds, which halves a sample's size in a segment. */
  private static final long ROUNDING_MASK = 127;

  /** A clock has stopped once another has given this many samples since its last one. */
  private static final int HANDOVER_SAMPLE_COUNT = 8;

  /** The timeline orders nothing during a handover, so longer ones are not recorded. */
  private static final long MAX_HANDOVER_MICROS = 500_000;

  /** A sample is late if a message that was sent this much later has already given a sample. */
  private static final long MAX_LAG_MICROS = 10_000;

  private final BatchEncoder encoder;
  private final List<ClockState> clocks = new ArrayList<>();
  private final Map<Integer, Relay> pendingRelaysByRecorder = new HashMap<>();
  private long latestSendStamp = Long.MIN_VALUE;

  private record Relay(List<ClockSample> storedSamples, long receiveStamp) {}

  private enum Progress {
    /** The last sample was not late. */
    RUNNING,
    /** The clock has stopped, and no handover from it is recorded. */
    STOPPED,
    /** The clock gives late samples, and the next handover starts at one of them. */
    SLOW,
    HANDED_OVER
  }

  /** One recorder incarnation. */
  private static final class ClockState {
    /** The most recent samples at which a handover may start or end, oldest first. */
    final ArrayDeque<ClockSample> samples = new ArrayDeque<>();

    ClockSample lastSample;
    Progress progress = Progress.STOPPED;

    ClockState(ClockSample firstSample) {
      lastSample = firstSample;
    }

    boolean needsHandover() {
      return progress == Progress.RUNNING || progress == Progress.SLOW;
    }
  }

  public ClockSampler(BatchEncoder encoder) {
    this.encoder = encoder;
  }

  /**
   * Adds {@code measured} to the encoder unless its clock was sampled recently or has not advanced.
   * Call this for every reply, in order of arrival.
   */
  public void offerSample(ClockSample measured) {
    ClockSample sample =
        new ClockSample(
            measured.stream(),
            measured.recorder(),
            measured.incarnation(),
            measured.sendStamp() & ~ROUNDING_MASK,
            measured.reading() & ~ROUNDING_MASK,
            measured.receiveStamp() | ROUNDING_MASK);
    ClockState clock = findClockState(sample);
    if (clock == null) {
      clock = addClockState(sample);
    } else if (sample.sendStamp() - clock.lastSample.sendStamp() < SAMPLE_INTERVAL_MICROS
        || sample.reading() <= clock.lastSample.reading()) {
      return;
    }
    encoder.addClockSample(sample);
    clock.lastSample = sample;
    boolean endsRelayedHandover = addRelayedHandoversTo(sample);
    if (!isLate(sample, clock)) {
      latestSendStamp = Math.max(latestSendStamp, sample.sendStamp());
      clock.progress = Progress.RUNNING;
      clock.samples.addLast(sample);
      if (clock.samples.size() == HANDOVER_SAMPLE_COUNT) {
        addHandoversTo(clock.samples.removeFirst());
      }
    } else if (endsRelayedHandover) {
      // The timeline may enter the clock here, so it needs an exit at a later sample.
      clock.progress = Progress.STOPPED;
    } else if (clock.progress == Progress.STOPPED) {
      clock.progress = Progress.SLOW;
      clock.samples.clear();
      clock.samples.addLast(sample);
    }
  }

  /** The limit is lower for a clock that does not run, so that no constant lag alternates. */
  private boolean isLate(ClockSample sample, ClockState clock) {
    long maxLagMicros = clock.progress == Progress.RUNNING ? MAX_LAG_MICROS : 0;
    return sample.sendStamp() + maxLagMicros < latestSendStamp;
  }

  /**
   * Records a handover from each of {@code storedSamples}, which {@code recorder} sent from its
   * disk, to that recorder's next sample.
   */
  public void offerStoredSamples(int recorder, List<ClockSample> storedSamples, long receiveStamp) {
    pendingRelaysByRecorder.put(recorder, new Relay(storedSamples, receiveStamp));
  }

  /** Returns whether {@code successor} is the sample that stored samples waited for. */
  private boolean addRelayedHandoversTo(ClockSample successor) {
    Relay relay = pendingRelaysByRecorder.get(successor.recorder());
    if (relay == null || relay.receiveStamp() >= successor.sendStamp()) {
      return false;
    }
    pendingRelaysByRecorder.remove(successor.recorder());
    for (ClockSample stored : relay.storedSamples()) {
      encoder.addHandover(Handover.createRelayed(stored, relay.receiveStamp(), successor));
    }
    return true;
  }

  /** Hands over from each clock whose last usable sample precedes {@code successor}. */
  private void addHandoversTo(ClockSample successor) {
    for (ClockState clock : clocks) {
      if (!clock.needsHandover()) {
        continue;
      }
      ClockSample origin = clock.samples.getLast();
      Handover handover = new Handover(origin, successor);
      if (handover.isOrdered()) {
        // A slow clock orders nothing within its round trip, with or without a handover.
        long startStamp =
            clock.progress == Progress.SLOW ? origin.receiveStamp() : origin.sendStamp();
        clock.progress = Progress.STOPPED;
        if (successor.receiveStamp() - startStamp <= MAX_HANDOVER_MICROS) {
          encoder.addHandover(handover);
          clock.progress = Progress.HANDED_OVER;
        }
      }
    }
  }

  private @Nullable ClockState findClockState(ClockSample sample) {
    for (ClockState clock : clocks) {
      if (clock.lastSample.hasSameClock(sample)) {
        return clock;
      }
    }
    return null;
  }

  private ClockState addClockState(ClockSample firstSample) {
    clocks.removeIf(
        clock -> !clock.needsHandover() && clock.lastSample.recorder() == firstSample.recorder());
    ClockState clock = new ClockState(firstSample);
    clocks.add(clock);
    return clock;
  }
}
