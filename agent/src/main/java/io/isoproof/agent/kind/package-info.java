/**
 * Implements the built-in kinds of fault on nodes: one class for each.
 *
 * <h2>Confirmation and heal</h2>
 *
 * <table>
 *   <tr><th>Kind<th>Effect<th>Confirmed by<th>Heal
 *   <tr><td>{@code crash}
 *       <td>SIGKILL to all of the node's processes
 *       <td>None is alive
 *       <td>Starts the node on its old data. It must still run 200 ms later
 *   <tr><td>{@code restart}
 *       <td>A clean stop
 *       <td>The same
 *       <td>The same
 *   <tr><td>{@code upgrade}
 *       <td>The same, one node at a time
 *       <td>The same
 *       <td>Starts the node on the new version
 *   <tr><td>{@code pause}
 *       <td>SIGSTOP to all of them
 *       <td>Every thread is stopped
 *       <td>SIGCONT, until no process is stopped
 *   <tr><td>{@code partition}
 *       <td>Silently drops packets on directed links between nodes, or between clients and nodes
 *       <td>A TCP handshake over a cut link times out, and one over an uncut link is answered
 *       <td>Removes the rules, and lists the remaining ones
 *   <tr><td>{@code packet-loss}
 *       <td>Drops each packet on the links at random
 *       <td>The rules have counted a dropped packet
 *       <td>The same
 *   <tr><td>{@code delay}
 *       <td>Holds each packet on the links for {@code latency}, plus or minus up to {@code
 *           jitter}, which is drawn every 100 ms. A link keeps its order
 *       <td>The agent has held a packet
 *       <td>Delivers the held packets, and removes the rules
 *   <tr><td>{@code bandwidth}
 *       <td>Passes {@code kbit-per-second} on each link, and drops packets behind a backlog of 1
 *           s
 *       <td>The same
 *       <td>The same
 *   <tr><td>{@code clock-offset}
 *       <td>Shifts the wall clock of one node. The machine's clock and monotonic clocks do not
 *           change
 *       <td>The server has read the wall clock through the clock library, and a probe with its
 *           user reads the offset
 *       <td>The probe reads an offset of 0
 * </table>
 *
 * <p>A node's <b>server</b> is the process that listens on its port, or on any socket if the port
 * is unused. A fault counts only if the server is among the node's processes. A network fault also
 * needs it in the network namespace that the agent gave the node, so a container must use the
 * host's network.
 *
 * <p>Crashes, restarts and pauses that overlap on a process end with the last one, and a process
 * that is down stays down until then. Of overlapping clock offsets, the latest is in effect.
 *
 * <p>A fault that has only a part of its effect says so in its {@code detail}:
 *
 * <table>
 *   <tr><th>Situation<th>Result
 *   <tr><td>A target is down, or its agent is unreachable
 *       <td>The other targets are affected, and the detail names the missed ones
 *   <tr><td>A target is stopping or starting
 *       <td>A crash, restart or pause waits for that, and misses the target if the fault ends
 *           first
 *   <tr><td>A network fault needs an unreachable agent whose machine answers
 *       <td>The fault waits up to {@code timeouts.agent} for it, and otherwise has no effect
 *   <tr><td>A network fault concerns a machine that does not answer
 *       <td>Its links are omitted, and the detail names its nodes
 *   <tr><td>An agent restarts, and so undoes its part
 *       <td>The detail names the agent. A network fault is healed everywhere at once, and any
 *           other fault when no part remains
 *   <tr><td>The effect ends before the heal
 *       <td>The fault's {@code early-ends} in {@code results.json} give each {@code agent}, the
 *           {@code cause} and how long the effect lasted, as {@code effect-millis}. The fault is
 *           healed as after an agent's restart
 *   <tr><td>A worker process moves during a {@code clients} partition
 *       <td>It stays cut, because every reachable agent with the role {@code worker} has the
 *           rules. If its new agent was absent at the start, the detail names that, and the fault
 *           is healed at once
 * </table>
 *
 * <p>Each agent checks the effect twice a second, and once more before the heal:
 *
 * <table>
 *   <tr><th>Kind<th>Has ended early if
 *   <tr><td>{@code crash}, {@code restart}
 *       <td>Another program has started a server on the node's port. For a service, the heal runs
 *           the start command, and adopts the server that {@code pid-command} names
 *   <tr><td>{@code pause}
 *       <td>A process of the target runs again, or the target has exited
 *   <tr><td>{@code clock-offset}
 *       <td>The offset file has changed, or the server was started again without the clock
 *           library
 *   <tr><td>Any network fault
 *       <td>Another program has removed its nftables rules, as a firewall's reload does. On a
 *           fleet, also if a node has begun to listen on a further port
 * </table>
 *
 * <h2>Rolling upgrades</h2>
 *
 * <p>An {@code upgrade} becomes one fault for each node, {@code faults.interval} apart. Each is a
 * {@code restart} after which the node keeps the new version. It waits until its node and the
 * previous one have recovered from each fault that stops them or hits their disks. A stuck one ends
 * the upgrade. {@code target} is {@code all} or a list of nodes in order. A node whose fault has no
 * effect may keep its old version: {@code versions} of each cluster in {@code results.json} has
 * those with which each node became ready or exited.
 *
 * <p>A step also waits for its agent, and its request is repeated until that answers or its machine
 * is lost. An agent that restarts during a step completes it. Until the step has stopped its node,
 * another fault that may stop that node waits.
 */
@NullMarked
package io.isoproof.agent.kind;

import org.jspecify.annotations.NullMarked;
