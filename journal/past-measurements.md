# Past measurements

These figures are of designs that have since been replaced, or have newer measurements in [docs/performance.md](../docs/performance.md), which also describes the hardware. They were published with commit `052ded1`. Its live checker ran on a recorder's machine, every worker process wrote to every recorder, and the final sweep recorded every list. A range covers three runs, and **bold** marks a missed target of that time.

## Cold checks

`bin/benchmark check --transactions 360m --check-options '--memory 8g'` took 10.3 s (9.6 to 10.5) and 4.9 GiB. The `baseline` tag, run alternately, took 14.3 s (13.5 to 14.6) and 9.4 GiB.

Later, `052ded1` and `b0b5e01` alternately checked the same files on the dedicated machine:

| Input | `052ded1` | `b0b5e01` |
|---|---|---|
| 360 million: busy host; idle host | 16.1 s; 11.0 s | 11.5 s; 10.6 s |
| EDN, 20 million | 6.6 s; 6.3 s | 6.2 s |
| The same with gzip, which only `052ded1` inflates in parallel | 7.5 s; 7.5 s | 20.1 s |

With that parallel inflater, `isoproof import history.edn.gz DIR` took 10.6 s (10.6 to 20.5) for 20 million on the shared machine.

On 2 cores of the shared machine, with `--cold` and `--memory 3g`, one run took 75 s, 2.1 GiB and 5.0 GB of scratch space. The page cache was not limited.

The rest of this section predates [compact keys](key-state.md).

`bin/benchmark check --transactions 20m --all-scenarios --check-options '--memory 8g'`:

| Scenario | Time | Peak memory |
|---|---|---|
| `standard` | 1.9 s (1.9 to 2.0) | 2.0 GiB |
| `write-skew` | 1.9 s (1.9 to 2.0) | 1.9 GiB |
| `distant-cycle` | 2.0 s (1.9 to 2.1) | 2.0 GiB |
| `long-cycle` | 2.2 s (2.2 to 2.3) | 2.2 GiB |
| `stale-node` | 2.4 s (2.3 to 2.5) | 2.5 GiB |
| `timeouts` ([plot](../docs/internals/check-time-by-timeouts.svg)) | 2.5 s (2.4 to 2.5) | 2.3 GiB |
| `every-anomaly` | 2.7 s (2.6 to 2.7) | 2.6 GiB |
| `sparse-keys` | 3.0 s (2.8 to 3.1) | 2.0 GiB |
| `few-keys`: 10 keys, 8 workers | 3.2 s (2.9 to 3.4) | 2.5 GiB |
| `broken-database` | 3.2 s (3.1 to 3.2) | 2.8 GiB |
| `long-lists` | 3.5 s (3.4 to 3.6) | 2.1 GiB |
| `permanent-keys` | 3.5 s (3.4 to 3.7) | 3.1 GiB |
| `appends-256` | 3.5 s (3.4 to 3.6) | 2.9 GiB |
| `large-transactions`, with 13 times the operations | 5.8 s (5.5 to 6.0) | 3.9 GiB |

Peak resident memory under other limits, as the range over those scenarios and an EDN file of 5 million `broken-database` transactions (shared, one run each). Each history gave identical results and proofs in all six cases.

| `--memory` | `--threads 32` | `--threads 2` |
|---|---|---|
| `8g` | 1,823 to 3,758 MiB | 1,088 to 3,049 MiB |
| `2g`, which allows 8 threads | 1,036 to 1,447 MiB | 977 to 1,300 MiB |
| `1g`, which allows 4 threads | 661 to 784 MiB | 645 to 758 MiB |

At 360 million, `broken-database` peaks at 5,533, 1,823 and 933 MiB under these limits, with identical results and 8 to 10 GiB of scratch space.

## From the final sweep to the verdict

`bin/benchmark live --transactions 360m --workload-seconds 120 --sweep-seconds 30` replays a history to the live checker's process, which checks all models. It times the list of incomplete keys, the verdict and the report, and fails unless `results.json` equals a cold check's. No recorder runs, so the time to compact and seal is not included. The six runs of the first two rows shared the machine, on separate cores.

