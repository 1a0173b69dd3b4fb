/** Benchmarks, run with bin/benchmark. */
@NullMarked
package io.isoproof.benchmarks;

import org.jspecify.annotations.NullMarked;
