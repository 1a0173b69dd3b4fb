/**
 * A recorder's directory: logs, compaction into segments, damage detection and space limits.
 *
 * <p>A log closes at a weight of 6 MiB, or about 70,000 transactions. A recorder refuses the
 * directory of another run or index. It never reports damage as absence.
 *
 * <p>A disk that does not reach its watermark counts as damaged. The watermark is deleted with the
 * seal, or when the run ends and needs no {@code isoproof heal}. Otherwise a later recorder deletes
 * it once it is a day old.
 */
@NullMarked
package io.isoproof.recorder.storage;

import org.jspecify.annotations.NullMarked;
