/** Reads and writes the history of a run directory. */
@NullMarked
package io.isoproof.history.run;

import org.jspecify.annotations.NullMarked;
