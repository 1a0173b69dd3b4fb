/** The dependency graph and the real-time order, in pages of consecutive ranks. */
@NullMarked
package io.isoproof.checker.graph;

import org.jspecify.annotations.NullMarked;
