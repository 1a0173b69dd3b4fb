package io.isoproof.history.batch;

import io.isoproof.history.ClockSample;

/**
 * Two samples of one stream, on different recorder clocks, such that the reading of {@code from}
 * happened before the reading of {@code to}. The timeline may change clocks at such a pair.
 */
public record Handover(ClockSample from, ClockSample to) {
  /**
   * Creates a handover from a reading that another stream recorded, and that the stream of {@code
   * to} received from a recorder's disk at {@code receiveStamp}. No message of this stream led to
   * that reading, so its send stamp is below every stamp.
   */
  static Handover createRelayed(ClockSample stored, long receiveStamp, ClockSample to) {
    return new Handover(
        new ClockSample(
            to.stream(),
            stored.recorder(),
            stored.incarnation(),
            Long.MIN_VALUE,
            stored.reading(),
            receiveStamp),
        to);
  }

  /** Returns whether the reading of {@code from} came from a disk, and so may be of any age. */
  public boolean isRelayed() {
    return from.sendStamp() == Long.MIN_VALUE;
  }

  /** Returns whether the stamps prove the order of the two readings. */
  public boolean isOrdered() {
    return from.stream() == to.stream() && from.receiveStamp() < to.sendStamp();
  }
}
