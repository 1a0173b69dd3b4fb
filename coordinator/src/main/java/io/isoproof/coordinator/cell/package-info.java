/**
 * The root of a run with cells: it divides the run, launches the cells, and collects them.
 *
 * <h2>Cells</h2>
 *
 * <p>{@code fleet.cells} defaults to one for each 100 agents or 130,000 transactions a second,
 * whichever gives more. It rises if a cell's history would not fit the disks, and falls until each
 * cell has a cluster, the roles that it needs, and 6 agents more than its recorders and one
 * cluster's nodes. A run with one cell has no root.
 *
 * <table>
 *   <tr><th>Part<th>Division
 *   <tr><td>Clusters
 *       <td>Consecutive ones, with their workers and rate. Their names and fault schedules are
 *           the same for any number of cells
 *   <tr><td>Keys and other names
 *       <td>Keys, fault IDs, {@code r1}, {@code w1} and the cluster number in a plugin's run ID
 *           count within the cell
 *   <tr><td>Agents
 *       <td>Those with the same roles are assigned round-robin in name order, so that neighbours are in
 *           different cells
 *   <tr><td>Roles
 *       <td>If all agents of a cell have the default roles and the cell has that minimum size, its 2
 *           coordinators, its recorders, 2 checkers and 2 spares get machines of their own. Nodes
 *           and workers share the rest. Otherwise each agent keeps its roles
 *   <tr><td>Faults of the harness
 *       <td>A fault of a worker process or a named agent happens in its cell, and any other in
 *           every cell
 *   <tr><td>Plugins and options
 *       <td>A cell's coordinator uses its agent's {@code plugin-jars}, {@code database-options}
 *           and credentials. The root sends the secrets, which stay in memory
 * </table>
 *
 * <p>The root starts when all agents have joined, or 90% of them and no other for {@code
 * timeouts.agent}. It places every cell's recorders and nodes, and refuses the run if it cannot.
 * Each agent then stores its cell's addresses, and stays connected to the root too. One that does
 * not reach its cell's coordinator counts as lost.
 *
 * <table>
 *   <tr><th>Failure<th>Effect
 *   <tr><td>The root
 *       <td>The cells run to their end. {@code isoproof stop} still reaches their coordinators.
 *           The root's standby collects them. So does {@code isoproof heal}, which first ends a
 *           workload that still runs
 *   <tr><td>A cell's coordinator
 *       <td>Its standby takes over
 *   <tr><td>Both coordinators, or their machines, even before the cell has started
 *       <td>The root starts one on any machine of the cell. Its agent kills one whose supervisor
 *           hangs for 12 s
 *   <tr><td>The machine with a cell's results is lost or full before they are collected
 *       <td>Another machine checks the sealed history again
 *   <tr><td>A cell's check exceeds {@code timeouts.check} after it announced an anomaly
 *       <td>The cell is {@code invalid}, and its announced proofs are collected. {@code isoproof
 *           heal} repeats the check, and keeps them unless that check is {@code invalid} too
 *   <tr><td>A standby or a replacement cannot run, for example without the plugin
 *       <td>The root prints the reason, and skips that machine. If the first coordinator
 *           refuses the test, the cell does not start
 *   <tr><td>The link between the root and a cell's coordinator
 *       <td>The cell's agents pass on a stop, and another machine delivers the result
 *   <tr><td>All machines of a cell, or 8 starts in a row that do not advance it
 *       <td>The cell has no result, and no other waits for it. If its machines return before the
 *           next run, {@code heal} finishes the cell
 *   <tr><td>The root reaches no agent for {@code timeouts.recorder-majority}
 *       <td>It ends without the missing results, which {@code heal} collects
 * </table>
 *
 * <p>A coordinator that the root starts as a replacement has no standby, so only a running root or
 * {@code heal} replaces it in turn. The root has no epoch, so a root and its standby that cannot
 * reach each other may both be active. Their requests are idempotent, and each cell fences its own
 * coordinators.
 *
 * <p>A cell's coordinator keeps its run directory in {@code
 * AGENT_DIRECTORY/CELL_RUN_ID/coordinator}. {@code run.json} lists each cell's agents and its first
 * two coordinators.
 *
 * <p>{@code heal} exits with 3 unless every agent of every cell answers. {@code fetch RUN} also
 * works in the directory of the root's standby, where it asks the agents for each cell's recorders.
 */
@NullMarked
package io.isoproof.coordinator.cell;

import org.jspecify.annotations.NullMarked;
