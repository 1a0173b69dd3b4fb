/** The final sweep of a preloaded reference store. */
@NullMarked
package io.isoproof.benchmarks.sweep;

import org.jspecify.annotations.NullMarked;
