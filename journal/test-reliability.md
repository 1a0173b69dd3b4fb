# System tests on a loaded machine

## A stale read without real-time order

A 5 s run with `--bug stale-read` once proved `G-single-item-process` but not `G-single-item-realtime`. The first guess was that the bounded
search for examples had missed the real-time cycles among those of process order. It had not.

| Run of 5 s | Median latency | Result |
|---|---|---|
| Staleness 50 ms, 1 core, 5 runs | 159 and 178 ms in two of them | No anomaly |
| Staleness 50 ms, 2 cores | 37 ms | Both types. The export has 3 stale reads in proven real-time order |
| Staleness 50 ms, 2 cores | 54 ms | Only `-process`. The export has none, by a brute-force count |
| Staleness 1,000 ms, 1 core, 3 runs | | Both types |

A read is provably stale only if the write was acknowledged, by more than the skew bound, before the read began. A snapshot that is 50 ms old
has every such write once transactions take about that long. So the checker was right. A count by the export's `:time` found 90 stale reads
in the third run, but that is wall time, and only line order is proven.

Tests that need an anomaly now run until the live check proves it. The live check doesn't report `lost-write`, so those tests repeat their crash until it proves
`incompatible-order`. `ClockAuditTest` keeps 50 ms, because that sensitivity is what it audits.
Its live proof can date from before the recorders' restarts, so it also exports the running history until the part after them has the anomaly.
A run that stops at its first proof gives the verifiers few proofs to compare, so `StandaloneVerifierTest` also keeps its former duration as a minimum.

## Ports

A run on the machine's network probed 100 ports at a random start and bound them later. The system tests had their own allocator in the same range,
and the coordinator used an ephemeral port. `FleetRunTest` also used 40 ports more than it allocated.

| Option | Result |
|---|---|
| Keep each port bound until its process starts | Not built: it leaves the port free while a node is crashed |
| Lock files | Not built: they need a directory that all users share, and don't follow network namespaces |
| A bound socket as the lock of each 50 ports | Chosen, as `PortReservation`. The kernel releases it with its process |

`heal` reserves new ports but restarts processes on the stored ones. Those are unreserved, so reservations start at a random block.
