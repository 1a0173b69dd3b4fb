package io.isoproof.run.schedule;

/**
 * A fault with its time.
 *
 * @param startMillis the time from the start of the workload
 */
public record ScheduledFault(
    long startMillis, long durationMillis, FaultSpecification specification) {}
