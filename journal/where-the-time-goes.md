# Where the time goes

## The question for a fleet

No night had run with the rotating shapes and the sweep of every node. On separate machines, which resource limits each phase between the last transaction and the verdict, and which machines finish last? One machine cannot show this, because its loopback has no bandwidth limit and all roles share its cores.

## Method

The night is `examples/fleet.yaml` without its `schedule` and standby, with `--workers 2400 --rate 0 --seed 2` and `lost-update` at 2e-8. It is stopped after 360 million transactions. It has 21 VMs: nine nodes and four worker machines with 4 cores, five recorders and two checkers with 1 core, and the coordinator. Round trips take 2 ms. Traffic passes through a tunnel that uses the machines' own cores, and three TCP senders reached 426 MB/s into one worker machine. Each night is one run on other VMs, whose hosts are shared.

Every machine logged `/proc/stat`, `/proc/diskstats` and `/proc/net/dev` four times a second. *Computing* is user time, *kernel* is system and interrupt time, most of it sending and receiving, *disk* is I/O wait, and *stolen* is time that the VM's host gave to others. Request times come from the recorded history.

## The night at 425c85b9: 68.8 s

361.4 million transactions at 214,000 a second, 19.4 million keys and 57 faults. The anomaly was proven live.

| Phase | Took, s | Limit, s | How the limit is counted | Machines done: half; 90%; last, s | Computing | Kernel | Disk | Stolen | Idle | Waiting for |
|---|---|---|---|---|---|---|---|---|---|---|
| Heal and settle | 2.6 | 2.4 | `timeouts.settle`, the probe and four clock samples | One timer | Checkers 76% | 11% | 2% | 1% | 10% | The timer. The digests barely fit into it |
| **Sweep** | **61.5** | **2.0** | 3.3 GB of lists into four machines at 426 MB/s | Nodes: **32; 53; 61** | Nodes 14%, workers 11% | 8%, 10% | 1%, 0% | 20%, 4% | 58%, 75% | Each other |
| Rereads | 0.8 | 0.1 | One query | One checker answers | Checkers 66%, with the next row | 5% | 0% | 1% | 28% | The checker's core |
| Stop and seal | 0.8 | 0.4 | The exit of a JVM, and two rounds of fsync | Not recorded for each machine | Nodes 1% | 4% | 0% | 6% | 89% | The nodes' exits |
| Final check | 3.2 | 0.1 | Writing the results. Nearly all data arrived earlier | The first checker counts | Checkers 90% | 6% | 0% | 1% | 3% | The checker's core |
| **Total** | **68.8** | **5.0** | | | | | | | | |

The sweep's shares are for the 54 s until eight of the nine nodes were done. Its 90,828 range reads took 10.5 ms at the median and 96 ms at the 99th percentile.

| Node | Done after, s | Median; 99th percentile of a read, ms | Reads in flight, mean | Stolen in the first 25 s | CPU s |
|---|---|---|---|---|---|
| n3, n5, n1 | 24, 25, 25 | 7 to 8; 16 to 21 | 3.2 to 3.5 | 1 to 8% | 38 |
| n7, n4 | 29, 32 | 11; 28 to 43 | 4.2 to 4.4 | 12 to 18% | 50 to 52 |
| n6, n8 | 38, 41 | 11 to 16; 81 to 123 | 5.0 to 5.2 | 35 to 47% | 48 to 57 |
| n2, n9 | 53, 61 | 19 to 29; 125 to 163 | 5.4 to 5.8 | 54 to 65% | 48 to 57 |

- **The machines mostly waited.** Even the fastest nodes were 60% idle, with three reads in flight. Each node received 137 MB of key numbers, and sent 370 MB of lists.
- **The last nodes were on slower machines.** All had the same work, and their order follows the stolen time. A node's reads cannot move to another node, so only less work for each key and fewer wake-ups shorten that tail.
- **A node's CPU time is the next limit:** 2 µs a key, or 9.4 s on four cores.
- **Wrong guess:** that the workers' bandwidth limited the sweep. They received 24 MB/s each.

## The night at 5dc0f443: 37.8 s

This build has [a reader beside each node](node-readers.md), [pages of keys](sweep-speed.md), and the shapes `index` and `long`. Its VMs were older and busier: 361.7 million transactions at 140,000 a second, 19.9 million keys and 87 faults. Whether the new shapes also lower the rate was not separated from that.

