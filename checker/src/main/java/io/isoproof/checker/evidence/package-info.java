/**
 * Turns findings and cycles into minimal, verified proofs.
 *
 * <p>A search yields a closed walk, which can span the history. Segments of 1,024 transactions are
 * shortened in parallel. Among the remaining transactions, the order of a key, of a process and of
 * real time counts as one edge however far it reaches. Each order is a sorted list that a
 * breadth-first search consumes once. The search starts from each transaction in turn, last to
 * first, and ignores those before it, so the first cycle that it finds contains no other.
 */
@NullMarked
package io.isoproof.checker.evidence;

import org.jspecify.annotations.NullMarked;
