/** Stores the keys that are no longer in use off-heap, and finds them again. */
@NullMarked
package io.isoproof.checker.inference.archive;

import org.jspecify.annotations.NullMarked;
