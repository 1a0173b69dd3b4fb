# Overload and the cost of a message on one-core recorders

**Problem.** Five one-core recorders stopped at 62,000 to 84,000 transactions a second. Under more load, single seconds ranged from 600 to 147,000, the collector took a third of the core, and healthy worker processes were restarted as cut off.

Real figures are from `bin/benchmark recording --tls --first-core N`, with each recorder pinned to one core of a shared 32-core machine at load averages of 10 to 120. Variants alternated, and all runs are listed. Each history equalled the clients' record. Loopback has no tunnel, and charges the sender for delivery.

## Roofline

Estimated from profiles of the event loop at 50,000 and 200,000 a second:

| Work | Cost | At 50,000 a second from 10 processes, before |
|---|---|---|
| Receive, decrypt, checksum and write a byte | At most 6 ns | At most 0.03 cores |
| Receive a frame and acknowledge it | 80 to 115 µs | 0.14 to 0.20 cores for 1,700 frames |
| Sync the log | About 260 µs | The rest of 0.27 to 0.39 cores |

Bytes alone would allow millions of transactions a second. Clock samples need one batch in 11 ms from each process, so 10 processes cost at least 0.07 cores, at any rate. The work to remove was therefore frames and syncs.

## The collapse

`OverloadTest` runs the real writer, replica and store on simulated machines with one core and 140 MB/s, which can record 520 batches a second. These are with 4 / 10 / 40 writers. The load was 900 and 315 a second before, and 1,040 and 364 after.

| Case | Measure | Refusing | Credits |
|---|---|---|---|
| Overload | Batches a second | 451 / 395 / 345 | 522 / 518 / 499 |
| | Copies received of each batch | 1.5 / 1.9 / 2.4 | 1.00 |
| | Longest time without a majority's reply, s | 0.9 / 1.1 / 3.5 | 0.1 |
| Two replacements catch up | Longest stall, s | 4.1 / 4.9 / 6.0 | Under 0.05 |

A full compaction backlog made a recorder drop batches without a reply. Writers resent them, the recorder fetched them from peers too, and both took the core from compaction. Replacements did the same to their source, by fetching at full speed.

| Question | Chosen | Rejected on paper |
|---|---|---|
| Form of credit | A pause, from a token bucket whose rate is the backlog's headroom in 0.5 s | A window that shrinks with the headroom: at a round trip of 2 ms it limits nothing until it is nearly zero. A fixed rate for each writer: it wastes the share of idle ones |
| Who is paced | Each writer toward each recorder | All writers by the slowest recorder: a slow minority would set the rate |
| A recorder that lags | Writers supply it for 5 s, and then it copies segments, which need no compaction | Retention by bytes alone: 16 MiB are half a minute, which a replacement would have to compact |
| Load on the source of a catch-up | Requests are spaced by the source's backlog | A fixed limit, which would slow the refill of a night from an idle peer |

Those catch-up changes were not simulated separately.

### A slow minority

The first spacing allowed six requests a second at a full backlog, but 320,000 transactions a second fill five logs. A pinned run at 450,000 that lost two recorders stalled some streams for 19 s; its cause was not isolated. The simulation then got three recorders of twice the speed, under overload:

| Cumulative change | Batches a second, 4 / 10 / 40 writers | Longest stall, s | Lag of a slow recorder |
|---|---|---|---|
| None | 700 / 920 / 900 | 2.5 | Up to 5 s, and 49 logs |
| The spacing follows the writers' permitted rate, and a busy peer is asked for no logs | 910 / 950 / 900 | 0.2 | Unbounded in one case: it copied from the other slow recorder |
| A peer that lags is the last choice | 980 / 990 / 940 | 0.5 | 1 to 5 s |

Afterwards three pinned runs at 450,000 stalled for 180, 216 and 229 ms, and had no second under 441,000. The machine's load was 28 instead of 115, so they do not prove that the long stall is gone.

**Limit:** if the majority comes to need a recorder that has been too slow for the load, writers wait until it has caught up: 3.6 to 4.8 s in the simulation. **Wrong guess:** that writers should then retain their batches for longer. Together with the second change, that stalled them for up to 7.4 s, probably because a peer's segments need no compaction.

### The long stall

Five equal recorders did not reproduce it: at 450,000 a second, with two killed and restarted, the rate flattened to 429,000 and the longest stall was 0.8 s. Busy loops on one recorder's core slowed the benchmark's client instead. The simulation did, with two fast recorders destroyed while a third ran at a half or a quarter of the needed speed, in 20 combinations:

