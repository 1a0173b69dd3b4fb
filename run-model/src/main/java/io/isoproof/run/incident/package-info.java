/**
 * Groups the counted anomalies by the time of their writes, and by the faults at that time.
 *
 * <h2>Rules</h2>
 *
 * <table>
 *   <tr><th>{@code kind}<th>The writes
 *   <tr><td>{@code fault}
 *       <td>Are within 2 s of a fault of the cluster's nodes or workers, or of an unplanned stop,
 *           whose {@code id} is null. A fault of the write's own node wins. An uninterrupted series of lost writes that precedes a fault belongs to that fault, whatever its length
 *   <tr><td>{@code continuous}
 *       <td>Occur in most of the run, or between dense faults at a quarter or more of the rate
 *           during them. A fault gets its own incident only with over four times their rate
 *   <tr><td>{@code burst}
 *       <td>Are within 5 s of each other, and near no fault. A Jepsen file's nemesis is not read
 *   <tr><td>{@code sweep}
 *       <td>Are a burst after the workload. These usually follow from an earlier loss
 * </table>
 *
 * <p><b>The fault is a correlation.</b> It comes from comparing the workers' wall clocks with the
 * coordinator's, and affects the outcome only through a known anomaly's {@code fault}. An
 * incident's period is that of its first anomaly type. Times count from {@code
 * run.workload-start-time-millis}, as in the schedule, the plots and an export. With cells, that is
 * the field in the results of the incident's {@code cell}. Writes are grouped by the second, or by
 * up to 8 s if a type occurs throughout two hours.
 *
 * <p>The checker looks for a proof in each of the first 16 incidents. A lost write is provable only
 * on the 32 keys that the sweep confirms, so a small loss may have none.
 *
 * <h2>What a known anomaly can hide</h2>
 *
 * <p>The checker classifies every cycle of two transactions. It then removes one edge of each
 * covered cycle and searches again, until no cycle is left. Three things can go unnoticed:
 *
 * <ul>
 *   <li><b>A cycle of three or more transactions through a removed edge.</b> It usually follows
 *       from the known one, but it may be another bug's, which then shows only in its other cycles.
 *       More severe cycles, and those that lack a declared kind of edge, have searches of their own
 *       in which that edge stays.
 *   <li><b>Cycles through a key with {@code incompatible-order} or {@code duplicate-elements},</b>
 *       because it gives no edges. The summary counts these keys, and {@code keys-without-edges}
 *       names a sample of up to 1,000. Keep their {@code max-rate} low.
 *   <li><b>Another bug with the same anomaly,</b> while the sum stays within {@code max-rate}. With
 *       {@code fault}, that includes a bug that only coincides with the fault.
 * </ul>
 *
 * <p>The search has a budget of 34 million steps plus 128 for each transaction. Searches that do
 * not finish within their part of the history may use only 34 million steps plus 16 for each
 * transaction, which ends the search sooner if long cycles join most transactions. The run then
 * keeps its proofs and counts, and is {@code unknown} unless they make it {@code invalid}.
 *
 * <p>Under the snapshot isolation models, a run with known cycles and {@code durability: false} is
 * usually {@code unknown}, because no read orders its last appends.
 */
@NullMarked
package io.isoproof.run.incident;

import org.jspecify.annotations.NullMarked;
