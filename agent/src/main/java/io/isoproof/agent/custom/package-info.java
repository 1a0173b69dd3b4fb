/**
 * The kinds of fault that plugins and users define.
 *
 * <h2>Failures</h2>
 *
 * <table>
 *   <tr><th>If<th>Then
 *   <tr><td>The application fails, or exceeds {@code timeouts.heal}
 *       <td>The fault has no effect on that node, and is healed. Its {@code detail} has the
 *           error, or the command's exit code and last three lines
 *   <tr><td>The heal fails, or exceeds {@code timeouts.heal}
 *       <td>It is repeated, and a stopped node stays down. The fault is stuck until it succeeds,
 *           in the run or in {@code isoproof heal}
 *   <tr><td>The agent dies
 *       <td>Its successor kills the fault's processes, and heals the fault
 *   <tr><td>The run ends
 *       <td>A step that hangs, and the last heal of a stuck fault, get 5 s
 *   <tr><td>An agent lacks the command or the jar
 *       <td>The run is refused before its workload, with exit code 254
 * </table>
 *
 * <h2>Removing and wiping nodes</h2>
 *
 * <table>
 *   <tr><th>Kind<th>Plugins<th>Effect<th>Heal
 *   <tr><td>{@code remove-member}
 *       <td>{@code reference}, {@code mongodb}, {@code external}
 *       <td>The node leaves the configuration, and is not stopped. A primary steps down first
 *       <td>MongoDB's primary adds it again. Any other node is restarted, and joins
 *   <tr><td>{@code wipe}
 *       <td>The same, and {@code mariadb} with Galera
 *       <td>A clean stop. The node's directory is then emptied, except for its declared log files
 *       <td>Starts the node, which copies the data from the others
 * </table>
 *
 * <p>Both need 3 or more nodes, and hit only a minority: the targets {@code majority}, {@code all}
 * and {@code secondaries} are refused, and so is sharded MongoDB. A fault is not applied if its
 * targets, with the nodes that are lost or still removed, would be half of the voters.
 *
 * <ul>
 *   <li><b>A wipe destroys no last copy.</b> After the stop, the node's agent commits an append. It
 *       erases only once pinned reads show that append on every voter that the fault does not
 *       target. If that takes longer than {@code timeouts.heal}, the data is kept, and the fault
 *       has no effect.
 *   <li><b>A node counts as down</b> until its own copy shows an append from after the heal, and
 *       random faults are skipped meanwhile. If that takes longer than {@code timeouts.recovery},
 *       the fault is listed as stuck, so raise that for a large database.
 *   <li><b>A node that never rejoins</b> fails {@code convergence}, with exit code 4.
 * </ul>
 */
@NullMarked
package io.isoproof.agent.custom;

import org.jspecify.annotations.NullMarked;
