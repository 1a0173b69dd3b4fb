/**
 * Compares the fingerprints that a collector stored with a recorded history.
 *
 * <p>Only the death of a worker process excuses a difference:
 *
 * <ul>
 *   <li>A witnessed result without a completion, if the dead process's stream has the invocation,
 *       and the result is among its last {@code --max-unacknowledged} (2,000).
 *   <li>An invocation with neither a completion nor a witnessed result, if it is in that stream,
 *       which has at most {@code --max-unacknowledged} open invocations.
 *   <li>A completion that was not witnessed, if it is in that stream, and ended within {@code
 *       --max-unsent-millis} (1,000) of the last fingerprints that the process sent.
 *   <li>A witnessed read of a pinned client without an invocation, if it is in the last key range
 *       that its thread of the dead process read.
 * </ul>
 *
 * <p>A dead process's stream is identified by its last results before the sweep, or else by its
 * digests and its later results. One that dies before its first recorded completion therefore fails
 * the comparison with unexplained invocations.
 */
@NullMarked
package io.isoproof.benchmarks.witness.comparison;

import org.jspecify.annotations.NullMarked;
