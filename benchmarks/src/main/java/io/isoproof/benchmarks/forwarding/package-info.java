/** Bases for plugins that observe or alter the calls of the reference store's clients. */
@NullMarked
package io.isoproof.benchmarks.forwarding;

import org.jspecify.annotations.NullMarked;
