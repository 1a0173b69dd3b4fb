package io.isoproof.run.log;

import io.isoproof.run.log.ControlRecord.PlanResumed;
import java.util.Set;

/**
 * A part of the run on one continuous workload clock, which {@code resumption} ended. The next pass
 * uses the times after {@link PlanResumed#elapsedMillis} again.
 *
 * @param effectiveFaultIds the faults that took effect in this pass or an earlier one
 */
public record PlanPass(PlanResumed resumption, Set<Integer> effectiveFaultIds) {}
