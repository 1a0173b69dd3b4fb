/**
 * Node networking, and the faults that act on packets.
 *
 * <h2>How packets are selected</h2>
 *
 * <p>Databases need no proxy. Traffic between agents, coordinators and recorders is never cut, and
 * neither is SSH.
 *
 * <p><b>A local run</b> has a private network namespace. Each node has a further namespace with an
 * address in 198.18.0.0/15, and all its traffic is routed through the run's. Rules there select
 * packets by address: nftables rules if {@code nft} is installed, and otherwise routing rules. The
 * kernel removes all of it when the run's last process exits.
 *
 * <p><b>On a fleet</b>, nodes share their machine's address and differ by port. A node's ports are
 * those that its plugin declares, and all others on which its processes listen when the fault
 * starts. The agent starts each node and worker process under a group ID of its own, from {@code
 * first-group-id}, and each node also in a cgroup of its own, which it keeps if it changes its
 * user. Before each fault the agent reads the group ID and the cgroup that each server really has,
 * and probes with them. If a node shares both with the agent or another node, the fault has no
 * effect. The machine that opened a connection knows its initiator by that identity and its
 * listener by port, so it drops the packets of both directions. A UDP datagram between two nodes'
 * ports is dropped only by its sender's machine. That machine makes the datagram's header invalid,
 * so that the receiver discards it and {@code sendto} succeeds. All rules are in the table {@code
 * inet isoproof_RUN_AGENT}, which is deleted when the run ends.
 */
@NullMarked
package io.isoproof.agent.network;

import org.jspecify.annotations.NullMarked;
