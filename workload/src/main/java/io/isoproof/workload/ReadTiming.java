package io.isoproof.workload;

/**
 * How long one {@link NodeRead} took. No verdict depends on it.
 *
 * @param idleMillis the time from its last answer to the end of its task
 * @param latencies those of its answered requests in microseconds, as {@link Histograms} encodes
 *     them
 */
public record ReadTiming(long idleMillis, String latencies) {}
