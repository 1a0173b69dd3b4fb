/**
 * The shapes of a workload: which transactions it runs, and on how many keys.
 *
 * <h2>Built-in shapes</h2>
 *
 * <table>
 *   <tr><th>Shape<th>Transactions<th>Keys<th>Finds
 *   <tr><td>{@code standard}
 *       <td>1 to 4 reads and appends
 *       <td>25 for each worker, chosen by Zipf's law, with 32 appends each
 *       <td>Stale reads, errors in failovers
 *   <tr><td>{@code hot}
 *       <td>The same
 *       <td>4 for each group, with 16 appends each
 *       <td>Write skew, lost updates
 *   <tr><td>{@code observer}
 *       <td>One append, or one query for all 16 keys
 *       <td>A <em>bucket</em> of 16 for each group, with 16 appends each
 *       <td>Long forks
 *   <tr><td>{@code index}
 *       <td>1 to 4 appends and reads: by key, by key range and through a secondary index
 *       <td>8 buckets of 4 for each group, with 8 appends each
 *       <td>Phantoms, stale indexes
 *   <tr><td>{@code random}
 *       <td>For each turn: at most 1 to 32 operations, of which 9% to 91% are reads
 *       <td>For each turn: 4 to 256 for each group, with up to 256 appends each
 *       <td>Bugs that the others were not designed for
 *   <tr><td>{@code long}
 *       <td>A read, a pause of 0.5 to 8 s, and the same read again
 *       <td>4 for each 8 of its workers, half of which append meanwhile
 *       <td>Snapshots that expire, or that a fault ends
 * </table>
 *
 * <p>A <em>group</em> is about 32 workers of one cluster, so contention is the same with 32 workers
 * as with 10,000.
 *
 * <p>{@code long} runs all the time on a tenth of the workers, with 8 s more than {@code timeout}.
 * It needs 20 workers in a cluster, and a plugin that supports pauses. The other shapes take turns.
 * A turn lasts 1 to 3 s, and each round has two turns of {@code standard} and one of each other
 * shape. The seed determines the order, the lengths and the draws of {@code random}, so {@code
 * --replay} repeats them, and they do not follow the rhythm of the faults.
 *
 * <h2>Queries</h2>
 *
 * <p>A <em>query</em> reads one bucket with one statement, by key range or through a secondary
 * index. A key without a row is a <em>missing row</em>, whose cycles are phantoms. A second row for
 * a key is a {@code garbage-read}. A proof says how each key was read.
 *
 * <p>If the plugin does not declare a kind of query, the bucket's keys are read one at a time. The
 * same applies to an index query if no checked model implies snapshot isolation, because a correct
 * weaker scan can miss or repeat a row that moves.
 */
@NullMarked
package io.isoproof.workload.shape;

import org.jspecify.annotations.NullMarked;
