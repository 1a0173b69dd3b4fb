/** The built-in kinds of fault: one class for each. */
@NullMarked
package io.isoproof.agent.kind;

import org.jspecify.annotations.NullMarked;
