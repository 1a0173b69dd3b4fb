/** The outcome of a run or a check, which decides the exit code. */
@NullMarked
package io.isoproof.run.outcome;

import org.jspecify.annotations.NullMarked;