| Phase | Took, s | Machines done: half; 90%; last, s | Computing | Kernel | Disk | Stolen | Idle | Waiting for |
|---|---|---|---|---|---|---|---|---|
| Heal and settle | 6.4 | One checker answers | Checkers 65% | 18% | 6% | 4% | 7% | The checker's digests |
| **Sweep** | **25.8** | Nodes: **8.3; 21; 26** | Nodes 29%, workers 4% | 9%, 2% | 0%, 0% | 11%, 1% | 52%, 93% | Three slow machines |
| Rereads, stop and seal | 1.7 | | Checkers 79% | 6% | 0% | 1% | 14% | The checker's core |
| Final check | 3.8 | The first checker counts | Checkers 86% | 11% | 1% | 1% | 0% | The checker's core |

| Node | Done after, s | Median; 99th percentile of a read, ms | Stolen in the first 7 s | CPU s, with its reader |
|---|---|---|---|---|
| Six | 7.0 to 9.4 | 1.8 to 2.4; 15 to 18 | Under 1% | 23 to 32 |
| n7, n1, n9 | 19, 21, 26 | 4.7 to 7.6; 45 to 50 | 18 to 36% | 37 to 51 |

The waiting is gone: the six fast nodes were 76 to 85% busy until they finished. Two thirds of the sweep is now the tail of three machines whose hosts were overcommitted.

## The night at e767c761: 21.8 s

