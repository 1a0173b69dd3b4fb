# Partitions between nodes that share a machine

**Problem.** A partition must cut one direction between two unmodified programs that may be on the same machine. The default local run has neither root nor `nft`.

| Option | Outcome |
|---|---|
| A TCP proxy for each link | Not built. MongoDB and Galera tell peers their addresses, which bypasses the proxy. A proxy also acknowledges bytes that a cut link would not |
| A loopback address for each node | Not built. Programs do not bind their outgoing connections, so the source address does not identify them |
| A cgroup for each node | Not built. It takes processes away from the supervisor that accounts for them |
| A group ID for each node | Used on fleets. It needs root: an unprivileged user namespace maps one group only |
| A network namespace for each node | Used locally. On a fleet it would need NAT or routable addresses |

## Local runs

We expected the extra hop to slow the database. Round trips of 100 bytes, with both ends pinned to one core of a busy 32-core machine, in three alternating trials of 200,000:

| Path | µs a round trip |
|---|---|
| Loopback | 24.8, 20.8, 19.7 |
| Client to node (one veth pair) | 24.2, 20.6, 20.2 |
| Node to node (two pairs, forwarded) | 26.8, 24.7, 24.7 |

- The user namespace keeps the caller's user ID and passes capabilities as ambient ones. The usual mapping to root would make PostgreSQL refuse to start.
- Without `nft`, routing rules send packets to an interface that discards them. A `blackhole` rule would fail a local `connect` at once, whereas a partition makes it time out. Routing cannot drop at random, and the test kernel had no netem, so packet loss needs `nft`.
- **Mistake:** nodes first had a default route. Their DNS queries then timed out instead of failing, and a reference node took 11 s to start instead of 3 s. They now route only 198.18.0.0/15.

## Fleets

The receiver of a packet cannot tell which node on another machine sent it. Tagging packets in the DSCP field was the first idea. The kernel refuses that rule inside a user namespace, and the field has only 64 values. Instead the machine that opened a connection filters both of its directions: requests by the socket's group, and replies by a conntrack mark.

The reply rule matters. With it removed, a one-way partition leaks on connections that the receiver opened, and `NetworkFaultTest` fails. A TCP probe cannot show this, because a handshake needs both directions, so that test sends single bytes over connections opened from each side.

The lease is one set element with a timeout, which every rule of the fault looks up. So the same mechanism ends partitions and packet loss while the agent is dead.

## Confirmation time

A probe must time out to confirm a cut, which takes 250 ms. With three agents in separate namespaces on a machine at load average 48, seven partitions were confirmed 341 to 523 ms after their scheduled time, and four crashes 179 to 246 ms after it.

## 49 packed nodes

Two agents in separate namespaces ran 25 and 24 reference nodes on a busy 32-core machine, under each shape of partition and packet loss on all links. One run each:

| Rules | Partitions between nodes, applied after | Packet loss, applied / confirmed after |
|---|---|---|
| One for each link and direction, up to 2,400 | 246 to 437 ms | 1,371 / 2,751 ms |
| One for each local node, peer machine and direction, with a set of ports: up to 100 | 53 to 97 ms | 134 / 245 ms |

The quadratic list of links was the suspect, but it is unchanged: the time was in `nft`.

## Nodes that change their identity

A node started with `exec runuser -u nobody -- SERVER` lost its assigned group ID, so no rule matched it. The probe still ran under the assigned group, so the partition was confirmed, and a split-brain store passed.

| Option | Result |
|---|---|
| Match the server's real user or group ID | Fails for several nodes on one machine, which usually switch to the same user. Kept as the fallback |
| A cgroup for each node, matched by `socket cgroupv2` | Chosen. It survives `setuid`, and gives systemd services a match without a `Group=` |

The root cause was that the probe imitated the assignment and not the process. So rules and probes now come from the identity that the owner of the listening socket has when the fault starts. `WrappedNodeTest` cuts one of three nodes that all run as user 65534, and expects no effect for a node that takes the agent's identity.

nft resolves a cgroup's path against `/sys/fs/cgroup` when the rule is added, so the path needs `unified/` on a hybrid machine, and a service whose cgroup is created again needs a new rule.

## Undeclared ports

On a fleet, only the plugin's ports were cut. Peers that also talked on port + 1000, as a Redis cluster bus or Patroni's REST API does on its own port, were not partitioned, and the fault was reported as effective. The initiator's machine must know which node owns the destination port, and only the listener's machine knows that.

| Option | Outcome |
|---|---|
| Drop all that a node sends to the peer's machine | Not built. It is wrong for packed nodes, and cuts a node from other services on that machine |
| Drop on the receiver, by the socket's cgroup | Not built. It cannot tell a node from a client on the sender's machine |
| Have the user declare further ports | Not built. The agent can know them, and some are drawn anew at each start |
| Each agent reports its nodes' listening ports, and the fault names them | Chosen |

Searching every descriptor of every node process is slow, so an agent does that only when the machine's listening sockets change, and before a fault. A port that opens during a fault ends it, with a detail. Extending the rules instead would leave a time in which packets crossed. UDP sockets in the ephemeral range are omitted, because each DNS query would otherwise end a partition.

A node now marks every connection that it opens. With only the known ports marked, an idle connection would have no mark at the fault's start, and its first inbound packet would pass.
