/**
 * The checker's public API. Its subpackages are internal.
 *
 * <p>Besides digests, three things keep the final sweep from making a live check search again.
 *
 * <p>When a key with unread appends is archived, the checker adds the edges that a read of them in
 * rank order would give. A read of exactly that list confirms them. Any other operation on the key
 * removes them, and so does the end of the history.
 *
 * <p>The sweep's own edges come from all over the run. They are stored in immutable parts, which
 * searches from the sweep's page skip.
 *
 * <p>A sweep read that equals an archived list writes only to the key index, which stays in memory
 * when other state spills.
 *
 * <p>There are at most 8 examples of each forbidden type and 2 of each permitted one, spread over
 * the run, and one more for each invalid cluster that those leave out. The commands add one for
 * each large incident. Long cycles, such as a later loss of data causes, do not displace the first
 * short one.
 *
 * <p>An anomaly is announced about 4 s after it is recorded, plus a pause of eight times the last
 * search's work. A checker that is catching up searches 2 to 4 million transactions behind the last
 * one that it has read, and finds a cycle through a late edge up to 25 million later. During the
 * sweep, it searches and counts once no read has added an edge for up to 2 s.
 *
 * <p>G0 and G1c are never hidden by less severe cycles. With gaps, {@code garbage-read} and {@code
 * lost-write} are not reported, because a missing transaction could refute them. A live check keeps
 * a proof whose real-time order the final timelines lack. The checker of a run starts over as a
 * cold check if the run is not sealed, its copy has a gap, or the seal leaves out records that it
 * has read.
 */
@NullMarked
package io.isoproof.checker;

import org.jspecify.annotations.NullMarked;
