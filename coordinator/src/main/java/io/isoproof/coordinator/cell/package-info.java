/** The root of a run with cells: it divides the run, launches the cells, and collects them. */
@NullMarked
package io.isoproof.coordinator.cell;

import org.jspecify.annotations.NullMarked;