| 360 million transactions | `--launcher` | Time | CPU at 50,000 a second | Target |
|---|---|---|---|---|
| 4 cores | `taskset -c 8-11 bin/isoproof` | 1.17 s (1.14 to 1.26) | 0.03 cores | 5 s, 1 core |
| 1 core, the memory budget of a 4 GiB machine, page cache not limited | `env ISOPROOF_JAVA_OPTIONS=-XX:MaxRAM=4g taskset -c 0 bin/isoproof` | 2.34 s (2.07 to 2.34) | 0.03 cores | 5 s, 1 core |
| A fleet machine with 1 core and 4 GiB, with `--workload-seconds 200 --sweep-seconds 40` (two runs, not compared with a cold check) | | **17.8 and 18.5 s** | 0.05 cores | 5 s, 1 core |

In the last row, the scratch files do not fit in the page cache. From the start of the sweep on, the checker uses 17 to 19 s of CPU, or 33 to 34 s on that machine. On a core that it shares with a recorder, whatever does not fit into the sweep delays the verdict.

In `bin/isoproof run --duration 15s`, the results are written 0.62 s (0.56 to 0.64) after the sweep, and the command exits after 1.24 s (1.17 to 1.27).

## One machine

In `bin/isoproof run examples/nightly.yaml --duration 102s`, the final sweep took 0.9 s, and the verdict came 1.1 to 1.3 s later.

With a fixed lookahead of 12, recording cost **8.3%** ± 6.3 of the unlimited rate over 60 rounds on the shared machine. [lookahead.md](lookahead.md) has the other rounds.

## Recording

| Case | Measured | Target |
|---|---|---|
| One core each, with TLS and the live checker of 0.1.0, which ran at nice 10. Two recorders are killed and return empty (`bin/benchmark recording --first-core 27 --tls --live-checker --fail-minority --streams 4 --warmup-seconds 8 --seconds 14`) | p50 1.5 ms, p99 11 ms (9 to 21), longest stall 49 ms (17 to 56) | Stall of 100 ms |

In a round in which the VM's host was busy, the highest rate was **0.91 million** a second, and the p99 at 50,000 a second was **6.0 ms**. The `baseline` tag has no recording benchmark.

## Fleets

Each column is one run of `isoproof run` with a variant of `examples/fleet.yaml`: the reference store, five one-core recorders, mutual TLS, crashes, pauses and partitions, and wall clocks set up to 80 ms apart. CPU and memory are totals for each role. For 10 and 100 machines they are the means in `results.json`, and for the others one `isoproof status` during the run.

| | Rare bug | 10 machines | 100 machines | 866 machines |
|---|---|---|---|---|
| One-core machines in use / lost on the way | 10 / 0 | 10 / 0 | 100 / 5 | 866 / 43 |
| Database nodes; workers / processes | 3; 1,000 / 2 | 9; 10,000 / 4 | 9; 10,000 / 94 | 9; 10,000 / 860 |
| Duration, transactions | 19 min, 42.4 million | 3 min, 897,000, of which 69% committed | 4 min, 1.2 million, of which 93% committed | 10 min, 903,000, of which 95% committed |
| Verdict | Invalid, with 7 proofs, at `bug-probability` 10⁻⁷ | Valid | Valid | Valid |
| Faults, all healed | 17 | 8 | 10 | 15 |
| From `run` to the workload's start (target 60 s) | 21 s | 38 s | 37 s | 52 s |
| Fault applied after its scheduled time (target 1 s) | | 48 to 155 ms | 40 to 168 ms | 30 to 241 ms |
| Fault confirmed after its scheduled time | | 94 to 521 ms | 65 to 568 ms | 105 to 817 ms |
| Final sweep; from its end to the verdict | 23 s; **9 s** | 5 s; 4 s | 4 s; **10 s** | 4 s; **62 s** |
| Database, cores / GiB | 0.8 / 1.7 | 1.1 / 1.9 | 1.3 / 2.0 | 0.7 / 2.0 |
| Recorders | 1.0 / 2.1 | 0.9 / 2.3 | 1.3 / 2.5 | 1.1 / 2.8 |
| Workers | 0.4 / 0.7 | 1.2 / 0.9 | 8.3 / 19 | 26 / 166 |
| Checker | 0.16 / 1.6 | 0.18 / 0.6 | 0.15 / 0.5 | 0.09 / 0.5 |
| Each agent | 0.01 / 0.13 | 0.01 / 0.13 | 0.02 / 0.12 | 0.01 / 0.12 |
| Coordinator | 0.09 / 0.17 | 0.09 / 0.16 | 0.12 / 0.17 | 0.14 / 0.25 |
| Mean CPU use of the busiest machine: database; recorder; coordinator | | 100%; 59%; 16% | 93%; 94%; 26% | 83%; 98%; 39% |

