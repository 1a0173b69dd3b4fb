# Lost machines, and work that moves

## Problem

"Lost" had three definitions: an agent without a report for `timeouts.agent`, a node that missed ten polls of the coordinator while its agent was
late, and a recorder that answered no status request. All three looked only from the coordinator. One night exempted three healthy nodes by the
second. Start-up was one sequence for all clusters, and needed every recorder and every node. An audit found a wrong exit code or no results
for each of these: a recorder's or a node's machine lost at the start, a worker JVM that cannot start, a checker with a full disk, a
coordinator without a route to the nodes, and a machine lost during a fault.

## Decisions

**Two predicates.** *Away* (no connection, and no report for `timeouts.agent`) moves work, which is always safe. *Lost* also needs two other machines
to get no answer, and only it excuses anything. Using *lost* for both was rejected: workers behind a dead agent on a live machine would never move.

**The probe** is a TCP connect to the agent's `first-port`, where a reset is an answer. ICMP needs privileges, and clouds filter it. The first
version used only that port, which the documented firewall rules opened on recorders' machines alone, so a dead agent there would have exempted
healthy nodes. A node's port is now tried second. It is not tried first, because MariaDB blocks a host after `max_connect_errors` aborted handshakes.

**Losses are logged as whole sets.** With one record for each loss and return, a predecessor's last record can reach the sealed history without the
successor having read it, and the machine would stay lost for ever. The addresses are logged too, since a successor never sees a dead worker machine.

**Readiness through another machine** runs in the agent, with a database handle for each call. A worker process already has a handle, but a cluster
may have only one, it may be on the coordinator's machine, and its tasks cancel each other. Agents are asked only after 2 s, and every 2 s.

**The recorders' first start needs all of them**, because a majority of empty disks cannot tell a new run from lost data. Options without a spare:

| Option | Why not |
|---|---|
| Let a majority establish the group | It changes the recovery rule on which the promise of no lost record rests |
| Run the missing recorder on another's machine for the whole run | Two of three recorders on one disk are a majority, so one machine could lose records |
| Run it there only while the others have no active majority | Chosen. The protocol is unchanged |

**Clusters share one workload clock**, since samples, faults and coverage use it. Beginning with the first ready cluster would cost the others
coverage in short runs, and waiting for all lets one cluster cost minutes. They get as long again as the first took, at least `timeouts.agent`, and then
join late.

**The end of the workload travels in acknowledgements.** A lease that the coordinator renews would stop the workers during each takeover, or, if long,
delay the sweep by its length. An agent cannot be relied on, because it may be the part that hangs. A worker that can append must hear from a
majority of recorders, so that channel reaches exactly the workers that matter, and costs one byte for each acknowledgement.

**A successor takes the workload's time from the workers' monotonic clocks.** It used the difference of two coordinators' wall clocks, clamped to 60 s.
If no worker survived, no workload ran, so the last sample is right.

## Not built

Nodes are not placed again when a machine is lost before the set-up. A cluster of one node, or one whose set-up needs every member, then fails to start.
