/** Batches: the unit in which a process sends its events to the recorders. */
@NullMarked
package io.isoproof.history.batch;

import org.jspecify.annotations.NullMarked;
