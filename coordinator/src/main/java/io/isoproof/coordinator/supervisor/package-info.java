/** Keeps each role running, applies the fault schedule, and samples the metrics. */
@NullMarked
package io.isoproof.coordinator.supervisor;

import org.jspecify.annotations.NullMarked;
