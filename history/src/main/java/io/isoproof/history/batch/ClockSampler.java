package io.isoproof.history.batch;

import io.isoproof.history.ClockSample;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Selects which of a stream's round trips are recorded, and records a {@link Handover} when one
 * recorder clock stops while another goes on. Omitting a sample only widens real-time intervals, so
 * no choice made here affects soundness. The lock that guards the encoder guards this instance.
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

  private final BatchEncoder encoder;
  private final List<ClockState> clocks = new ArrayList<>();
  private final Map<Integer, Relay> pendingRelaysByRecorder = new HashMap<>();

  private record Relay(List<ClockSample> storedSamples, long receiveStamp) {}

  /** The most recent recorded samples of one recorder incarnation, oldest first. */
  private static final class ClockState {
    final ArrayDeque<ClockSample> samples = new ArrayDeque<>();
    boolean stopped;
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
    ClockState clock = getClockState(sample);
    ClockSample previous = clock.samples.peekLast();
    if (previous != null
        && (sample.sendStamp() - previous.sendStamp() < SAMPLE_INTERVAL_MICROS
            || sample.reading() <= previous.reading())) {
      return;
    }
    encoder.addClockSample(sample);
    addRelayedHandoversTo(sample);
    clock.stopped = false;
    clock.samples.addLast(sample);
    if (clock.samples.size() == HANDOVER_SAMPLE_COUNT) {
      addHandoversTo(clock.samples.removeFirst());
    }
  }

  /**
   * Records a handover from each of {@code storedSamples}, which {@code recorder} sent from its
   * disk, to that recorder's next sample.
   */
  public void offerStoredSamples(int recorder, List<ClockSample> storedSamples, long receiveStamp) {
    pendingRelaysByRecorder.put(recorder, new Relay(storedSamples, receiveStamp));
  }

  private void addRelayedHandoversTo(ClockSample successor) {
    Relay relay = pendingRelaysByRecorder.get(successor.recorder());
    if (relay != null && relay.receiveStamp() < successor.sendStamp()) {
      pendingRelaysByRecorder.remove(successor.recorder());
      for (ClockSample stored : relay.storedSamples()) {
        encoder.addHandover(Handover.createRelayed(stored, relay.receiveStamp(), successor));
      }
    }
  }

  /** Hands over from each clock whose last sample precedes {@code successor}. */
  private void addHandoversTo(ClockSample successor) {
    for (ClockState clock : clocks) {
      Handover handover = new Handover(clock.samples.getLast(), successor);
      if (!clock.stopped && handover.isOrdered()) {
        clock.stopped = true;
        if (successor.receiveStamp() - handover.from().sendStamp() <= MAX_HANDOVER_MICROS) {
          encoder.addHandover(handover);
        }
      }
    }
  }

  private ClockState getClockState(ClockSample sample) {
    for (ClockState clock : clocks) {
      if (clock.samples.getLast().hasSameClock(sample)) {
        return clock;
      }
    }
    clocks.removeIf(
        clock -> clock.stopped && clock.samples.getLast().recorder() == sample.recorder());
    ClockState clock = new ClockState();
    clocks.add(clock);
    return clock;
  }
}
