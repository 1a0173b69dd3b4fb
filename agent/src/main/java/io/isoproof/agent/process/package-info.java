/**
 * Supervision of a run's processes, and the faults that act on processes.
 *
 * <h2>Processes and stops</h2>
 *
 * <ol>
 *   <li>Each start of a node runs under its own <b>monitor</b>, a small JVM that outlives the
 *       agent. The node's processes are the descendants of the monitor and of the main process,
 *       daemons included.
 *   <li>The <b>main process</b> is that of {@code start-command}, or the one that {@code
 *       pid-command} prints. It is never inferred. A server that the start command replaces before
 *       it returns is not judged.
 *   <li>If the main process does not own the node's port at first readiness, the run exits with
 *       254, and the message names the fix. The same applies if another node's start command
 *       launched that process. If this first happens after a restart, {@code node-exits} is not
 *       checked.
 *   <li>{@code supervisor: true} declares that the main process manages the server. Only its own
 *       exits are then judged, and the results say so.
 *   <li>{@code crash} kills all of the node's processes, and {@code pause} suspends them all.
 *   <li>A <b>stop</b> sends the stop signal to the main process, or runs {@code stop-command}.
 *       Processes that outlive the main one by 1 s get SIGTERM. All get SIGKILL at the stop
 *       timeout.
 *   <li>An exit is <em>requested</em> only if the agent recorded a crash or a stop before it.
 *       {@code node-exits} fails on every other exit, ready or not, on a stop's timeout, and on a
 *       stop code other than 0 or 128 plus the signal. A restart whose start command fails and
 *       leaves no server counts as an exit.
 *   <li>A plugin may declare an exit normal, by its code and last output.
 *   <li>A main process that systemd, Docker or a script reaps has no exit code, and the results say
 *       so. Its exits and stop times are still judged. Turn off the manager's automatic restart.
 *   <li>A reboot is an interruption. If the monitor is killed, the agent kills the node, and {@code
 *       node-exits} is not checked.
 * </ol>
 *
 * <p>The end of a run stops every node, and kills what its initialization left running. It waits 5
 * s for an initialization or start command. {@code stop-command} must be harmless for a stopped
 * service, because it also runs at the end of a run while a service manager's service is down,
 * after a failed start of such a service, and after a failed first start of any service.
 */
@NullMarked
package io.isoproof.agent.process;

import org.jspecify.annotations.NullMarked;
