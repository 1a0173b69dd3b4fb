package io.isoproof.recorder;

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
    long localReceiveNanos) {}
