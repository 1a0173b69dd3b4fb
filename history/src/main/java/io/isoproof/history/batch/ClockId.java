package io.isoproof.history.batch;

import io.isoproof.history.ClockSample;

/** Identifies the clock of one recorder incarnation. */
public record ClockId(int recorder, long incarnation) {
  /** Returns the clock that gave the reading of {@code sample}. */
  public static ClockId of(ClockSample sample) {
    return new ClockId(sample.recorder(), sample.incarnation());
  }
}
