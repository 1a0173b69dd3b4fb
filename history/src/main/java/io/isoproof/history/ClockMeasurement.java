package io.isoproof.history;

/**
 * The measured offset of one process's wall clock from a recorder's clock, for display.
 *
 * @param wallMicros the process's wall time at the measurement, since the Unix epoch
 * @param offsetMicros the midpoint of the offset interval: process minus recorder
 * @param boundMicros the width of the offset interval, which is the round-trip time
 */
public record ClockMeasurement(
    int stream, int recorder, long wallMicros, long offsetMicros, long boundMicros) {}
