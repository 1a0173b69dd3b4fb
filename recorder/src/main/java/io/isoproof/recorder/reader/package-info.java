/**
 * Reads the recorded batches of a running test from any recorder.
 *
 * <p>A reader may read the batches that a majority held before their stream's closure or the seal
 * began, and then those up to its final length or the seal. Every seal includes them. A successor's
 * seal keeps the worker streams of an earlier one.
 *
 * <p>The reader changes its source after a damaged reply, after 2 s without a reply, or when the
 * source lacks overdue batches.
 *
 * <p>Without a seal, the reader takes what any recorder holds, and the history has a gap. A local
 * run checks its recorders' directories instead.
 *
 * <p>If no recorder delivers a sealed batch for 45 s, the history has a gap, and another checker is
 * tried.
 */
@NullMarked
package io.isoproof.recorder.reader;

import org.jspecify.annotations.NullMarked;
