/** Reads a small part of a large history. */
@NullMarked
package io.isoproof.history.select;

import org.jspecify.annotations.NullMarked;
