/** Compares the fingerprints that a collector stored with a recorded history. */
@NullMarked
package io.isoproof.benchmarks.witness.comparison;

import org.jspecify.annotations.NullMarked;
