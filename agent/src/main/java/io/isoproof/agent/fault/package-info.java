/** Faults and their life cycle on an agent, as a state machine without I/O. */
@NullMarked
package io.isoproof.agent.fault;

import org.jspecify.annotations.NullMarked;
