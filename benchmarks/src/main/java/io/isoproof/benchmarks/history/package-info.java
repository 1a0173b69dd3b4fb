/** Benchmarks of the binary history format. */
@NullMarked
package io.isoproof.benchmarks.history;

import org.jspecify.annotations.NullMarked;
