/** Implements the built-in kinds of fault on nodes: one class for each. */
@NullMarked
package io.isoproof.agent.kind;

import org.jspecify.annotations.NullMarked;