The rate limit was 5,000 a second on 10 and 100 machines, and 1,500 on 866. With 10 machines, the four that share all nodes and workers saturate first. With 100 and 866, the recorders' machines and the database leader's do, and Isoproof's processes account for at most about half of a recorder machine's busy time. Packet handling grows with the number of worker processes, not of workers, so prefer few processes with many workers each, or give those machines more cores. The live checker yields a saturated core to its recorder, which probably explains the late verdicts.

MongoDB 8.0 on nine one-core machines ran 34,798 transactions in 260 s under 14 faults of every kind and partition shape. All were healed, and the history was valid under snapshot isolation.

### A full night

One two-hour run of `examples/fleet.yaml`'s layout: nine 4-core database machines with `read-concern: local`, five one-core recorders, and 400 workers under a limit of 55,000 a second, with a crash, pause or partition every 70 s. One recorder machine lost power, the one with the checker was replaced by an empty one, a worker machine was destroyed, and the coordinator's machine lost power.

- The two recorder machines' agents were started again, as a service manager would. No other Isoproof process was touched.
- 400 workers are near this network's limit. The database and worker machines were the 14 closest of 26. **Their kernel settings were tuned during minutes 20 to 35**, ending with CUBIC instead of BBR, and `haltpoll.guest_halt_poll_ns` at 0.5 ms (database) and 4 ms (workers).
- The harness was that of commit `b68af8e`. It lacks the rereads, and the changes in `journal/live-check.md` and `journal/recorder-latency.md`.

