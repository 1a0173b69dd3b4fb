package io.isoproof.recorder;

/**
 * A distortion of one process's {@link StampClock} and of its recorder traffic, for testing that
 * real-time order does not depend on clock quality. Serializable as JSON; absent fields are 0.
 *
 * @param offsetMillis constant added to every reading
 * @param driftPpm rate error in parts per million, greater than -1,000,000
 * @param periodMillis interval at which the step and the freeze repeat; 0 disables both
 * @param stepMillis size of each step; after a negative step the clock stands still until it has
 *     caught up with its previous reading
 * @param freezeMillis time for which the clock stands still in each period, and never regains
 * @param sendDelayMillis delay of each message from a stream writer to a recorder
 * @param receiveDelayMillis delay of each message from a recorder to a stream writer
 */
public record ClockFault(
    long offsetMillis,
    long driftPpm,
    long periodMillis,
    long stepMillis,
    long freezeMillis,
    long sendDelayMillis,
    long receiveDelayMillis) {
  public static final ClockFault NONE = new ClockFault(0, 0, 0, 0, 0, 0, 0);

  public ClockFault {
    if (driftPpm <= -1_000_000) {
      throw new IllegalArgumentException("driftPpm must exceed -1000000, got " + driftPpm);
    }
    if (freezeMillis < 0 || freezeMillis > periodMillis) {
      throw new IllegalArgumentException(
          "freezeMillis must be between 0 and periodMillis (%d), got %d"
              .formatted(periodMillis, freezeMillis));
    }
    if (sendDelayMillis < 0 || receiveDelayMillis < 0) {
      throw new IllegalArgumentException(
          "sendDelayMillis (%d) and receiveDelayMillis (%d) must not be negative"
              .formatted(sendDelayMillis, receiveDelayMillis));
    }
  }

  /** Returns the distorted reading, in nanoseconds, after {@code elapsedNanos} of true time. */
  long distortNanos(long elapsedNanos) {
    long reading = elapsedNanos + (long) (elapsedNanos * (driftPpm / 1e6)) + toNanos(offsetMillis);
    if (periodMillis == 0) {
      return reading;
    }
    long periodCount = elapsedNanos / toNanos(periodMillis);
    long frozenNanos = elapsedNanos % toNanos(periodMillis) - toNanos(periodMillis - freezeMillis);
    return reading + periodCount * toNanos(stepMillis - freezeMillis) - Math.max(0, frozenNanos);
  }

  private static long toNanos(long millis) {
    return millis * 1_000_000;
  }
}
