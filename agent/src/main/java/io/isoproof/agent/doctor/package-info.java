/** Checks whether a machine is ready for a run, without changing it. */
@NullMarked
package io.isoproof.agent.doctor;

import org.jspecify.annotations.NullMarked;