| Figure | Measured | Target |
|---|---|---|
| Workload | 382.2 million transactions, 53,100 a second | 360 million |
| Rate in each ten minutes, in thousands | 51, 51, 47, 50, 60, 58, 57, 56, 50, 53, 56, 49 | |
| Verdict | Valid, also under `strong-snapshot-isolation`, with no gap. All 102 faults were healed | |
| [Independent count](../docs/internals/architecture.md#the-independent-count) | All 382,190,415 witnessed calls are in the history, with their results. It has 172 more completions and 900 open invocations, all from the destroyed machine | No loss |
| Recording latency, as medians of one-second samples | p50 3.9 ms, p99 8.6 ms. The run's maximum was 226 ms | |
| Skew bound, over 3,491 sampled measurements | Median 3.8 ms, p99 33 ms, maximum 193 ms. Measured offsets were between -133 and 206 ms | |
| Final sweep of 14.9 million keys | 26 s | 60 s |
| From the sweep's end to the verdict, with the checker on a recorder's single core | **53 s** | 5 s |
| History on one recorder | 14.6 bytes a transaction | 24 |
| Live checker, at 286 million | 0.17 cores, 1.8 GiB of memory | 1 core |
| `report.html` | 1.0 MB | 5 MB |

## To the verdict, before digests were always on

| Run | Transactions | Keys | Total (target 15 s) | Sweep | After the sweep (target 3 s) | Commit |
|---|---|---|---|---|---|---|
| A full night, 800 workers | 404 million | | **63 s** | 54 s | **6.2 s** | `2bde166` |
| 7 minutes, 800 workers | 33 million | 1.3 million | 10.2 s | 5.8 s | 1.8 s | `f0cfbed` |
| The same with digests | 33 million | 1.3 million | 7.5 s | 1.5 s | **3.6 s** | `f0cfbed` |
| The same with digests and `appends-per-key: 2` | 26 million | 14.5 million | 10.6 s | 3.2 s | **3.8 s** | `f0cfbed` |

### The night of 404 million, on `2bde166`

One unattended run on untuned kernels: `examples/fleet.yaml` with 800 workers and `--seed 1 --duration 102m --rate 68000`. Its crashes of two recorders, a worker process and the coordinator were at minutes 20, 35 and 45.

| Figure | Measured | Target |
|---|---|---|
| Workload | 404.3 million transactions, 66,000 a second | 360 million |
| Outcome | Valid, with all 207 faults healed | |
| History on one recorder | 6.8 GB, or 17 bytes a transaction | |
| Disk traffic of each checker's machine, with 4 GiB and `read_ahead_kb` at 8,192 | 1.3 GB read and 24.1 GB written: 3.7 times the history | 5 times |
| Skew bound | Median 3.3 ms, widest 70 ms | |

## Six clusters on 60 machines, before cells

| Run | Transactions a second | To the verdict | Other figures | Commit |
|---|---|---|---|---|
| Six [clusters](../docs/fleet.md#many-clusters) of 9 nodes and 600 workers on 60 machines, for 150 s | **19,400** of 30,000, with the busiest node's machine 98% busy | 6.2 s | The workload starts after 35 s (target 60). Faults are applied at most 256 ms late (target 1 s) | `a49d916` |

## Cold checks on one core, before key-ordered batches

360 million transactions with a cold page cache, one run each. On the shared machine, which was heavily loaded, the check ran in a memory cgroup, with `read_ahead_kb` at 8,192.

| Scenario | Hardware | Time (target 5 minutes) | CPU time | Disk traffic | Commit |
|---|---|---|---|---|---|
| `standard` | Fleet | 197 s | | | `052ded1` |
| A recorded night of 404 million, with `--no-all-models` and its page cache as the run left it | Fleet | 257 s | 239 s | | `3bdc73d` |
| `night` | Shared | 187 s | 158 s | 11 GB | `eec73da` |
| `no-final-reads`, on one thread that is not pinned to a core, with part of the history cached | Shared | 186 s | 200 s | 9 GB | `41d9d52` |
| `many-keys` | Shared | **329 s** | 293 s | 22 GB | `eec73da` |

## To the verdict, before the checker's work lists

| Run | Transactions | Keys | Total | Sweep | After the sweep | Commit |
|---|---|---|---|---|---|---|
| A full night, 1,600 workers | 367 million | 14.2 million | **104 s** | 6.5 s | **91 s** | `eb35478` |
| 7 minutes, 800 workers, `appends-per-key: 2` | 24 million | 13.3 million | 13.8 s | 4.5 s | **5.2 s** | `eb35478` |

One unattended run on untuned kernels: `examples/fleet.yaml` with `--seed 1 --duration 73m --workers 1600 --rate 84000`. Two recorders crashed at minute 20, and a worker process at minute 50.

| Figure | Measured | Target |
|---|---|---|
| Workload | 367.2 million transactions, 83,800 a second | 360 million |
| Outcome | Valid, with all 148 faults healed | |
| Phases before the verdict | Healing and settling 7.1 s, sweep 6.5 s, rereads 2.6 s, shutdown and seal 0.9 s, **final check 87 s** | 15 s in total |
| Skew bound | Median 4.2 ms, widest 46 ms | |
| Disk traffic of each checker's machine, with `read_ahead_kb` at 8,192, in a night of 404 million on `2bde166` | 1.3 GB read and 24.1 GB written: 3.7 times the history of 6.8 GB | 5 times |

Four stack samples of the final check were in a pass over every key, which orders the committed writers for the models that permit dirty reads.

## Fleets before the key layout

### A night with `sweep-all-nodes: false`

One unattended run of `f7209e1` on untuned kernels: `examples/fleet.yaml` with `--seed 2 --duration 69m --workers 1600 --rate 88000`, and `lost-update` at a probability of 2e-8. Two recorders crashed at minute 20, and a worker process at minute 50.

| Figure | Measured | Target |
|---|---|---|
| Workload | 364.3 million transactions, 88,000 a second | 360 million |
| Outcome | Invalid, with all 139 faults healed. The anomaly was proven live at minute 13 | |
| Phases before the verdict | Healing and settling 3.3 s, sweep 4.1 s, rereads 1.2 s, shutdown and seal 0.7 s, final check 2.6 s | 15 s in total |
| Skew bound | Median 6.0 ms, widest 602 ms | |
| Disk traffic of each checker's machine, with `read_ahead_kb` at 8,192, in a night of 404 million on `2bde166` | 1.3 GB read and 24.1 GB written: 3.7 times the history of 6.8 GB | 5 times |

### Larger fleets

One run each, with one-core machines unless the row says otherwise.

| Run | Transactions a second | To the verdict | Other figures | Commit |
|---|---|---|---|---|
| 400 workers on 100 machines, through [relays](../docs/internals/recording.md#relays), and three 8-core nodes, for about a minute, with [digests](../docs/workload.md#final-sweep) | **23,000 to 27,000** of 50,000, limited by the database's latency of 14 to 17 ms | 6.6 s | Acknowledgements have a p50 of 15 to 18 ms and a p99 of **58 to 81 ms** (target 50). Recorder machines are **80 to 86%** busy (target 60) | `c68a9d8` |
| Two [cells](../docs/fleet.md#cells) on 183 agents: 16 clusters of 9 nodes and 1,600 workers, for 3 minutes with the default faults | **70,700** of 80,000. The busiest node's machine is 95% busy | 17 s, with the root's collection | The workload starts after 57 to **60 s** (target under 60). 351 faults applied, and 118 skipped during a recovery. Median skew bound 9.3 ms | `c8d477a` |
| The same, and 9 machines are destroyed after about 80 s: the root's, a cell's coordinator's, a checker's, two recorders' and four nodes' | 66,900 | 16 s, with exit code 0 | 318 of 341 planned faults took effect, and 128 more were skipped. None was over 0.7 s late. No independent count | `e3e2ab4` |

Cells have not been run on more machines than that. Packet handling grows with the number of worker processes, not of workers, so prefer few processes with many workers each.

On this network, 400 workers are near their limit at 50,000 transactions a second. On KVM guests, CUBIC instead of BBR shortens the latency, and so does `haltpoll.guest_halt_poll_ns` at 0.5 ms on database machines and 4 ms on worker machines.

## Removed from the performance page when it was cut to one figure for each thing

Each figure names its commit. Unless a row says otherwise, the hardware is the dedicated 32-core VM. "Shared" is the same machine under other load.

### Sweeps

`bin/benchmark sweep --nodes 9` reads a night's 14 million keys on each of nine preloaded reference nodes, with four worker processes, five recorders and no checker on one machine. It takes 4.5 s (4.4 to 4.8) on `808e47d6`. `--one-node` measures `sweep-all-nodes: false`.

Ten clusters of nine nodes on one machine, with one worker process each and 230,000 to 410,000 keys in all, sweep in 1.6 s (1.5 to 2.4) on `705a93f2`, and took 11.8 s (10.1 to 12.1) on `0c36e30`.

| Database | Sweep | Target | CPU of the nodes | Plain scan; its CPU of the nodes | Commit |
|---|---|---|---|---|---|
| PostgreSQL 18 | 8.6 s (8.1 to 8.9) | 15 s | 90 s | 9.9 s; 28 s | `ba5496b6` |
| MariaDB 10.11 | 10.7 s (10.4 to 14.1) | 15 s | 100 s | 29.4 s; 56 s | `ba5496b6` |
| MongoDB 8.0 | 29.7 s (28.3 to 30.2) | 45 s | 662 s | 19.9 s; 46 s | `995a8b8d` |
| `external`: the Patroni example's Python program on PostgreSQL 18 (two runs) | 74 and 77 s | | 292 and 319 s | | `62804ee3` |

The plain scan reads each node in storage order on one connection, without decoding (one run). The loss of the coordinator's machine takes 25 s in the simulator, with 5 s of reads.

### Cold checks of earlier builds

| Earlier builds, at 360 million | Time | Peak memory | Commit |
|---|---|---|---|
| `-c strong-snapshot-isolation`: with real time | 11.8 s (11.7 to 11.9) | 4.9 GiB | `052ded1` |
| `lost-key`: one old key is lost (one run) | 9.9 s | 4.6 GiB | `d019547` |
| `wipe` (one run) | 15.3 s | 6.0 GiB | `d019547` |
| `broken-database` (target 30 s) | 27.9 s (27.2 to **30.7**) | 5.6 GiB | `3fed1646` |

### The live checker on one core

```sh
ISOPROOF_JAVA_OPTIONS=-XX:MaxRAM=4g bin/benchmark live --workload-seconds 0 --sweep-seconds 5 \
  --launcher 'taskset -c 0 bin/isoproof' --shapes default --transactions 24m --workers 2400 --streams 4 --rate 200000
```

This simulates a run with outages and a sweep of nine nodes, and replays it as fast as the checker reads it. The replay has no TLS and an unlimited page cache, and a fleet's cores can be half as fast. Times are CPU seconds on `71b92128`, and rates include the JVM's warm-up.

| Run | Transactions a second (target 500,000) | Digests | The sweep's reads, and listing | Final check and report (target 1 s) |
|---|---|---|---|---|
| `standard`: 32 million, 6 clusters, 4,800 workers | 990,000 (980,000 to 1,020,000) | 0.6 to 0.9 | 2.2 to 2.4 | **1.7 to 2.1** |
| The command above | 810,000 (800,000 to 850,000) | 1.2 to 1.6 | 1.3 to 1.5 | **2.3 to 3.0** |
| Default shapes: 12 million, 33 clusters, 19,800 workers | 520,000 (510,000 to 540,000) | 1.1 to 1.5 | 5.6 to 6.7 | **3.8 to 4.5** |

At those rates, a checker that starts at the end of a night catches up in **6 to 7.5 minutes** (target 4; extrapolated). The cost after the workload grows with the live keys, of which the default shapes have 55 for each worker. The sweep's reads of keys that were idle for minutes make the checker search those minutes again. With many thousands of workers, use [shapes](../docs/workload.md#shapes) with a few uniformly chosen keys for each worker.

### One core and 4 GiB

360 million transactions with a cold page cache, on one-core fleet machines, one run each. The build was that of `a6c9335` on an earlier base.

| Scenario | Time (target 5 minutes) | CPU time | With `--all-models` |
|---|---|---|---|
| `night`: 800 workers, a fifth of the retirement reads missing | 214 s | 196 s | 243 s |
| `no-final-reads` | 208 s | 190 s | 271 s |
| `many-keys` | **345 s** | 317 s | **308 s** |

### 3.6 billion transactions

Measured on `052ded1` with `bin/benchmark check --transactions 3.6b --scenario distant-cycle --plant G0,G1c,G-single-item,lost-update,G1a,lost-write --directory /dev/shm/histories --check-options '--memory 8g'`. Each planted cycle spans 95% of the history. The 52 GB history is in memory, as with a warm page cache, and scratch files are on disk. Generating it takes 7 minutes with `BENCHMARK_JAVA_OPTIONS='-Xms40g -Xmx40g -Xmn16g'`.

| `--memory` | 360 million | 3.6 billion (one run) | Peak memory at 3.6 billion | Ratio of the time a transaction (target 1.3) |
|---|---|---|---|---|
| `8g` | 10.9 s (10.6 to 11.2) | 90.5 s | 7.5 GiB, and 55 GB of scratch space | 0.83 |
| `80g` | 10.6 s (one run) | 73.9 s | 45 GiB | 0.70 |

### Checking Jepsen files

Generate a file with `bin/benchmark check --transactions 20m --format edn --repeats 0 --directory DIR`, and time `bin/isoproof check -c snapshot-isolation FILE`.

| Input | Time | Transactions a second | Target | Commit |
|---|---|---|---|---|
| EDN, 20 million (one run) | 6.2 s | 3.2 million | 2 million | `b0b5e01` |
| The same with gzip (one run) | 20.1 s | **1.0 million** | 2 million | `b0b5e01` |
| JSON Lines, 20 million | 6.6 s (6.4 to 6.7) | 3.0 million | 2 million | `052ded1` |
| EDN through a pipe, 10 million | 5.0 s (4.7 to 5.3) | 2.0 million | | `052ded1` |
| 200 files of 417 transactions in one command (shared) | 2.2 s (2.0 to 2.7) | | | `052ded1` |
| EDN, 240,000 | 0.80 s (0.79 to 0.85) | | 1.5 s | `052ded1` |
| The same without the start-up cache | 1.10 s (1.03 to 1.18) | | 1.5 s | `052ded1` |

One decompressing thread limits compressed input. The first check after a build spends up to about 30 s on the start-up cache (shared). `--directory` adds 0.2 s at 240,000 transactions and 0.8 s at 20 million.

### Histories of broken databases

`bin/isoproof check --directory DIR FILE`, for strict serializability, in three rounds on `d019547`, of which the VM's host was busy in two. The EDN files come from an independent generator, which is not part of the project. Both [verifiers](../docs/internals/proof-format.md) accepted each history's proofs in under 2 s.

| History | Transactions | Time, idle host | Time, busy host | Ratio to the first row (target 3) | Peak memory |
|---|---|---|---|---|---|
| Valid | 3 million | 1.9 s | 3.1 and 3.3 s | | 1.7 GiB |
| One old key is lost | 3 million | 4.3 s | 6.7 and 6.9 s | 2.0 to 2.3 | 1.9 GiB |
| The database is wiped half-way | 3 million | 4.3 s | 6.5 and 6.9 s | 1.9 to 2.2 | 2.2 GiB |
| One cycle through all transactions | 10,000 | 2.5 s | 3.4 and 4.1 s | 1.0 to 1.3 | 0.7 GiB |
| Transactions of 40,000 keys | 2 | 3.2 s | 4.9 and 5.3 s | 1.5 to 1.8 | 0.6 GiB |
| No append becomes visible | 30 million | 9.6 s | 14.4 and 17.3 s | **4.7 to 5.2** | 4.0 GiB |
| Valid | 30 million | 6.6 s | 10.3 and 12.8 s | 3.4 to 3.8 | 2.3 GiB |

The missed ratio comes from the history's size: it is under 1.5 against the valid history of 30 million. Under `--memory 512m`, those two take 50 s in 401 MiB and 47 s in 370 MiB (one run each).

### Other commands on files

20 million transactions, on the shared machine and `052ded1`.

| Command | Time |
|---|---|
| `isoproof export RUN > /dev/null` | 21.4 s (19.6 to 25.8), in 2.8 GiB |
| `isoproof export RUN --keys` with two keys, in 36 million transactions on five cores (`47f827d8`; target 2 s for a night) | **2.0 s** (2.0 to 2.1) |
| The same with `--from 300s --until 301s` | **3.4 s** (3.3 to 3.5) |
| `isoproof report RUN`, which includes the check | 2.6 s (2.5 to 3.4) |
| `isoproof verify --history RUN PROOFS`, 50 proofs in 10 million transactions (one run) | 3.2 s |

### A run on one machine

`bin/isoproof run examples/nightly.yaml --seed 1`, with its nine nodes and its faults, on `47807a60`. The VM's host was busy.

| Figure | Measured | Target |
|---|---|---|
| Rate with `--rate 0 --workers 3000 --set workload.shapes=standard`, over 30 s after the first 15 s | 237,000 a second (232,000 to 317,000) | Twice that of `0c36e30` with 1,600 workers: 95,000 (83,000 to 121,000) |
| [CPU time](transaction-cost.md) of the workers, recorders and checker in those runs | 24 µs a transaction (18 to 25) | Half of 99 µs (81 to 108) |
| Mean rate with `--duration 75s`: 400 workers and the default shapes, with warm-up (one run) | **48,300** a second, of which 35,000 commit | 50,000; 35,000 |
| History on disk in that run (`du -sb RUN/recorders/r1`) | 13.1 bytes a transaction | 24 |
| Recording's share of the unlimited rate, with two standard errors (`bin/benchmark recording-cost --lookaheads 12 --rounds 60`, shared). Not measured with the adaptive lookahead | **8.3%** ± 6.3 | 5% |

### On one-core machines

One `isoproof run` each, with the default faults and mutual TLS: five recorders and two checkers on one-core fleet machines, and six reference clusters of 3 nodes with 4,800 workers in 6 processes on six 8-core machines.

| Options | Measured | Target | Commit |
|---|---|---|---|
| `--rate 210000 --duration 10m` | 210,000 a second, with no process restarted. The checker is up to **31 s** behind in the first 80 s, and then at most 7 s. The verdict takes **17.6 s** | 200,000; 10 s; 15 s | `f7209e1` |
| `--rate 0 --duration 130s` | 318,000 a second, with no process restarted. After the first 25 s, samples range from 278,000 to 400,000. The verdict takes 12.7 s | No collapse | `f7209e1` |
| `--rate 0 --duration 150s` | 350,000 a second. The checker falls 61 s behind, and the verdict takes **188 s** | | `e3e2ab4` |
| `--rate 50000 --duration 200s` | A recorder's JVM uses **0.22 to 0.28** cores near the end, of which about 0.1 is its transport thread | 0.2 cores | `e3e2ab4` |
| `isoproof fetch` of the first row's 2.4 GiB | 66 s. A plain TCP copy takes 48 s | Twice the plain copy | `f7209e1` |

### The recording benchmark

Five recorders with fsync. In each of the first four rows, the history equalled a digest that the clients kept themselves.

| Case | Measured | Target | Commit |
|---|---|---|---|
| Highest rate (`bin/benchmark recording --rate 0 --seconds 10`) | 1.51 million a second (1.51 to 1.56), with a seal in under 0.4 s | 1 million | `052ded1` |
| 50,000 a second, from 5 s after the start (`bin/benchmark recording --seconds 15`) | p50 1.2 ms, p99 3.9 ms (3.7 to 4.1) | p99 of 5 ms | `052ded1` |
| 50,000 a second. Two recorders are killed and return with an empty and an old disk, then two others are destroyed (`RecorderFailureTest`, two runs) | p50 1.8 ms, p99 11 ms, maximum and longest stall 37 ms. On the shared machine, 69 and **140 ms** | Stall of 100 ms | `052ded1` |
| The same with power loss, on one-core fleet machines with TLS (`bin/benchmark recording --addresses ... --streams 4 --seconds 150`, one run) | p50 7.4 ms, p99 88 ms, maximum 367 ms, longest stall **281 ms** | Stall of 100 ms | First release |
| An empty recorder copies about 1.8 GB while its peers record 50,000 a second, on one-core fleet machines with TLS and an MTU of 60000 (`bin/benchmark recording --addresses ... --initial-transactions 90000000`) | **29 MB/s** (23 to 31), longest stall 62 ms | Plain TCP under that load: 48 MB/s | `df2a159` |
| Recorder machines are destroyed in a fleet run at 8,000 a second: three in turn, then two at once (one run) | Five active recorders about 25 to 32 s after each loss; valid, with no gap | No operator | `df2a159` |

With two recorders down, every pause of one of the other three is a stall.

### Plugins and the reference store

Shared machine.

| Case | Measured | Command | Commit |
|---|---|---|---|
| The `external` protocol alone, 64 workers | 177,000 a second (133,000 to 198,000) | `bin/benchmark external --transactions 3000` | `052ded1` |
| The tutorial's Python client on Redis | 7,300 a second (5,600 to 8,100) | `bin/isoproof run examples/tutorial/python/redis.yaml --workers 64 --rate 0 --duration 10s --set faults=none --set durability=false` | `052ded1` |
| The tutorial's Java plugin | 12,900 a second (7,800 to 13,600) | The same with `java/redis.yaml` | `052ded1` |
| Failover of 5 reference nodes, leader killed or paused | Median 0.85 s and 0.98 s, at most 1.11 s | `bin/mvn -pl databases/reference -am test -Dtest='ReferenceStoreBenchmark#measureFailover' -Dnodes=5` | `052ded1` |
| A reference node with 14 million keys (one run) | 588 MiB of memory, 1,364 MiB of disk | The same with `#measureLargeStore -Dnodes=3 -Dseconds=200` | `052ded1` |

## `6afcedf6` against the release `0c36e30`

Three alternating rounds on dedicated 32-core VMs, with the commands of the performance page. Each cell lists its runs in order. The files were in `/dev/shm`, and both commits checked the same EDN files.

| Measurement | `0c36e30` | `6afcedf6` |
|---|---|---|
| Cold check of 360 million, s | 16.0; 14.9; 14.2 | 10.8; 10.7; 10.6 |
| EDN, 20 million, s | 6.4; 7.4; 6.4 | 8.0; 7.7; 6.8 |
| The same with gzip, s | 20.3; 23.7; 20.8 | 22.2; 23.2; 20.3 |
| EDN, 240,000, the second of two checks, s | 0.87; 1.01; 0.85 | 1.08; 1.01; 0.87 |
| Time for which the CPUs waited for the host in the rows above, s | 30; 11; 1 | 8; 3; 5 |
| Recording, million a second | 1.32; 1.39; 2.20 | 1.96; 2.53; 2.25 |
| Its p99 at 50,000 a second, ms | 9.9; 7.9; 4.4 | 12.0; 4.9; 4.8 |
| `external`, eight workers for each program, thousand a second | 130; 247; 232 | 99; 236; 175 |
| `examples/nightly.yaml --duration 120s`, thousand a second; of which commit | | 41.2; 51.0; 51.0, and 30.4; 40.0; 39.9 |
| Time for which the CPUs waited for the host in those four rows, s | 206; 155; 22 | 633; 2; 31 |

**Regression:** the EDN file of 20 million was slower in every round, by 4 to 24%. The ranges overlap, and the cause was not looked for. `external` was also slower in every round with eight workers for each program, but with four or one it was slower by over 2% only in the first. Recording's gain is not established: the only round with a quiet host on both sides shows none.

`night` took 146 s on one core, but peaked at 6.8 GiB although the launcher had `-XX:MaxRAM=4g`, and the page cache was not limited. It therefore does not replace the 214 s of a 4 GiB machine. `many-keys` was not measured: generating it used up the benchmark's timeout.

These figures left the performance page:

| Figure | Measured | Commit |
|---|---|---|
| Cold check of 360 million with `--plant lost-update` | 10.6 s (9.8 to 10.6), 4.9 GiB | `d68d812c` |
| `bin/isoproof run --duration 10s --set faults=none`: to the workload; from its end to the exit | 5.1 s (5.0 to 5.2); 4.4 s (4.4 to 4.7) | `808e47d6` |
