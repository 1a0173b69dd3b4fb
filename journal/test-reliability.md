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

For a while, the tests that need an anomaly ran until the live check had proven it, for up to five minutes. That is a rerun: a checker 30 times less sensitive would have passed.
Each now has a budget that does not depend on what the run has shown, or on the machine's speed:

| Tests | Budget |
|---|---|
| Planted isolation bugs, the verifiers' agreement, the relays, the examples' races | A number of transactions, at most what the former duration gave on idle cores |
| Stale reads | The same, with 1,000 ms of staleness and 2 s between a worker's transactions. With faster workers, [cycles of process order](bugs/listed-types-are-incomplete.md) once hid the real-time type |
| `read-skew` | 25,000 transactions on the default 800 keys. At 400 a second, two runs of 10,000 had only 4 and 5 cycles of `G-single-item`. The former 5 s gave 28,007 transactions on four shared cores |
| Lost writes | One or two crashes, each after a second with commits. `ReferenceBugTest` kills the leader itself, exactly twice. The verifiers' run has the default faults, until four have hit the primary, as in 60 s without skips |
| `ClockAuditTest`, which keeps 50 ms because it audits that sensitivity | 15 s after the recorders' restarts in which the median transaction took under 25 ms |
| The default faults | The first four applied faults have the four kinds, and at most three are skipped for each applied one. A cap of one failed at a load average of 150, where a reference node took 20 s to restart |

## Ports

A run on the machine's network probed 100 ports at a random start and bound them later. The system tests had their own allocator in the same range,
and the coordinator used an ephemeral port. `FleetRunTest` also used 40 ports more than it allocated.

| Option | Result |
|---|---|
| Keep each port bound until its process starts | Not built: it leaves the port free while a node is crashed |
| Lock files | Not built: they need a directory that all users share, and don't follow network namespaces |
| A bound socket as the lock of each 50 ports | Chosen, as `PortReservation`. The kernel releases it with its process |

`heal` reserves new ports but restarts processes on the stored ones. Those are unreserved, so reservations start at a random block.

## An exit on a full volume

`VolumeFaultTest` once found a node's exit on its full volume journaled as a crash, with four system tests and a build on five cores. The test was right: a run would have blamed the database. The agent classified the exit with the query of its periodic reports, which returns false while another thread holds the volume's lock, and those reports are such a thread. The classification now waits for the lock. The failed run's log does not prove that contention, but `NodeVolumeTest` reproduces the wrong answer with four concurrent callers.
