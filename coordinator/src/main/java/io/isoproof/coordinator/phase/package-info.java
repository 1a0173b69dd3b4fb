/** The coordinator process, and the phases of its run. */
@NullMarked
package io.isoproof.coordinator.phase;

import org.jspecify.annotations.NullMarked;
