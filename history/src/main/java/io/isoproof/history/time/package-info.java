/**
 * Reduces clock samples to one scalar timeline on which every order is proven by messages.
 *
 * <p>A clock counts as stopped while its samples are late: a message that was sent more than 10 ms
 * later has already given a sample of another clock. So a slow minority does not keep the timeline.
 *
 * <p>A process that has never reached a recorder records no handover from it. So every 4.2 s, the
 * reader also leaves a clock if another is reached by the same processes and more, and it ignores
 * handovers in the opposite direction.
 *
 * <p>If the timeline has no link to some clock for over a second, no process samples both, and only
 * one of them can order that period. That happens in a partition, and while a recorder is absent
 * whose workers died or stalled with it. The reader then takes the other clock if its samples in
 * that period have a quarter more <i>weight</i> than the timeline's, and ignores a handover that
 * would leave it. A sample's weight is the number of recorders that its stream reaches, so a busy
 * process and the majority side count for more.
 *
 * <p>A transaction's <i>uncertainty</i> is the distance from its stamp to the far stamp of its
 * sample, or without one, to its stream's first or last sample. If that exceeds twice the
 * uncertainty on some recorder's clock by 200 ms, that clock alone is a <i>supplementary
 * timeline</i>. It covers the uncertain period, up to 60 s from the transaction. The final check
 * searches for {@code -realtime} cycles with the edges of all timelines, so two processes are
 * ordered while they reach a common recorder, on either side of a partition. Live announcements,
 * lost writes and the order of an export use only the main timeline. In a check with real-time
 * order, the widest reported clock-skew bound includes every uncertainty above 200 ms on it. Both
 * transactions of a pair can have that uncertainty, so they may be unordered up to about twice the
 * bound apart.
 *
 * <p>Batches that arrive late can move the timeline to another clock. A live checker keeps the
 * proofs that it has made before, and {@code verify --history} confirms their samples. If another
 * check of that history does not find the anomaly, it is {@code unknown}.
 */
@NullMarked
package io.isoproof.history.time;

import org.jspecify.annotations.NullMarked;
