/**
 * Keeps each role running, applies the fault schedule, and samples the metrics.
 *
 * <h2>Failures of processes</h2>
 *
 * <p>A process that dies is restarted. A recorder, worker or checker is killed if it uses no CPU
 * for 8 × {@code timeouts.agent}, and moves to another machine if its agent is absent, it fails
 * three times there, or its launch takes 60 s, as on a hung disk. A recorder that does not serve is
 * killed after the same time, which doubles with each such kill.
 *
 * <table>
 *   <tr><th>Role<th>Restarts with<th>Also moves when
 *   <tr><td>Worker process
 *       <td>A new stream. Its open invocations are indeterminate
 *       <td>Its launch takes {@code timeouts.agent}, or it is silent and nearly idle at its start
 *           for an eighth of {@code timeouts.startup} (at least {@code timeouts.agent}, and
 *           doubled at each attempt), gets no reply from a majority of the recorders for 5 s
 *           outside a fault or under a stuck one, commits nothing for {@code timeouts.agent}
 *           outside faults, or has a stuck {@code pause} while the final sweep lacks a process
 *   <tr><td>Recorder
 *       <td>The data on its disk. It then catches up
 *       <td>Its disk is the only full one, or it does not serve. It needs a spare
 *   <tr><td>Checker
 *       <td>Nothing. A second one runs meanwhile, and any agent takes over if none is left
 *       <td>It cannot read the whole history or deliver its files to the run directory, or a
 *           write to its disk blocks for {@code timeouts.agent}
 *   <tr><td>Agent
 *       <td>Its undo log. It adopts its processes and heals its faults. On a fleet, a service
 *           manager must restart it
 *       <td>Never
 * </table>
 *
 * <p>A worker process that moves for lack of commits runs until its replacement runs the workload,
 * the workload ends, or another coordinator takes over.
 *
 * <p>A coordinator avoids a machine on which a worker process has failed three times or was cut off
 * from the recorders, while another worker machine has had neither failure. Without one, it uses
 * the machine again after 2 minutes, or at once for a process that has no machine. A process that
 * must leave its machine and has no other target tries it after half of {@code timeouts.recovery}.
 *
 * <p>A worker process whose agent is absent may still run if its machine answers. The recorders
 * close its stream once its replacement has committed an append. A process that has stopped before
 * the workload's end, as at a cut-off coordinator's request, is restarted.
 *
 * <p>After the workload, a worker process that has printed no status for 10 s, while its agent
 * reports that it runs, is killed and restarted, so that it cannot append after the final sweep.
 * That is not possible while its agent is unreachable, and is not done while a fault suspends it.
 * Before the sweep reads, the recorders therefore close the stream of such a process, of a busy one
 * that cannot record, and of each replaced one. Its open invocations stay indeterminate, and it
 * exits when it resumes.
 *
 * <p>At the start, a process that no machine can run ends the run with 254. If the final sweep
 * fails for lack of a worker or a checker, or while another process has a node's port, the run ends
 * unsealed and {@code unknown}, and {@code isoproof heal} repeats the sweep. If a checker proves an
 * anomaly, the run is sealed and {@code invalid} instead, at once if all worker machines are lost.
 *
 * <p>An agent that missed the end of its run joins the next at once if another agent has that end,
 * and otherwise once the old run has had no coordinator for 45 s. An agent with a stuck fault tries
 * to undo it again, and refuses the next run if that fails.
 *
 * <h2>Unplanned interruptions</h2>
 *
 * <p>Each node has one timeline in the run log, built from its agent's journal:
 *
 * <table>
 *   <tr><th>State<th>From<th>Until
 *   <tr><td>{@code up}
 *       <td>The plugin finds the node ready, and its port belongs to this run's process
 *       <td>Any other state
 *   <tr><td>{@code held}
 *       <td>A {@code crash}, {@code restart} or {@code pause}
 *       <td>It is ready again
 *   <tr><td>{@code exited}
 *       <td>It exits without a request, even if its agent is hung or dead. The run restarts it
 *       <td>It is ready again
 *   <tr><td>{@code stopped}
 *       <td>A reboot, SIGTERM to its agent, or {@code abandon-timeout-seconds}
 *       <td>It is ready again
 *   <tr><td>{@code unobserved}
 *       <td>Its agent's last report
 *       <td>The agent returns, and its journal replaces the interval
 * </table>
 *
 * <p>The last two are interruptions, and every output lists them. A node that stays unobserved, or
 * has a requested stop whose exit code its agent could not read, leaves {@code node-exits} not
 * checked, unless it is lost or stuck.
 *
 * <h2>Replaced data</h2>
 *
 * <p>The harness never tests another run's server or data:
 *
 * <ul>
 *   <li>A node does not start while another process listens on its port. A service that already
 *       runs is stopped before its first start.
 *   <li>Once a node is ready, its directory gets the empty file {@code .isoproof-RUN_ID}. Without
 *       that file the node stays down, and no phase waits for it. Its machine counts toward {@code
 *       fleet.max-lost}, and if a node that was ready earlier is still up there, the run exits with
 *       2.
 *   <li>{@code heal} sweeps a cluster only if it finds the run's marker there.
 * </ul>
 */
@NullMarked
package io.isoproof.coordinator.supervisor;

import org.jspecify.annotations.NullMarked;
