# Packing machines: processes, cells, agents and the coordinator

## Problem

A million transactions a second on 500 one-core machines leaves 500 µs of a slow core for a transaction, in all roles and the kernel. The defaults had been chosen for runs with one process on each machine. All figures are single runs on VMs whose speeds differ; [the tables](where-the-time-goes.md#packed-cells) have the runs.

## Worker processes

| Default | Result |
|---|---|
| One for each 100 workers, at most 250 | A cell of 19,800 workers had 198 processes: 108,000 a second, 20 cores and 46 GB. With 33 it had 169,000, 7.6 cores and 8 GB |
| Up to 16 of 100, then 1,000 each | Kept for ten minutes. On 32 cores, 1,600 workers cost 68 µs a transaction in 16 processes and 30 µs in 4 |
| Up to 4 of 100, then 500 each, rounded down to a multiple of the clusters. Chosen | Rounding up would give a cluster of 600 workers two processes |

A process that serves a whole cluster of nine nodes used 0.23 cores, and a node 0.10. So it counts as two nodes, and is placed first. Before, its machine had five units of load beside others with three or four. This was not measured by itself. The first formula, a quarter of all nodes, reserved a whole machine for the one process of a cluster with 2,985 nodes.

Leaders cost about four times as much as followers, but every fault moves them, so placement cannot balance them.

## The size of a cell

Each cell dedicates 11 machines to the harness. The former limit of 60,000 a second would have dedicated 187 of 500.

| Limit | Result |
|---|---|
| 210,000, which one-core recorders sustain | **Wrong guess** that the recorders are the limit. The checker needed 7 µs a transaction for the default shapes with 1.1 million live keys, fell 8.7 million behind, and took 221 s for the verdict |
| 102,000, as two cells on the same machines | The checker used 0.5 to 0.7 cores, and the verdicts took 24 and 34 s, on a later build |
| 130,000. Chosen | Two thirds of the rate at which the checker then fell behind |

## The coordinator starved its own replies

With 34 clusters on a one-core coordinator, the progress line showed 25,000 transactions a second for two minutes while the workers ran 180,000. A partition of 2.5 s stayed open for 127 s, and 195 of 436 faults took effect. **Wrong guess:** that the nodes' machines were too slow, because the line's rate was believed.

A profile showed 36% of the samples in planning faults, and 2% in processing replies. A tick gave the queue 20 ms, and then ran the periodic tasks for as long as they took. Old reports made agents look absent and the log slow, so faults were planned 10 s ahead and logged again whenever their agents changed. The simulator drains its queue in every tick, so it could not show this.

A tick now first runs every task that is queued. The coordinator also uses only the first compiler, because the second took a tenth of the core. With both changes and 17 clusters, 593 of 593 faults took effect, at 0.23 cores instead of 0.56. They were not measured apart, nor with 34 clusters.

## An agent's idle cost

Three idle nodes, for 40 s, on a loaded machine with about 500 processes. Memory is the proportional set size, with the three monitors.

| Cost | Before | Change | After |
|---|---|---|---|
| Reports: reading every process of the machine each second | 1.7% of a core | Reread only members and new processes | 0.6% |
| Logs: listing two directories for each node every 100 ms | Most of the timers' 0.9% | Every 500 ms | Under 0.1% |
| Timers: a pool woke two threads for each task | 75 to 104 wake-ups a second | One sleeping thread for each task | 50 |
| Undeclared ports, with `--firewall`: reading all connections | Not measured | Stop after the listening sockets | 1.6%. The kernel searches its hash table for the first connection, and the table grows with the machine's memory |
| A young generation of 68 MiB | 239 MiB | 8 MiB | 178 MiB |

### With `sock_diag`

The agent had only the role `node`, in network and process namespaces of its own. Its three nodes served one transaction a second. CPU time is the sum of `schedstat` over its threads and the monitors', from 35 s into the workload. The first three rows ran at the same time for 60 s, at a load average of 160.

| Agent | Share of a core | Memory, MiB |
|---|---|---|
| With `--firewall`, reading `/proc/net/tcp` | 5.1% | 132 |
| With `--firewall`, and `sock_diag` for the listening TCP sockets | 1.8% | 133 |
| Without `--firewall` | 1.5% | 133 |
| The same on a dedicated 32-core EPYC VM, three runs of 30 s | 1.3%; 1.3%; 1.6% | 143 to 144 |

A read of `/proc/net/tcp` or `tcp6` took 8 ms with 128 GiB of memory, and one of `udp` 0.08 ms. On the dedicated VM the agent with `--firewall` exited at its start, in the old commit too, and its output was not kept.

The target of 1% is missed. The 1.5% are the five timers (0.76: 50 wake-ups and 60 reads of `/proc/PID/stat` a second), building reports (0.32), sending them (0.16), the compiler (0.14) and the monitors (0.06). Untried: a `pidfd` instead of those reads, which are about 0.25 by the profile, and timers that sleep until their task is due. Both together would leave about 1.1%, so reports would have to become rarer too.
