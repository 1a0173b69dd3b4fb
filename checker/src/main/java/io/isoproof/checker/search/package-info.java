/**
 * Decides which classes of cycle the dependency graph contains, and finds short ones.
 *
 * <p>A transaction is a root only if the last two edges of a cycle could lead to it, which rules
 * out nearly all of a valid history.
 *
 * <p>After a search, the clusters that have a proof are left out, and the pages that had a cycle
 * are searched again, until a search finds none. A live check keeps that last search current.
 *
 * <p>Types that cannot change a verdict are listed with bounded effort. A cycle type can go
 * unlisted when a more severe cycle lies in the same page, even if a live check announced it, or
 * when its cycles are long and a type that it includes is listed. A long G-single cycle can go
 * unlisted among G-nonadjacent ones.
 */
@NullMarked
package io.isoproof.checker.search;

import org.jspecify.annotations.NullMarked;
