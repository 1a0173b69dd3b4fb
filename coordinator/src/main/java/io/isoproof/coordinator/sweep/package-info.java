/** The end of a run: the reads that check durability and convergence. */
@NullMarked
package io.isoproof.coordinator.sweep;

import org.jspecify.annotations.NullMarked;
