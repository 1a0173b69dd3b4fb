/** Supervision of a run's processes, and the faults that act on processes. */
@NullMarked
package io.isoproof.agent.process;

import org.jspecify.annotations.NullMarked;
