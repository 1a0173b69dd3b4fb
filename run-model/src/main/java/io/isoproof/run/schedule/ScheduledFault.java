package io.isoproof.run.schedule;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * A fault with its time.
 *
 * @param startMillis the time from the start of the workload
 * @param skippable whether it is skipped while its cluster recovers, as every random fault is
 */
public record ScheduledFault(
    long startMillis,
    long durationMillis,
    FaultSpecification specification,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean skippable) {
  /** How long after a fault's end an agent heals it without a request. */
  public static final long LEASE_MARGIN_MILLIS = 10_000;

  /** Creates a fault that is never skipped. */
  public ScheduledFault(long startMillis, long durationMillis, FaultSpecification specification) {
    this(startMillis, durationMillis, specification, false);
  }
}
