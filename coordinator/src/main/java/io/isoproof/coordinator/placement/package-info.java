/** The assignment of a run's processes to agents. */
@NullMarked
package io.isoproof.coordinator.placement;

import org.jspecify.annotations.NullMarked;
