/**
 * Fault specifications, and their expansion into a timed schedule.
 *
 * <p>Each default kind is planned within the first 30 seconds, and for the primaries within 60. If
 * no primary is found in time, or every node is a primary, the target {@code primaries} is one
 * node. A replay resolves {@code primaries} again, and its {@code minority} counts the nodes that
 * are down; all other targets are the same.
 *
 * <p>Concurrent random faults start within half a {@code duration}, and {@code interval} follows
 * the last one's end. Of those that stop or suspend nodes, a further one targets a {@code
 * minority}, so that a majority keeps running. It waits for the next group if that adds no node, or
 * if its {@code target} is not {@code any}, {@code one} or {@code minority}. So does a kind that
 * needs a running node.
 */
@NullMarked
package io.isoproof.run.schedule;

import org.jspecify.annotations.NullMarked;
