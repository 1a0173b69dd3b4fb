package io.isoproof.recorder.protocol;

/**
 * A recorder's limits on one writer. They affect only timing.
 *
 * @param writerCount the number of writers that the recorder currently serves
 * @param pauseNanos the time before the writer may send this recorder further batches
 * @param batchIntervalNanos the least time between the workload's batches, or 0 for no limit
 */
public record FlowControl(int writerCount, long pauseNanos, long batchIntervalNanos) {}
