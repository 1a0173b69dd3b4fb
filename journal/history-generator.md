# The history generator

The checker is tuned on generated histories, so any convenient regularity in them would produce a false gain.

## One sequential simulation

Simulating time ranges or key ranges in parallel would scale, but no dependency would cross their boundaries. So one thread
simulates all workers, with separate events for invocation, snapshot, commit and completion. It uses the real workload's key
rotation and element encoding. Key choice, block building and encoding run on other threads. Final lists wait for the sweep
in a compressed temporary file.

The price is speed. The first version took 12.5 to 16.9 s for 20 million transactions on a dedicated 32-core machine, against
a goal of about 7 s. The figures below are profiler samples of the simulation thread on a loaded machine.

| Change | Result |
|---|---|
| Checking 32 slots for retirement at once, to overlap cache misses | 376 to 294 samples in key choice, and 18.6 to 17.9 s; reverted |
| A table of latency quantiles instead of `nextExponential` | 106 to 23 samples |
| Choosing slots in a task that shares no object with the simulation | No clear gain: false sharing was not the main cost |
| Retirement indexes and append counters in flat arrays | Targets the two largest entries, 337 of 1,269 samples; gain not yet measured |

## Parallel epochs

One thread needs 35 minutes for 3.6 billion transactions. But timing and commit decisions depend only on whether a list has grown
since a snapshot, not on its contents, and the coldest key lives for 1.1 million transactions. So about every 12 million
transactions, the workers finish, and everything but the lists is reset to a function of the seed and the transaction index. Two
simulations run on from there: the earlier one with the true lists, and a new one with empty lists, whose output is discarded. Once
the last of those keys has retired, their states are equal, and the new one takes over. Keys, dependencies and planted cycles cross
every boundary. What differs from one simulation is a pause and new process IDs at each boundary.

Stale snapshots, late commits and long-lived keys have a longer memory, and still use one simulation.

| Dedicated 32-core machine, one run each | 360 million | 2.2 billion |
|---|---|---|
| One simulation | 210 s | |
| Epochs | 86 s | |
| No copy of each block on the ordering thread, and a fixed 40 GiB heap | 63 s | 269 s |

It is now limited by CPU time, at 3.4 µs a transaction. Nearly half of that encodes batches and compacts them as a recorder does.

## Checking the answer

The verdict alone says little, because one planted G0 makes any report "invalid". The benchmark verifies every proof,
requires every planted type that the model forbids, and requires a planted transaction in each anomaly that the simulated
database prevents. That rule found two errors in the generator itself: the broken database returned intermediate versions,
and the sweep repeated a planted duplicate.

The `every-anomaly` scenario first ran on snapshot isolation, where ordinary write skew hid the planted `G2-item-process`.
At 60,000 transactions, planted cycles also hid less severe ones nearby: 4 of 25 types went unreported, although the verdict
was right. The scenario now uses the serializable database, and its test uses 300,000 transactions.

## Giant components

Stale snapshots supply the backward edges that join write skew into one strongly connected component. At 60,000
transactions, the planted cycle's component held 44% of the history in `write-skew`, and 91% in `broken-database`.
