/** The fault log's state machine, and the translation of faults into agents' requests. */
@NullMarked
package io.isoproof.coordinator.fault;

import org.jspecify.annotations.NullMarked;
