/**
 * Infers each key's version order, the dependencies and the anomalies that are not cycles.
 *
 * <p>An indeterminate transaction has no outgoing process or real-time edge. The read that shows it
 * committed may be dirty. So unless the options forbid G1a, {@code G0}, {@code lost-write} and
 * {@code incompatible-order} count it only if the final sweep read one of its appends. A write
 * cycle that needs another read is reported as G1c.
 *
 * <p>A committed append that no read returned follows the longest read of its key. A reader that
 * also makes such an append commits before the other unread appenders start, by the
 * first-committer-wins rule. So a history that Elle accepts as snapshot isolation can be invalid
 * here.
 *
 * <p>A key whose reads are incompatible or repeat an element gives no edges. Edges that it gave
 * earlier are removed. So options that forbid G1a or G1c also forbid {@code incompatible-order}.
 *
 * <p>If a verdict permits dirty reads, incompatible reads go to an off-heap log. A last pass visits
 * the keys that have such a read, or a version whose writer is not ok, and removes from each read
 * the elements whose writers may have aborted. The longest remainder gives ww edges, and a
 * remainder that is no prefix of it is an {@code incompatible-order} under every model. The pass is
 * skipped if all keys have an order and the search has ruled out G1c.
 *
 * <p>An active key takes about 300 bytes of heap, and 8 to 16 for each small element. It retires
 * after 131,072 to 8,388,608 transactions of its own shape without an operation, depending on its
 * rate. If memory is short, a key is archived right after its use in a batch.
 *
 * <p>{@code G1b}, {@code dirty-update} and {@code lost-update} are not looked for in reads that are
 * themselves an {@code incompatible-order}. Options that forbid one of them but permit dirty reads
 * get {@code unknown} where those reads could hide it.
 */
@NullMarked
package io.isoproof.checker.inference;

import org.jspecify.annotations.NullMarked;
