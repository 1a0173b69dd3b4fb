# Delay and bandwidth

**Problem.** No fault slowed a link. The usual tool, netem, is missing from the test kernel, and so is the nftables statement `queue`. A local run must also work without root.

**Design.** The fault's nftables rules are those of a partition, with its lease. They jump to one rule with the iptables target NFQUEUE, and a thread of the agent gives each packet its verdict when the link's model releases it.

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| How to write the NFQUEUE rule | Mark packets, and run `iptables-nft`. That needs another package, overwrites packet marks, and puts a rule outside the run's table | One netlink message into the run's table, so `nft delete table` stays the whole undo |
| Who holds the queue | A process of its own, which would need supervision, and could outlive the run | The agent. The kernel deletes the queue with its socket, and the rule then passes packets |
| A full socket | `FAIL_OPEN`, which passes packets early and out of order | Drop them, as a congested link does. No packet then arrives before its time |
| Jitter | A draw for each packet, which raises the mean if the order is kept | A draw for each link every 100 ms. In `LinkModelTest`, 50 ± 20 ms keeps a mean below 52 ms |
| What a link is | Each connection, which multiplies the limit by a pool's size | A pair of addresses. On a fleet, packed nodes therefore share a limit |

## Measurements

A Python client in the nodes' namespaces, in a local run of user `nobody`, on 17 cores of a shared machine at a load near 40. One run:

| Fault on n3 | Link | Result |
|---|---|---|
| `latency: 50ms` | n3 to n2, 40 messages | 50.2 ms at least, median 50.7, at most 52.5. Round trip 101.4 ms |
| | n1 to n2 | Median 0.01 ms |
| | n1 to n3, 10 MB | 223 Mbit/s |
| `kbit-per-second: 4000` | n1 to n3, 250 kB on a used connection | 3.95 Mbit/s |
| | n1 to n3, 4 MB on a new connection | 3.80 Mbit/s |
| | n1 to n2 | 3,775 Mbit/s |

On a fleet of four agents on one machine, a node's agent and then the coordinator were killed after the intent, after a queue was bound, while the fault was applied, and during its heal. No queue or rule remained after any of the eight, or after `heal`, and the run exited with 0.

## What went wrong

- **A new connection's first 250 kB took 765 ms instead of 500.** The model was the suspect. The excess equals two packets of 64 KiB, the size that a local link's MTU allows, and later transfers take 505 ms. That fits spurious retransmissions after a fast handshake, which we did not capture. The test measures the best of three transfers on one connection.
- **Deleting a base chain drops every queued packet of the namespace.** So the heal of an overlapping fault only flushes its chains while a queue exists, and a queue delivers its packets before its own rules go.
- **Checking the kernel at each agent's start cost 50 to 65 ms of CPU time,** also in runs without these kinds. Only a run that has one of them does that now.
- **On a fleet, a connection's initiator holds its own packets in `output`,** because only it knows both ends. They still count against their socket, so TCP sends few at a time. We found no way to release them from the socket there. Replies, and all links of a local run, are not affected.

## 200 nodes

Milliseconds from the scheduled time until the rules were installed, for 200 idle Redis nodes in a local run, on 17 cores at a load of 110 to 140. One run each:

| The agent plans | `halves`, twice | `ring` | `delay` on all 39,800 links |
|---|---|---|---|
| Each link, and merges the rules | 1,185 and 512 | 960 | 4,029 |
| Each group, as one rule | 155 and 45 | 274 | 90 |

A fleet agent still plans each link.
