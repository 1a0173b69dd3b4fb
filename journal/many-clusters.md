# Many clusters in one run

## Problem

A run on 866 machines did 1,500 transactions a second, because one cluster cannot use a fleet. A run needed many copies of the cluster, with no change to plugins or to runs of one cluster.

## Decisions

Only the chosen options were built. The others were rejected by reasoning, not by measurement.

| Question | Chosen | Rejected |
|---|---|---|
| Workers | A process uses one cluster, so sessions, the sweep and the plugin need no change | A handle on every cluster in every process: connections grow with the product of both counts |
| Keys | Cluster index × 2^40, plus the key of a single cluster. Keys live N times as many of the run's invocations | Interleaved keys, which put every cluster in every key range. An invocation total for each cluster, which the recorders would have to count |
| Node names | `c2n1` | `c2-n1`: a plugin may use a node's name as an identifier |
| Placement | One node of each cluster in turn | Cluster by cluster: losing 50 machines with adjacent names would take five whole clusters |
| Fault order | A fault that awaits its primaries delays only its own cluster | One queue: some cluster is always electing, and each wait is up to 500 ms |
| A cluster that lost its majority | Unknown, and the others are still swept | Leaving it out of the verdict: its acknowledged writes were never verified. If 5% of the machines fail independently, one of 100 nine-node clusters loses five nodes in about 0.3% of runs |
| A bug in one cluster | `cluster-options`, for any plugin | An option of the reference store, which cannot reject the number of a cluster that does not exist |

## Measurements

One run each: 60 one-core machines, 6 reference clusters of 9 nodes, 600 workers, 5 recorders, default faults, and a target of 30,000 transactions a second.

| Run | Result |
|---|---|
| 150 s | Valid. 19,400 a second, with the busiest node's machine 98% busy. The workload began 35 s after the command. 146 faults were applied a median of 66 ms and at most 256 ms late. The verdict took 6.2 s. A recorder stored 14.1 bytes a transaction, against the space check's 20. The coordinator used 0.17 cores |
| 75 s, reads 50 ms stale in `c4`, three nodes' machines destroyed | Invalid, with `G-single-item-realtime`, and every proof from `c4`. The verdict took 7.9 s |
| 60 s on 57 machines, those of two nodes and a recorder destroyed | No anomaly, and exit code 3 for a fault that was active on a destroyed machine. The verdict took 11.8 s. One cluster had no load for about 15 s, until its only worker process was replaced |

## What went wrong

- The first simulation of 1,004 agents and 333 clusters (`ClusterScenarioTest` with `-Disoproof.clusterCount=333`) failed: faults ended before their intents were logged. The simulated control stream acknowledged 50 records a second, one at a time, while the real one pipelines them. With a backlog acknowledged at once, every fault was confirmed within 1 s of simulated time.
- In that simulation's profile, planning and starting faults took 16% of the coordinator's 371 samples, agents' reports 16%, and encoding records 14%. The simulator has no TLS and runs fewer ticks, so it does not show that one core suffices. Placement, and the node list that every agent receives, still grow with nodes × agents.
- The key offset was meant to suit the sweep's digests, but their ranges grow with the key, so a whole cluster falls into one range. A run with several clusters therefore records every list of its sweep. Numbering the ranges within each cluster would remove that cost.
