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
| `timeouts` ([plot](../docs/check-time-by-timeouts.svg)) | 2.5 s (2.4 to 2.5) | 2.3 GiB |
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
| [Independent count](../docs/guarantees.md#the-independent-count) | All 382,190,415 witnessed calls are in the history, with their results. It has 172 more completions and 900 open invocations, all from the destroyed machine | No loss |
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
| 400 workers on 100 machines, through [relays](../docs/recording.md#relays), and three 8-core nodes, for about a minute, with [digests](../docs/workload.md#final-sweep) | **23,000 to 27,000** of 50,000, limited by the database's latency of 14 to 17 ms | 6.6 s | Acknowledgements have a p50 of 15 to 18 ms and a p99 of **58 to 81 ms** (target 50). Recorder machines are **80 to 86%** busy (target 60) | `c68a9d8` |
| Two [cells](../docs/fleet.md#cells) on 183 agents: 16 clusters of 9 nodes and 1,600 workers, for 3 minutes with the default faults | **70,700** of 80,000. The busiest node's machine is 95% busy | 17 s, with the root's collection | The workload starts after 57 to **60 s** (target under 60). 351 faults applied, and 118 skipped during a recovery. Median skew bound 9.3 ms | `c8d477a` |
| The same, and 9 machines are destroyed after about 80 s: the root's, a cell's coordinator's, a checker's, two recorders' and four nodes' | 66,900 | 16 s, with exit code 0 | 318 of 341 planned faults took effect, and 128 more were skipped. None was over 0.7 s late. No independent count | `e3e2ab4` |

Cells have not been run on more machines than that. Packet handling grows with the number of worker processes, not of workers, so prefer few processes with many workers each.

On this network, 400 workers are near their limit at 50,000 transactions a second. On KVM guests, CUBIC instead of BBR shortens the latency, and so does `haltpoll.guest_halt_poll_ns` at 0.5 ms on database machines and 4 ms on worker machines.
