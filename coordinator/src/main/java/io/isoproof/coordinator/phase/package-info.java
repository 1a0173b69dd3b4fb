/**
 * The coordinator process, and the phases of its run.
 *
 * <h2>Start of several clusters</h2>
 *
 * <p>Each cluster gets ready and is set up on its own. Once the first has started, the others get
 * as long again, and at least {@code timeouts.agent}. Then the workload begins, and a cluster that
 * is ready later joins it. One that fails to start counts as untested.
 *
 * <h2>Failures of a recorder majority</h2>
 *
 * <table>
 *   <tr><th>State of a majority<th>What happens
 *   <tr><td>Down for a time
 *       <td>Workers wait, no new fault is applied, and healing goes on
 *   <tr><td>Down for {@code timeouts.recorder-majority}
 *       <td>The run ends unsealed, and {@code unknown} unless an anomaly is proven. When they are
 *           back, {@code isoproof heal} finishes it
 *   <tr><td>Empty or damaged disks
 *       <td>They report {@code MAJORITY_LOST}, and the run is {@code unknown}
 *   <tr><td>Almost full disks
 *       <td>The workload ends once it has used a ninth of the remaining space, and the final
 *           sweep uses the rest
 *   <tr><td>Full disks
 *       <td>Workers wait for 20 s, and then the run ends. It heals and prints its verdict even if
 *           the seal or the results do not fit. A valid run without its results exits with 254.
 *           Free some space, then run {@code isoproof heal}
 * </table>
 */
@NullMarked
package io.isoproof.coordinator.phase;

import org.jspecify.annotations.NullMarked;
