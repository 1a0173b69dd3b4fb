/** The coordinator process: the phases of a run, and the supervision of each role. */
@NullMarked
package io.isoproof.coordinator.run;

import org.jspecify.annotations.NullMarked;
