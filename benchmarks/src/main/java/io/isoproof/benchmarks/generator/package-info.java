/** Generates seeded histories from a simulated database of known isolation. */
@NullMarked
package io.isoproof.benchmarks.generator;

import org.jspecify.annotations.NullMarked;
