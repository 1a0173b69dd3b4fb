/** Sorts a decoded block's operations by key partition and key. */
@NullMarked
package io.isoproof.checker.inference.grouping;

import org.jspecify.annotations.NullMarked;
