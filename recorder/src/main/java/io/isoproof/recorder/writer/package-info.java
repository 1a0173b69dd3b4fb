/**
 * The writer's side of the protocol: a state machine without I/O.
 *
 * <p>A writer sends nothing until a majority reports its stream empty, which catches a reused ID.
 * It keeps every unrecorded batch. For recorders that lag, it keeps a recorded one for 5 s, up to
 * 16 MiB in all, and a recorder that asks for pauses gets only those of the last 1.5 s. An idle
 * writer sends a clock probe every 100 ms.
 *
 * <p>Unless a majority of the recorders has more than one core, each of N writers sends the
 * workload's batches N × 1.1 ms apart, and at most 11 ms.
 *
 * <p>If its relay is slow or cut off for 120 ms, or longer with large batches, a writer probes its
 * other relays, and 200 ms later the recorders. It returns to its own relay when that answers.
 * Without any relay, it sends directly, at most once in N ms.
 */
@NullMarked
package io.isoproof.recorder.writer;

import org.jspecify.annotations.NullMarked;
