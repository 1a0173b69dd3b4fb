/**
 * The recorder's side of the protocol: state machines without I/O.
 *
 * <p>In a catch-up, another peer is asked after a timeout of 1 to 8 s, or after 4 s in which the
 * source had no segment. While the source sends summaries, the timeout is at least three times as
 * long as recent replies took, up to 60 s. Once an active majority has reported its lengths, they
 * remain the target, even if one of those peers restarts or loses its disk.
 *
 * <p>Each batch reports its stream's recorded invocations for each key space, and each
 * acknowledgement returns the sums over all streams, from which workers derive their keys. For the
 * final sweep, a recorder adds its other stored invocations to every key space, so the sweep covers
 * every key even after all recorders have restarted.
 *
 * <p>The coordinator announces the end of the workload to the recorders, and their acknowledgements
 * repeat it. So a worker process that can still record stops, even if its agent is unreachable. The
 * announcement waits until a majority has the record of that end. It is not stored, but each status
 * request repeats it. A recorder ignores it from a fenced coordinator.
 */
@NullMarked
package io.isoproof.recorder.replica;

import org.jspecify.annotations.NullMarked;
