/** Decides which classes of cycle the dependency graph contains, and finds short ones. */
@NullMarked
package io.isoproof.checker.search;

import org.jspecify.annotations.NullMarked;
