package io.isoproof.run.log;

import io.isoproof.run.schedule.FaultSpecification;

/**
 * A random fault left the plan, because its cluster was still starting or recovering. This cancels
 * its intent.
 *
 * @param faultId the fault's position in the schedule, from 1
 */
public record FaultSkipped(
    long timeMillis, int faultId, FaultSpecification specification, String reason)
    implements ControlRecord {}
