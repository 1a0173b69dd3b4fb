# Tail latency of acknowledgements

**Problem.** With five recorders on one machine, the p99 was 5.3 to 5.5 ms after a warm-up of 5 s, against a target of 5. On one-core VMs with two recorders down, the p99 was 88 ms and the longest stall 281 ms, against a target of 100.

Figures are from a dedicated 32-core VM, and are single runs unless several are listed.

## Roofline

| Limit at 50,000 transactions a second | Measured |
|---|---|
| Five bare processes that append and sync the same bytes on the same schedule; time until three have finished | p50 0.7 to 0.8 ms, p99 1.3 to 1.6 ms |
| The same beside three unrelated loops that are busy 40% of the time | p99 3.0 ms. At nice 10: 3.7. Under `SCHED_IDLE`: 4.5 |
| The real recorders on tmpfs | p50 0.34 ms; p99 2.3 ms, and 1.0 to 1.9 in each second once compiled |
| Compaction (shared machine) | 1.15 µs a transaction, or 0.06 cores, with a flat profile. It allocates 97 MB for each log |

Neither the disk nor the recorders alone explain the tail. On this VM, any CPU burst slows fsync. Slow syncs hit all five recorders at once and last 3 to 5 ms, which is about one scheduler tick, and kernel threads spend 1.3 to 2.0 s of a 13 s run waiting for a core. The likely cause is that this kernel packs tasks onto few virtual cores. Compilation is the largest burst, so the first ten seconds are the worst.

## Many cores: nothing helped

`bin/benchmark recording`, measured for 7 to 12 s after a warm-up of 5 to 8 s.

| Guess | Change | p99, ms |
|---|---|---|
| | None | 5.9, 5.6, 5.2 |
| Page faults in the client | A small heap, touched at the start | 5.6, 5.3 |
| Deleting a log discards its blocks, which takes 6 ms | No deletion | 5.0 |
| A segment blocks the disk | Written in parts of 128 KiB | 4.9 |
| The membership file blocks the event loop | Not written | 6.0 |
| | Those three together | 5.7 |
| 5,600 syncs a second saturate the disk | At least 1.5 ms between a recorder's syncs | 5.5; p50 rises from 1.2 to 1.7 |
| Collector pauses | ZGC | 5.5, 6.3, 4.9 |
| Compilation | ZGC, without the optimizing compiler | 4.9 |
| Background threads delay the kernel's | Nice 10 / `SCHED_IDLE` / a longer scheduler slice | 5.0 / 5.3 / 6.1 |
| | Compaction sleeps briefly every 0.3 ms (8e77345, reverted) | 4.9, and 4.9 without |

All are within the variation of the unchanged rows, so none was kept for this purpose. Direct I/O would avoid the kernel thread that completes an append. It was not built, because other threads and processes read the open log through the page cache.

## One core: the collector and the compiler

**Wrong guess:** that recorders use G1. On one core the JVM selects the serial collector. And in a recorder's first 22 s on one core of the shared machine, the compilers ran for 8.3 s and compaction for 1.9 s, while the event loop ran for 4.2 s and waited for the core for 6.8 s.

`bin/benchmark recording --first-core N --tls --fail-minority --streams 4`, on tmpfs, with a heap of 384 MiB and without a checker:

| Collector | Other change | p99, ms | Longest stall, ms | Longest JVM pause, start included, ms |
|---|---|---|---|---|
| Serial | | 10.0 | 44 | 253 |
| Serial | Compilers and storage threads at nice 10 | 7.1 | 34 | 84 |
| G1 | | 13.4 | 65 | 163 |
| ZGC | | 10.1, 7.5 | 123, 25 | 19, 18 |
| **ZGC** | **Nice 10** | 6.4, 5.9 | 27, 21 | 11, 10 |
| ZGC | Also a scheduler slice of 0.1 ms for the event loop | 5.2 | 27 | 13 |

The last row needs Linux 6.12 and a raw system call for a gain within the noise, so it was not kept. One ZGC run had an allocation stall, so 384 MiB is now a soft limit under a hard one of 1 GiB.

The live checker also takes nice 10 on one core, for its session too: Linux divides a core between sessions before it considers threads. It restores its priority after the workload, when the run waits only for it. Priorities stay unchanged on more cores, where they gained nothing and could starve compaction on a saturated machine.

Catch-up needed no rate limit. While two empty recorders copied 107 MB each from one-core peers with real disks, the longest stall was 33 ms.

With real disks and `--live-checker`, pinned cores come close to the fleet's figures. Three alternating runs:

| Settings | p99, ms | Longest stall, ms |
|---|---|---|
| Serial collector, equal priorities | 78, 71, 31 | 162, 117, 82 |
| ZGC and all lower priorities | 11, 21, 9 | 49, 56, 17 |

Without the checker, the p99 was 14 ms before and 7.5 to 8.6 ms after, so the checker was the largest cause. Its priority was not timed alone, and the gain on separate VMs has not been measured.

## The seal waited for compaction

A final sweep outran compaction on one core, and the seal then waited 14 s. A recorder now refuses worker batches while 16 logs for each thread are queued, and writers resend them as after a lost message. After a sweep of 5.9 million keys on the shared machine, the seal took 1.0 s. This bounds the backlog but removes no work: the time moves into the sweep. Sealing without compaction was rejected, because the checker would have to compact the logs itself.

The simulator does not reach that limit. With a limit of 1, it passed 5,000 schedules. Refusal later proved to collapse under overload, and [credits replaced it](recorder-overload.md).

## Highest rate

Four compactions at once need more than the former heap of 384 MiB. `bin/benchmark recording --rate 0 --warmup-seconds 4 --seconds 4`; the first two rows alternated.

| Heap | Million a second | Compaction left at the end, s |
|---|---|---|
| G1, 384 MiB | 1.07, 1.26, 1.25 | 0.7, 1.8, 1.8 |
| **ZGC, soft limit of 960 MiB** | 0.91, 1.25, 1.32 | 0.6, 1.2, 1.3 |
| ZGC, soft limit of 384 MiB | 1.23 | 0.7 |
| ZGC, 1 GiB | 1.45 | 1.3 |
| G1, 384 MiB, on tmpfs | 1.62 | 3.7 |

Around the run with 0.91, the VM waited 27 s for its host's cores, against at most 7 s around the others. The larger heap shortens the backlog, but the single run with 1.45 did not repeat. The shared disk is the limit: the five recorders write 4.3 GB in those 8 s, and delete as much.