| Change | Longest stall, s | Logs of the slow recorder | Other effect |
|---|---|---|---|
| None | 4.2 to 7.0 | Up to 21 | |
| Writers retain batches for 1 s instead of 5 | 1.0 to 8.1; once no progress for 6 s more | Up to 30 | |
| For 2 s, and credit for each compacted log above the limit | 1.3 to 2.8 | Up to 130, and growing | |
| For 2 s, and a full backlog pauses every writer | 1.3 to 3.0 | Up to 18 | A replacement stayed behind for 10 s longer, because its source's segments were older than that |
| **That pause, and 1.5 s only for a recorder that asks for pauses** | 1.2 to 2.0 at half speed, 2.2 to 3.7 at a quarter | Up to 17 | |

There were two causes. A slow recorder worked through 5 s of batches at its own speed before it turned to segments. And a writer that had no debt could still deliver a batch to a full recorder, after which the peer's next segment overlapped, and had to be decoded and compacted again. Each log above the limit then delayed all credit. That can explain 19 s, but the original run was not repeated.

**Wrong guess:** that the excess came from fetched logs. Asking only for segments while the own backlog is full changed nothing.

## Each change's gain

Without a rate limit, from 20 streams, for 15 s after a warm-up of 15 s:

| Cumulative change | Thousand a second | Slowest second | Collector, cores | Longest stall, s |
|---|---|---|---|---|
| None | 296, 180, 170 | 190, 0, 51 | 0.43, 0.36, 0.35 | 3.2, 4.5, 3.9 |
| Credits | 259, 131, 181 | 174, 50, 78 | 0.42, 0.30, 0.31 | 1.4, 2.5, 2.2 |
| A soft heap limit of 800 MiB instead of 384 | 499, 331, 437 | 190, 206, 348 | 0.05, 0.04, 0.05 | 1.1, 1.1, 0.9 |
| Packed batches, compaction in reused buffers, and the intervals below, with commits 4 ms apart | 787, 667, 839 | 524, 418, 544 | 0.02 | 0.7, 1.2, 0.5 |

**Wrong guess:** that resending caused the collector's load, and that credits would raise the rate. Alone they only halved the bytes read and shortened the stalls. ZGC ran continuously to stay under its soft limit. The serial collector with a young generation of 600 MiB reached 431,000 in one run, but paused for up to 63 ms.

At 50,000 a second from 10 streams, for 10 s after a warm-up of 25 s. The totals include 0.03 to 0.16 cores of compilation, which fell to 0.02 after 80 s.

| Cumulative change | Event loop, cores | JVM, cores | Median acknowledgement, ms | p99, ms |
|---|---|---|---|---|
| None | 0.33, 0.39, 0.27 | 0.58, 0.62, 0.57 | 2.0, 1.7, 2.9 | 10, 14, 291 |
| Credits, heap, packed batches | 0.28, 0.30, 0.31 | 0.48, 0.48, 0.57 | 1.1, 1.8, 2.1 | 11, 10, 9 |
| 910 batches a second instead of 1,670 | 0.18, 0.22, 0.22 | 0.25, 0.39, 0.37 | 0.9, 1.4, 3.5 | 3, 4, 49 |
| Commits 4 ms apart | 0.14, 0.16, 0.19 | 0.21, 0.32, 0.37 | 3.4, 3.9, 4.9 | 7, 9, 13 |
| **8 ms apart** | 0.09, 0.15, 0.14 | 0.17, 0.28, 0.28 | 5.3, 6.5, 6.9 | 10, 11, 14 |

The commit interval widens the clock-skew bound by half its length: 4 ms took a local run's median from 1.4 to 3.5 ms. So recorders with more cores use neither interval.

With two recorders killed at 200,000 a second and restarted empty, the longest stall was 241 ms before and 54 ms after, with commits 4 ms apart, and no second was under 196,000 (one run each).

## Not built

| Idea | Why not |
|---|---|
| Decoding batches straight into the log's buffer | At 200,000 a second, allocating and copying payloads takes 0.007 cores, and the whole collector 0.009. The receive path allocates one array for each batch. Relays and writers would have needed reference-counted buffers |
| Only the first compiler tier | The event loop took 0.22 cores instead of 0.19, and compaction 0.15 instead of 0.09 (one run each, the latter after a longer warm-up) |
| Sending promptly to a majority only | It would save a third of the frames, but every failure would cost a timeout |

## On real one-core machines

The layout is that of docs/performance.md. One run of each, not alternated.

| Case | `ac34763` | After (`f7209e1`, and `e3e2ab4` at 50,000) |
|---|---|---|
| No rate limit | 70,000 a second over 80 s, with samples from 20,000 to 206,000 | 318,000 over 130 s |
| Collector threads, no rate limit | 0.35 to 0.38 cores on three of five recorders | Each under 0.015 |
| 50,000 a second, mean cores of a JVM over the run, with its compilers | 0.55 over 80 s | 0.27 over 200 s |

A transaction took 20.5 bytes on disk with 6 clusters, and 26 with 20. The check of disk space before a run assumes 20.
