/**
 * The bundle of {@code isoproof explain}.
 *
 * <h2>Limits of a bundle</h2>
 *
 * <table>
 *   <tr><th>Concern<th>The bundle
 *   <tr><td>Size
 *       <td>Stays under 5 MB, unless the proof quotes about a million elements. A proof over 1 MB
 *           is compressed. Repeated log lines that are far from the writes are left out first
 *   <tr><td>Secrets
 *       <td>Has only redacted logs, and also lacks values such as that of {@code password=} in
 *           any log line or error. It has host names and addresses
 *   <tr><td>Log formats
 *       <td>Selects lines by their timestamps: ISO 8601 and its variants, glog, Redis and syslog.
 *           Any other log gives its last lines
 *   <tr><td>Time zones
 *       <td>Log lines keep their own zone, and all other times are in UTC. Timestamps without a
 *           zone get the one that puts the node's logs inside the run. If several do, the
 *           excerpt's first line names the assumed one: set {@code TZ} to the node's zone
 *   <tr><td>A fleet
 *       <td>Needs no {@code fetch} and no agent. Above 5 million transactions, the timelines then
 *           cover only the seconds around the proof, and a late incident's may be missing
 *   <tr><td>Cells
 *       <td>Takes the whole run, and covers the proof's cluster
 * </table>
 */
@NullMarked
package io.isoproof.report.explain;

import org.jspecify.annotations.NullMarked;
