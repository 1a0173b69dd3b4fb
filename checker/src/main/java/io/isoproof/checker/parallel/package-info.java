/** Runs the tasks of one phase on a fixed number of threads. */
@NullMarked
package io.isoproof.checker.parallel;

import org.jspecify.annotations.NullMarked;
