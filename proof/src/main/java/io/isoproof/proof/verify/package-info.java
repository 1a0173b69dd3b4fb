/**
 * The proof verifier, which shares no inference code with the checker.
 *
 * <p>To check minimality, a breadth-first search from each transaction keeps the class of the path
 * so far, whether it has an rw edge, and whether its first and its latest edge are rw. For a long
 * cycle, each search is restricted to the transactions that precede its start in the claim, and
 * does not list the edges: those of one kind on one key, process or clock lead to a suffix of a
 * sorted list.
 */
@NullMarked
package io.isoproof.proof.verify;

import org.jspecify.annotations.NullMarked;
