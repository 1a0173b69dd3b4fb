/** The operation model, and the block interface through which the checker reads a history. */
@NullMarked
package io.isoproof.history;

import org.jspecify.annotations.NullMarked;
