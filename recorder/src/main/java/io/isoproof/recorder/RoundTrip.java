package io.isoproof.recorder;

import io.isoproof.history.ClockSample;

/**
 * One clock measurement: a message to a recorder and its reply. The four events happened in the
 * order of their components. Local readings come from the writer's {@link StampClock}, recorder
 * readings from the clock of the recorder's {@code incarnation}.
 */
public record RoundTrip(
    int recorderIndex,
    long incarnation,
    long localSendNanos,
    long recorderArrivalNanos,
    long recorderReplyNanos,
    long localReceiveNanos) {
  /** Returns this measurement of {@code stream}'s writer in the history's form and unit. */
  public ClockSample toClockSample(int stream) {
    return new ClockSample(
        stream,
        recorderIndex,
        incarnation,
        toMicros(localSendNanos),
        toMicros(recorderReplyNanos),
        toMicros(localReceiveNanos));
  }

  private static long toMicros(long nanos) {
    return Math.floorDiv(nanos, 1000);
  }
}
