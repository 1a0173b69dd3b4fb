package io.isoproof.history;

/**
 * One round trip from a stream's process to a recorder. The recorder read its clock after the
 * process read {@code sendStamp} and before the process read {@code receiveStamp}. All three values
 * are microseconds on clocks that never decrease.
 *
 * @param stream the stream whose clock gave the two stamps
 * @param recorder the recorder's index
 * @param incarnation identifies one start of that recorder. Readings are comparable only if both
 *     {@code recorder} and {@code incarnation} are equal
 */
public record ClockSample(
    int stream, int recorder, long incarnation, long sendStamp, long reading, long receiveStamp) {
  /** Orders samples of one clock by reading, and those with equal readings by stream. */
  public boolean isAfter(ClockSample other) {
    return reading != other.reading ? reading > other.reading : stream > other.stream;
  }

  /** Returns whether the two readings come from one recorder incarnation. */
  public boolean hasSameClock(ClockSample other) {
    return recorder == other.recorder && incarnation == other.incarnation;
  }
}
