/**
 * The coordinator's event loop, and its connections to agents.
 *
 * <h2>Lost machines</h2>
 *
 * <p>A machine is <b>lost</b> while its agent has not reported for {@code timeouts.agent}, and two
 * other machines get no answer from it, not even a TCP reset. If only one other machine is
 * reachable, its probe alone decides, provided that the coordinator reaches a majority of the
 * recorders. A local run loses none.
 *
 * <ul>
 *   <li>No phase waits for a lost machine, or for a cluster that has lost most of its nodes. A
 *       plugin whose set-up needs every node cannot start without them.
 *   <li>Its nodes are exempt from the health checks, except for what was already seen. Nodes never
 *       move.
 *   <li>A fault that was active there is reported as stuck, without exit code 3.
 *   <li>Every output names it. With more lost node machines than {@code fleet.max-lost}, the run
 *       exits with 2.
 *   <li>One that is found lost between the seal and the results changes no outcome. The results
 *       name it, but the sealed history does not. One that is found lost later is only in the
 *       progress log.
 * </ul>
 *
 * <h2>Load with many worker processes</h2>
 *
 * <table>
 *   <tr><th>Role<th>Load
 *   <tr><td>Database
 *       <td>A request for each transaction, because a process with few workers has nothing to
 *           batch. Prefer fewer processes, or set a {@code rate}
 *   <tr><td>Recorder
 *       <td>About 90 batches a second from each process, which relays merge
 *   <tr><td>Worker with a relay
 *       <td>About 90 frames a second each way for each of its √N writers, for N processes
 *   <tr><td>Coordinator
 *       <td>A report from each agent every second, or every 2 or 3 seconds above 350 or 700
 *           agents. One-second rates then oscillate around the true rate; totals are not affected
 * </table>
 */
@NullMarked
package io.isoproof.coordinator.fleet;

import org.jspecify.annotations.NullMarked;
