/** The declarations of the kinds of fault, and the links that a fault selects. */
@NullMarked
package io.isoproof.core.fault;

import org.jspecify.annotations.NullMarked;
