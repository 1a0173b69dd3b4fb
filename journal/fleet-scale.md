# What saturates on a fleet

All runs used VMs whose traffic passes through a user-space tunnel, with round trips of 1 to 2 ms. Each packet costs far more CPU than on a real network, and some hosts stole up to 35% of a VM's time. The final figures are in [past-measurements.md](past-measurements.md).

## 400 workers do not reach 50,000 a second there

A worker then has 8 ms a transaction, and a commit takes a client round trip, a replication round trip and an fsync. Each row is one short run, so only large differences mean anything.

| Attempt | Rate once warm |
|---|---|
| First build, 9 nodes of 4 cores | 42,000 to 48,000; p50 8 ms |
| Lookahead 6, replication window of 6 | 42,000 after 30 s. Wrong guess: the recorders were busy, but not the limit |
| Followers merge appends into one fsync, and replies leave before apply | 50,000 to 58,000 under one leader, 44,000 under the next |
| Nodes of 8 cores | 37,000 to 45,000. Wrong guess: the leader's CPU was not the limit either |
| 640 workers | 25,000 under a leader with 35% steal time, 58,000 under another |
| 1,000 workers, the three slowest VMs replaced | Holds a limit of 52,500, and catches up at 69,000 |

The rate is bound by latency and follows the leader's host. The night therefore ran with 1,000 workers.

## The live checker took its machine down

At 80 million transactions the checker had 2.6 GB resident: half the machine's memory as its limit, plus its heap. The recorder beside it had grown into its default heap, 1.15 GB. The 4 GiB machine thrashed, and the coordinator moved the checker to the next recorder, which would have failed in the same way. Nothing was lost and the rate held. No short run had shown this, because none reached the memory limit.

The recorder's heap is now bounded, the live checker takes a third of the memory, and its limit covers its heap. The night went on, with the recorders restarted by hand on a smaller heap and the checker replaced twice by a newer build. So it was not an unattended run. It was stopped once it had passed 360 million transactions, and was valid. Its sweep (193 s) and its last check (70 s) both missed their targets, and were not profiled.

## 100 machines: the message rate

With 95 worker processes, two recorder machines were at 100% although their JVMs averaged 0.18 cores. The rest was packet handling for 4,000 batches a second. Processes now share a budget of about 2,200 batches a second, and batches with only clock samples scale in the same way (`FlushPolicy`).

## 959 machines: the database, then the recorder machines

- The one-core database nodes saturated first. The store served 940 processes for three minutes. After its leader was paused it never recovered under load: each process kept asking all nine nodes for the leader, and those machines stopped answering anything. Only 36% of the run's transactions committed. The harness still healed every fault, swept and gave the right verdict.
- Recorder machines had no idle time, with their JVMs at 0.16 cores. Slow acknowledgements made workers wait, and waiting workers requested up to four batches each, so overload raised the message rate. Unacknowledged batches are now bounded over the whole run.
- Faults were confirmed 0.8 to 4.7 s late, because their log record and their request went through those saturated machines.

## After the fixes

Clients now probe for the leader only after silence, with back-off (reference-one-core.md). These runs have all the changes together; none was measured alone on the fleet, and none at 959 machines. Each has 10,000 workers and 8 faults in three minutes, and was valid.

| Run | Transactions of the target | Indeterminate | Sweep | Latest fault |
|---|---|---|---|---|
| Before: 100 machines, 95 processes, 5 machines destroyed | 815,000 of 900,000 | 89,737 | 74 s | 1.7 s |
| After: 95 machines, 90 processes, none destroyed | 894,000 of 900,000 | 17,184 | 5 s | 1.3 s |
| After: the same machines, 360 processes | 355,000 of 360,000, 89% committed | 1,898 | 7 s | 2.0 s |

## Counting packets on one machine

The CPU time of processes hid the bottleneck above, so agents now also report their machine's busy time. To count packets without a fleet, 990 simulated agents in six JVMs each ran a real worker process object, against real recorders, nodes and a coordinator. Each of those had a network namespace and one core. With 10,000 workers at 1,500 transactions a second:

| Machine | Packets a second, both directions | What sets it |
|---|---|---|
| Leader | 5,800 | About four for each transaction |
| Recorder | 3,400 | The budget, lowered from 2,200 batches a second to 1,000. Idle probes had to follow, or they would have replaced the saved batches |
| Coordinator | 1,200 | Reports every 3 s instead of every second. Heartbeats follow 3.75 s of silence instead of 1 s, for the same reason |

A run with 49 nodes also crashed the coordinator once, while it decoded a worker's latency histogram. Two threads that resize an HdrHistogram at once can leave it with a range smaller than its contents. Stress tests did not reproduce that, but forcing the interleaving gave the same exception. The range is now fixed.

## 866 machines

With the client pacing of reference-many-clients.md, the budgets above and the changes of fault-lateness.md, a ten-minute run with 860 worker processes committed 95% of its transactions instead of 36%, and applied every fault within 241 ms. The changes were measured only together.

- The recorders' machines were still 96 to 98% busy, with their JVMs at 0.27 cores at most. The checker got 0.09 cores there, and the verdict came 62 s after the sweep, against 18 s before it ran at a lower priority and listed incomplete keys. This was not profiled. The untried remedy is a checker on a machine without a recorder.
- The one-second rate swung between 170 and 3,000 while the recorded total rose evenly. Agents that start together probably send their three-second reports in the same second.
