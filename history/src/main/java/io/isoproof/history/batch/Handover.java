package io.isoproof.history.batch;

import io.isoproof.history.ClockSample;

/**
 * Two samples of one stream, on different recorder clocks, such that the reading of {@code from}
 * happened before the reading of {@code to}. The timeline may change clocks at such a pair.
 */
public record Handover(ClockSample from, ClockSample to) {
  /** Returns whether the stamps prove the order of the two readings. */
  public boolean isOrdered() {
    return from.stream() == to.stream() && from.receiveStamp() < to.sendStamp();
  }
}
