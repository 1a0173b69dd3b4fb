/** Measures how much of the transaction rate recording costs. */
@NullMarked
package io.isoproof.benchmarks.overhead;

import org.jspecify.annotations.NullMarked;