The same VMs, with whole-range requests and [the checker's changes](live-throughput.md): 361.3 million transactions at 124,000 a second, 20.0 million keys and 98 faults. The hosts' load differs between the nights, so the sweep's gain is not all the code's.

| Phase | Took, s | Limit, s | Machines done: half; 90%; last, s | Computing | Kernel | Disk | Stolen | Idle | Waiting for |
|---|---|---|---|---|---|---|---|---|---|
| Heal and settle | 3.5 | 2.4 | One checker answers | Checkers 80% | 9% | 1% | 2% | 9% | The digests, then the readers' start |
| **Sweep** | **15.5** | 2.0 | Nodes: **12.5; 15.5; 15.7** | Nodes 43%, workers 4% | 10%, 2% | 1%, 0% | 10%, 2% | 36%, 92% | The nodes' cores |
| Rereads, stop and seal | 1.3 | 0.5 | | Checkers 59% | 5% | 0% | 5% | 32% | The checker's core, and the nodes' exits |
| Final check | 1.5 | 0.1 | The first checker counts | Checkers 92% | 6% | 0% | 2% | 0% | The checker's core |
| **Total** | **21.8** | **5.0** | | | | | | | |

A read of a range took 3.4 to 8.8 ms at the median, by node, and 87 to 127 ms at the 99th percentile. The two nodes without stolen time finished after 6.6 and 7.1 s, with 22 and 23 CPU s. The three last had 11 to 30% stolen, and needed 33 to 45 CPU s.

**What stands in the way of 15 s:** the CPU time of a node and its reader, 1.1 µs a key on an idle host and up to twice that on a busy one, while the workers' machines are 92% idle. Untried: giving a slow node's hashing back to the workers, and compiling the reader during the settle time.

## The question for 100 small machines

A million transactions a second on 500 one-core machines needs five cells of 300 nodes, 20,000 workers and 200,000 a second each. No run had packed a machine that densely. Which role saturates first in one such cell?

## Hard cases at 425c85b9

One run each. The cell has 100 one-core machines: a coordinator, five recorders, two checkers, and 92 for 33 clusters of nine nodes and 19,800 workers. It runs for four minutes at a limit of 200,000 a second, with the default faults and `lost-update` at 1e-5 in one cluster, which was the only one with proofs.

| Run | Rate | Verdict, s | Heal and settle | Sweep | Rereads | Final check | What limited it |
|---|---|---|---|---|---|---|---|
| The night's fleet for 3 minutes, with `lost-update` at 1 | 188,000 | 17.7 | 2.7 | 8.0 | 1.4 | 5.0 | Not profiled. It counted 323,000 cycles in 34 million transactions |
| The cell, with the default of 198 worker processes | 108,000 | 98.7 | 35.3 | 7.4 | 44.7 | 8.9 | Rate: the shared machines, at 12% idle. Verdict: the checker |
| The cell, with 33 worker processes | 169,000 | 53.8 | 7.4 | 18.0 | 18.1 | 8.9 | The same, at 24% idle on average, and under 5% on a tenth of them |

- **The one-core checker sets a cell's verdict time.** It was 96 to 99% busy in the sweep, the rereads and the final check, while the nodes' machines were 60 to 92% idle. So many workers have more live keys than the 400,000 that digests may exclude. A third to a half of the ranges got no digest, and were recorded as lists for each of nine nodes.
- **The default of one process for each 100 workers costs a third of the rate.** 198 processes used 20 cores and 46 GB, and 33 used 7.6 cores and 8 GB for more transactions.
- Nodes used 31 cores, or 185 µs a transaction, and agents 4.1 cores. The kernel and the tunnel took 23% of the shared machines.
- The checker needed 4.8 µs a transaction with 33 clusters, and 1.8 µs in the night.
- The workload began 55 s after the command with 198 processes. 43 to 56% of the planned faults were skipped, because their cluster was still recovering.
- The progress line counted 83 cycles where the result had "at least 7".

## The question for one 32-core machine

The target of 15 s is stated for a night on one machine, where nine nodes, their readers and the checker share 32 cores. No such night has run since the rotation and the readers. Which role's CPU time limits its sweep? And does the checker count a cycle for each logged firing of a rare bug, which the last night left in doubt? The night needs an otherwise idle machine for an hour.

Each row is one run of `examples/nightly.yaml --rate 0 --workers 1600` on a 32-core EPYC VM, whose disk was too small for the history, so that was on tmpfs.

| Run | Rate | Verdict, s | Heal and settle | Sweep | Rereads, stop and seal | Final check | Firings that did not abort; cycles |
|---|---|---|---|---|---|---|---|
| c4c2451a, stopped at 140 million, with 8.0 million keys | 115,000 | 8.3 | 2.6 | 4.3 | 0.9 | 0.5 | 12; 11 |
| 3eff4032, 361 million, with 20.9 million keys | 263,000 | **9.3** | 2.7 | 5.4 | 0.6 | 0.6 | 16; 14 |
| The same with `standard` alone, 362 million, with 14.0 million keys | 281,000 | **7.0** | 2.4 | 3.6 | 0.5 | 0.4 | 19; 19 |

| Phase of the second row | Took, s | Limit, s, and how it is counted | Computing | Kernel | Disk | Stolen | Idle | Waiting for |
|---|---|---|---|---|---|---|---|---|
| Heal and settle | 2.7 | 2.4: `timeouts.settle` and the probe | 7% | 1% | 1% | 2% | 89% | The timer |
| Sweep | 5.4 | 1.7: the nodes' own 54 CPU s on 32 cores | 56% | 13% | 0% | 10% | 21% | CPU: 55 s in the workers and 54 s in the nodes |
| The rest | 1.2 | 0.5 | 10% | 5% | 0% | 1% | 84% | One thread of the checker, and the nodes' exits |
| **Total** | **9.3** | **4.6** | | | | | | |

All nodes share the machine, so there is no tail of machines: 85% of the reads were done after about 4.6 s. The workers' processes used 13 cores in the first 3 s and 6 afterwards, which suggests compilation. During the workload, a transaction took 5.3 ms at the median and 21 ms at the 99th percentile, and 11.8 µs of CPU time in the workers, 4.3 in the recorders, 1.6 in the checker and 21.8 in the nodes. The machine was 60% idle.

A firing yields no cycle if either transaction fails afterwards; the three without one were not traced. The cold check counted the same 14, and [100 of 100 planted ones](anomaly-counts.md) in a generated night, so the earlier night with one cycle showed no regression.

**What stands in the way of the limit:** the settle time is a quarter of the total, and the workers' half of the sweep's CPU time is hashing and compilation.

## Packed cells

The question: after the changes to the workers and to [placement](placement.md), does a packed cell hold 204,000 a second, and which role sets its verdict time?

One run each on the same 97 one-core VMs: 34 clusters of nine nodes, 20,400 workers, the default shapes and faults, and `lost-update` at 1e-5 in one cluster, which was the only invalid one. The limit is again about 5 s.

| Run | Rate | Verdict, s | Heal | Settle and digests | Sweep | Rereads | Stop and seal | Final check |
|---|---|---|---|---|---|---|---|---|
| One cell at 96fc4e71, 240 s | 182,000 | 221 | 5.2 | 81.8 | 16.3 | 54.5 | 4.8 | 58.8 |
| The same, 150 s | 173,000 | 71 | 4.2 | 22.6 | 10.0 | 14.9 | 4.5 | 15.3 |
| Two cells shortly before 9b7a3f07, 180 s: the first | 139,000 for both, and 157,000 once compiled | 24 | 3.5 | 2.7 | 6.9 | 3.5 | 1.4 | 6.2 |
| The second | | 34 | 7.1 | 3.3 | 3.1 | 12.4 | 1.5 | 6.6 |

| Phase of the two cells | Machines | Computing | Kernel | Disk | Stolen | Idle: mean; the busiest tenth |
|---|---|---|---|---|---|---|
| Workload | 74 with nodes and workers | 48% | 27% | 1% | 9% | 16%; 5% |
| | 10 recorders | 27% | 25% | 2% | 14% | 32%; 16% |
| | 4 checkers | 40% | 7% | 0% | 2% | 52%; 19% |
| Sweep | Nodes and workers | 22% | 12% | 0% | 7% | 59%; 34% |
| | Checkers | 83% | 11% | 0% | 4% | 2% |
| The second cell's rereads and check | Nodes and workers | 2 to 5% | 5% | 0% | 3% | 85 to 92% |
| | Its checkers | 85% | 7% | 0% | 4% | 2 to 6% |

- **The nodes' machines limit the rate**, and the checker's core the verdict. A transaction took 90 ms at the median and 830 ms at the 99th percentile, and 200 µs of the nodes' CPU time, 58 µs of the workers' and 23 µs of the agents'.
- The single cell's checker had more live keys than its heap, and wrote 11 GB for 44 million transactions. Its rereads decoded the sweep once for each cluster. [Both are fixed](live-throughput.md).
- The single cell's coordinator [starved its own replies](placement.md#the-coordinator-starved-its-own-replies).

## 400 workers on a network

The question: do 400 workers on 20 one-core machines hold 50,000 a second against nine 4-core nodes? Loopback has no round trips, so one machine cannot show where their 8 ms a transaction go.

| Run, once each | Rate | Latency: median; 99th percentile |
|---|---|---|
| The build of the two cells, five minutes with the default shapes and a fault every 30 s | 29,700 | 9.2; 39 ms |
| The same build, 90 s of `standard` without faults | 39,000 | |
| 9b7a3f07, with [shorter queues in the leader](transaction-cost.md), five minutes as in the first row | 29,900 | 8.8; 38 ms |

In the last run a worker's cycle took 13.4 ms on average, outages included. The logs give the means of the requests that need replication:

| Part | ms | Its limit |
|---|---|---|
| The store: replication of a log entry | 8 to 11 | 2 to 3: a round trip to the followers took 1.5 to 2.7 ms, and an fsync 0.3 to 1 ms |
| The store: waiting for the next entry, and executing | 3 to 6 | |
| The network, and the client's threads | 3 to 4 | 1 to 2 |
| The harness | Not separable from the outages. A worker's machine used 0.22 cores | |

**The store's replication stands in the way.** The leader's machine was 73% busy, with 42% in the kernel and the tunnel, and the rate followed the leader's host, from 19,000 to 44,000. With CUBIC instead of BBR, replication still took 7.9 to 10.5 ms.

## A machine's loss in a night's sweep

The question: how long does a fleet's night take to its verdict if the leader's machine is destroyed during the sweep? Only the simulator has shown that, and one machine cannot lose a machine.

One run of b3b4d2c7 on the 21 VMs of the first nights: 358.9 million transactions at 165,000 a second, with 19.7 million keys. The machine was destroyed 6 s after the workload, which turned out to be 1 s before the sweep began.

| Phase | Took, s | Waiting for |
|---|---|---|
| Heal and settle | 6.6 | Probably the readers' start, which may take 6 s: the digests were ready after 2 s |
| Sweep | 16.3 | The other eight nodes were read within 14 s. Then the confirmation of the loss, 17 s after it |
| Rereads, stop and seal | 0.9 | |
| Final check | 4.1 | The checker's core. It took 1.5 s at e767c761; the run now also stores timelines for `explain`. Not profiled |
| **Total** | **28.0** | |

## A quarter of the million

The question: with the later changes to the workers and the checker, do two of the eight cells of `examples/cells.yaml` hold their 255,000 a second on 124 one-core machines, and how much of the nodes' cost depends on the cluster's size? The answer decides whether 500 machines are worth a run. It also rehearses the independent count and the loss of the root.

One run each of a1447458, for 150 s with 25,500 workers, the default faults, and `lost-update` at 1e-5 in one cluster, which was the only invalid one. The second run has the `witness` plugin, which then lacked queries and pauses. After 105 s it lost six machines: the root, a cell's coordinator, a recorder and three with nodes and workers.

| Run | Rate: mean; once warm | Cell | Verdict, s | Heal | Settle | Sweep | Rereads | Stop and seal | Final check |
|---|---|---|---|---|---|---|---|---|---|
| 42 clusters of nine | 189,000; 205,000 | 1 | 33.9 | 3.3 | 2.3 | 8.8 | 7.5 | 1.4 | 10.6 |
| | | 2 | 46.3 | 8.1 | 3.4 | 3.3 | 20.8 | 1.6 | 9.3 |
| 76 clusters of five | 200,000; 215,000 | 1 | 68.9 | 15.1 | 2.3 | 4.2 | 29.4 | 1.8 | 16.1 |
| | | 2 | 36.5 | 9.5 | 3.8 | 5.1 | 3.7 | 1.3 | 13.2 |

| Machines, in the first run | Phase | Computing | Kernel | Disk | Stolen | Idle: mean; the busiest tenth |
|---|---|---|---|---|---|---|
| 102 with nodes and workers | Workload | 46% | 25% | 1% | 8% | 20%; 6% |
| 10 recorders | Workload | 36% | 29% | 2% | 12% | 22%; 4% |
| 4 checkers | Workload | 40% | 9% | 0% | 5% | 46%; 30% |
| 4 checkers | Sweep | 82% | 13% | 0% | 5% | 1%; 0% |

- The nodes used 41 cores, the workers 7.8, the tunnel 7.1, the agents 4.2 and the monitors 1.3. **Wrong guess:** that replication to eight followers was the nodes' cost. With five nodes in a cluster they still used 38 cores. The default faults restart a JVM in each cluster about every 10 s, and such a fault stayed open for 10 to 12 s.
- The checker's core was again the limit of the verdict, in the rereads and the final check.
- The independent count passed in both cells: none of 30 million witnessed calls was lost or altered.

The same question is then asked of 16995813, which has fewer packets and a shorter start in the store, and `all-models: false`. If the two cells hold, the last question follows: do 500 machines run a million a second through the loss of 5% of them, and how long does the root wait for the verdict?

On 124 machines, a limit of 275,000 a second made three cells. They averaged 249,000 over 180 s, and 275,000 once warm, with the `witness` plugin and all six shapes. Their verdicts took 16.5 to 17.5 s. The VMs were others than before, and the [store's](packed-machines.md) and the [checker's](cell-verdict.md) changes were measured only together.

## A million a second on 500 machines

One run of `examples/cells.yaml` with seed 2 at 16995813, wrapped in the `witness` plugin. 498 agents and the root had one core each. The root's standby had eight, because it also held the nine collectors. After 191 s, 24 agents' machines, chosen by a shuffle of their names, and the root were destroyed. They had 81 nodes, 12 worker processes and a recorder.

| Figure | Measured | Target |
|---|---|---|
| Nodes; workers | 1,539; 102,600 | 1,500; 100,000 |
| From the command to the workload | 41 to 46 s, by cell | 60 s |
| Mean rate over 360 s | 1,090,578 a second, of which 80% committed. It passed a million after 22 s | 1,000,000 |
| Faults | 7,527, of which 11 are stuck on lost machines. 2,661 more were skipped during a recovery | |
| Clusters | 170 valid, and the one with the bug invalid, with 26 cycles | |
| Independent count | 392.6 million witnessed calls; none lost or altered, and nothing unexplained, in all nine cells | |
| From the last transaction to the standby's `results.json` | **23.5 s**, and 26 s to its exit | 20 s |

| Phase of a cell | Took, s: fastest; median; slowest cell | Limit, s | Waiting for |
|---|---|---|---|
| Heal | 2.1; 3.2; 5.5 | 0.5 | Probably the last `long` transactions and restarted nodes. Not profiled |
| Settle | 2.3; 2.3; 3.6 | 2.3 | The timer |
| Sweep | 5.9; 8.8; 11.6 | 2: the 660 CPU s that nodes and workers used in its first 8 s, on 376 cores | The busiest machines of each cluster |
| Rereads | 0.1; 0.7; 4.1 | 0.1 | The checker's core |
| Stop and seal | 0.7; 0.9; 1.5 | 0.5 | The nodes' exits |
| Final check | 1.3; 2.1; 4.2 | 0.1 | The checker's core |
| **Total** | **16.6; 18.1; 21.4** | **5.5** | |
| The root's collection, with the logs | 3 to 4 more | 0.1 | The cell's coordinator, which first collects its agents' logs |

| Machines | Phase | Computing | Kernel | Disk | Stolen | Idle: mean; the busiest tenth |
|---|---|---|---|---|---|---|
| 377 with nodes and workers | Workload | 41% | 21% | 1% | 5% | 32%; 20% |
| 41 recorders | Workload | 28% | 21% | 2% | 5% | 43%; 35% |
| 16 checkers | Workload | 26% | 8% | 0% | 2% | 64%; 60% |
| Nodes and workers | Sweep | 22% | 12% | 0% | 4% | 62%; 28% |
| Recorders | Sweep | 37% | 24% | 1% | 5% | 32%; 11% |
| Checkers | Sweep | 72% | 13% | 0% | 4% | 11%; 0% |

The rate was the test's limit, not the machines'. A transaction took 120 µs in the nodes, 28 in the workers, 13 in the agents, 11 in the recorders and 4 in the checker.

**What stands in the way of 20 s:** the root collected each cell 3 to 4 s after its verdict, probably because the cell first collects its logs. The last cell had its verdict 19 s after the last transaction. The sweep is next: one worker process on a shared core hashes for all nine nodes of its cluster, since readers start only for larger sweeps.

## The last night on a fleet

The question: no fleet night has run without a loss since the sweep was halved and stopped waiting for its readers. Does it now get its verdict in 15 s? And do the store's fewer packets raise the rate of 400 workers on a network?

Both ran on 48249ddc. The night is that of [Method](#method): 360.6 million transactions at 161,000 a second, with 20.0 million keys and 75 faults.

| Phase | Took, s | Limit, s | Computing | Kernel | Idle | Waiting for |
|---|---|---|---|---|---|---|
| Heal and settle | 3.0 | 2.4 | | | | The timer. The readers no longer delay it |
| Sweep | 7.9 | 2.0 | Nodes and workers 39%, checkers 63% | 10%, 8% | 49%, 27% | The readers' start, then their cores |
| Rereads, stop and seal | 1.5 | 0.5 | | | | The checker's core |
| **Final check** | **31.3** | 0.1 | Checkers 91% | 6% | 0% | The checker's core |
| **Total** | **43.7** | **5.0** | | | | |

The sweep has halved again, but the final check, which took 1.5 and 4.1 s in earlier nights, took 31 s. It was not profiled. The suspect is the [supplementary timelines](cell-verdict.md#the-other-models), which only the verdicts of other models need. The same VMs then repeated the night with `all-models: false`: 360.2 million transactions at 194,000 a second, with 63 faults.

| `all-models` | Verdict, s | Heal | Settle | Sweep | Rereads | Stop and seal | Final check | Widest clock-skew bound |
|---|---|---|---|---|---|---|---|---|
| `true` | 43.7 | 0.5 | 2.5 | 7.9 | 1.0 | 0.5 | 31.3 | 295 ms |
| `false` | **16.5** | 2.9 | 2.5 | 8.8 | 0.7 | 0.3 | 1.4 | 44 ms |

That supports the suspicion without proving it, because the second night also had no late clock samples. `examples/fleet.yaml` now sets the key. The default should keep the other verdicts off the critical path, by giving the outcome first, which was not built.

The 400 workers reached 37,000 a second over five minutes with 8 faults, and their verdict took 7.0 s. The rate followed the leader's machine: 47,000 to 50,000 while replication took 4 to 5 ms, and 22,000 to 39,000 under the other leaders, with 8 ms. The VMs were others than in the run at 29,900, so the gain is not all the code's. In the fast period a request took 10.3 ms at a worker process and 6 to 7 ms in the leader, which leaves 3 to 4 ms for the network and the client.
