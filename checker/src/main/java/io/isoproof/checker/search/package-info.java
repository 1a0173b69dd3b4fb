/**
 * Decides which classes of cycle the dependency graph contains, and finds short ones.
 *
 * <p>A transaction is a root only if the last two edges of a cycle could lead to it, which rules
 * out nearly all of a valid history.
 */
@NullMarked
package io.isoproof.checker.search;

import org.jspecify.annotations.NullMarked;
