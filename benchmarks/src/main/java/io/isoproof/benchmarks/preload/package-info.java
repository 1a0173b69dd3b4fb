/** Real databases that are preloaded with the keys of a run. */
@NullMarked
package io.isoproof.benchmarks.preload;

import org.jspecify.annotations.NullMarked;
