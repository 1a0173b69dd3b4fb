/**
 * Sums anomalies by category, cluster, node and time.
 *
 * <p>The counts of {@code G1b}, {@code dirty-update} and {@code lost-update} are lower bounds in a
 * cluster with an {@code incompatible-order} or {@code duplicate-elements}, as is that of {@code
 * lost-write} if the sweep skipped a key. The cycles of two transactions omit supplementary
 * timelines, and the rw edges from more than 1,024 readers of one version to its unread appends. A
 * write cycle through an indeterminate transaction counts as G1c.
 */
@NullMarked
package io.isoproof.checker.count;

import org.jspecify.annotations.NullMarked;
