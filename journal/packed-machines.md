# Reference clusters on packed one-core machines

## Problem

A quarter of the large fleet, with 42 clusters of nine nodes on 102 packed machines, reached 205,000 of 255,000 transactions a second. The machines were 20% idle, and the nodes used 200 µs for each transaction. A transaction took 80 ms at the median, and a worker has 100 ms for each, so no outage was made up.

## Where the nodes' time goes

| Part | Share | Evidence |
|---|---|---|
| Starts | About 45% | In the machines' 2 s samples, four nodes use about 27% of the core, and 75% for 6 to 8 s after each start. The default faults start a node about once a minute |
| Log entries and requests | Most of the rest | One append costs a follower 1.2 ms here, in twelve thread switches. Executing its 100 transactions is about 6% of that |

**Wrong guess:** that follower replication was nearly all of it. Clusters of five nodes reached the same rate on the same number of nodes, because they have as many faults each.

## Method

One cluster of nine nodes, and 600 workers in one process at 6,000 a second, with the default shapes and no faults. Each JVM has `-XX:ActiveProcessorCount=1`. The nodes are pinned to two cores, and the workers to a third. CPU time and switches come from `/proc/PID/task/*/schedstat`, and packets from `ss -ti`, for 20 s that begin 25 s into the workload. Other work kept the load average between 140 and 240, so CPU times vary by 15%, and latencies are only hints. Each row is one run.

## Requests, appends and wake-ups

| For each transaction | CPU, µs: before; after | Switches: before; after | Packets sent: before; after |
|---|---|---|---|
| Leader | 34; 26 | 0.46; 0.29 | 0.115; 0.055 |
| Eight followers | 88; 60 | 0.90; 0.50 | 0.076; 0.037 |
| Workers | 57; 47 | 1.34; 0.62 | 0.101; 0.033 |
| Three recorders | 87; 70 | 0.36; 0.30 | 0.073; 0.049 |

The median latency was 16 ms before and 17 ms after. The four changes ran together, but each has a count of its own:

| Change | Its gain | Its cost |
|---|---|---|
| With 250 clients or more, a request waits until a quarter of them are *queued*, not busy | 269 to 38 requests, and 63 to 34 log entries a second | Up to 25 ms, as before, but now also while a request is in flight |
| Followers without a quorum slot get an append every 120 ms, not 20 | Each of three gets 8 appends a second, not one for each entry | If two slot holders pause, commits take up to 120 ms until their windows fill |
| The pacer's tick grows to half the latency, at most 8 ms | Its thread's switches: 1,476 to 455 a second | None seen: transactions outlast two ticks |
| A paced run of 10,000 workers or more sends batches every 25 ms | The timer's switches: 1,454 to 172 a second. The test's interval was 2 ms before, and a cell's 10 ms | Up to 14 ms more in the clock-skew bound, and more indeterminate transactions when a worker process crashes |

The old rule for requests had positive feedback. Once replies took 25 ms, a quarter of the clients were always busy, so each tick sent a request, and the busiest machines got the most log entries.

## A node's start

A restart after 45 s of workload cost 2.6 CPU s with the class archive:

| Part | s |
|---|---|
| The first compiler | 0.7 |
| Replaying the log; reading it | 0.35; 0.15 |
| The JMX server that Ratis registers with | 0.15 |
| Inflating and writing RocksDB's 17 MB library, and its search for musl | 0.15 |
| The logger, which opens all 76 jars | 0.15 |
| The rest: class initialization, lambdas and first requests | 0.95 |

The options were timed on a one-node cluster with an empty log, until it had confirmed its membership.

| Option | CPU s | Kept |
|---|---|---|
| No class archive | 1.9; 2.2 | |
| The class archive | 1.2 to 1.6, with a median of 1.35 | As before |
| No JMX server, no metrics, and the library reused if its checksum matches | 0.9 to 1.2, with a median of 1.15, in alternating runs | Yes. Their shares are those of the profile. The metrics were also 3 to 5% of a running follower |
| An ahead-of-time cache from a training run | 1.1 to 1.2 | No: it needs a training run that exits normally, and Java 25 caches no compiled code |
| An archive with `-XX:+AOTClassLinking` | 1.3 to 1.6 | No |
| `-XX:ArchiveRelocationMode=0`, no huge pages, or `-XX:CompileThresholdScaling=5` | 1.2 to 1.7 | No |

Four nodes that restarted together with the defaults, `-XX:CompileThresholdScaling=4`, `-XX:-Inline` and the serial collector had used 2.0 s each after 17 s.

**What stands in the way:** Ratis. Its profile is flat, and it builds a reply and a retry-cache entry for each applied entry on each follower. Its two hand-offs to an executor for each append have no setting.

## The workers' compiler

With only the first compiler, a one-core worker process used 20.0 instead of 23.1 CPU s in its first 80 s, and then 183 instead of 161 ms a second (one run each, at the same time). That evens out after about four minutes, so both compilers stay.

## What failed

Removing the jar of Ratis's metrics broke every checkout that had been built before. Maven leaves a removed dependency in `cli/target/lib`, Ratis took its metrics from there, and those need JMX, so each node exited at its start. The tests had run without that jar. A node now disables JMX only if it has the disabled metrics.

## On one large machine

A dedicated 32-core EPYC VM, alternately, before and after all the changes.

| | Before | After |
|---|---|---|
| `examples/nightly.yaml --rate 0 --workers 3000` for 37 s, with `standard` and no faults: thousand a second | 249; 261; 270 | 257; 248; 280 |
| The mean of its last three progress lines | 313; 289; 312 | 279; 281; 335 |
| Its CPU time, s | 784; 740; 727 | 693; 691; 700 |
| `run --workers 10000 --rate 50000` with nine nodes and class archives: s until the workload | 9.0; 7.4; 9.4 | 6.3; 8.3; 20.6 |
| The time for which the VM's CPUs waited for the host in those runs, s | 32; 11; 646 | 3; 119; 991 |

The rates overlap. The warm median is 10% lower, and three runs cannot tell whether that is noise. A closed loop loses up to an eighth of its concurrency while requests wait for a quarter of the clients.

Four more alternating pairs of 45 s, on a busy host, did not repeat that loss. The means of the last five progress lines were 184, 236, 213 and 234 thousand a second on `a1447458`, and 181, 250, 214 and 272 on `48249ddc`. The CPUs waited for the host for 101 to 296 s and 83 to 215 s in a run, which can hide a difference of 10%.

## 400 workers on a real network

Not measured again, and probably unchanged. Its processes have 20 clients, so their requests wait for nothing, and the fewer background appends save about 250 of the leader's 20,000 or more packets a second. The [three untried options](transaction-cost.md#400-workers-on-a-real-network) stand. Their gain depends on the tunnel's cost for each packet, which one machine does not reproduce.
