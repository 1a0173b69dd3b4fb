/** What the commands run in their own process: preparing, supervising and repairing a run. */
@NullMarked
package io.isoproof.coordinator.launch;

import org.jspecify.annotations.NullMarked;
