# Throughput of the cold check

## Problem

360 million transactions took 13.4 s and 320 s of CPU, against a floor of about 5 s, and nothing larger had been run. The fixed
cost is in [check-start-up.md](check-start-up.md), and the search in [checker-search.md](checker-search.md).

## Roofline

A small C program on the shared 32-core VM, over 1 GiB: a load that depends on the one before takes 317 ns, an independent random
load 12 ns, and a sequential cache line 2.8 ns. So the order of accesses matters more than their number.

| Stage | Cache lines a transaction (estimated) | Floor from memory, ns | One thread before, ns | After |
|---|---|---|---|---|
| Decode | 2, sequential | 6 | 76 | 36 |
| Group | 1, sequential | 3 | 35 | 28 |
| Infer and archive | 1.5, half of them random | 11, or 240 if each load waits for the last | 271 | 239 |
| Build pages | 0.5, sequential | 1.4 | 31 | 43 |
| Search | 0.15 | 0.4 | 46 | 6 |

These are user CPU times for snapshot isolation on 180 million transactions. No stage is near its memory floor: what remains is
instructions and mispredicted branches, about 110 ns for each operation in inference.

## What was tried

Variants ran at the same time on the shared machine, once each, under a sampling profiler. Figures are seconds of CPU in the
affected stage at 180 million. Stages that a change did not touch differed by up to 10%.

| Change | Before | After | Kept |
|---|---|---|---|
| Vectorized widening of planes, and three short loops over micro-operations instead of one | 8.3 | 7.3 | yes |
| A table of time buckets instead of a binary search among clock samples | 5.3 | 5.0 to 6.1 | no |
| No processes and stamps unless a model needs their order | 13.1 | 6.6 | yes |
| Prefetching read lists in a loop over operations | 53.2 | 50.7 | replaced |
| Prefetching them in a loop over keys, with the operations themselves | 53.6 | 45.9 | yes |
| Prefetching index slots of inactive keys | 46.6 | 45.9 | yes |
| Prefetching all key states of a partition | 45.5 | 45.9 | no |
| A key's appends before its reads, split without branches | 52.5 | 54.8 | no |
| That, and extending the version order by the longest read first | 51.8 | 50.7 | no |
| Operations of 8 bytes, scattered in one pass (grouping) | 6.3 | 5.1 | yes |
| All of a key's groups in a batch together, archived at once if idle | 43.1 | 52.0 | no |

- An earlier attempt at prefetching had gained nothing. A loop over operations gains little because a key's 11 operations fill the
  processor's reorder window, so only one list is in flight.
- The JIT compiler vectorizes `bytes[i] & mask` into longs only if the mask is a variable: 0.08 ns a value instead of 0.25.
- Wrong guess: processing key by key keeps one state in the first-level cache. The lists of 32 blocks then missed the cache again,
  although they had been prefetched.

## What only 32 threads show

On a dedicated machine at 2dd47b2, 360 million took 12.1 to 12.6 s: 0.8 s to start, 7.4 s of inference on 26 cores, 2 s for the
sweep on 4 cores, and 1.3 s for search and report.

| Cause | Change | Result |
|---|---|---|
| All edges into the sweep queued on one page's lock, and one thread built them | Each thread packs its own part | The sweep uses about 25 cores |
| Threads slept on page locks, and on a measurement of mapped pages every 0.2 ms: a third of their time on a busy machine | An overflow queue, and an interval that grows with the limit | 27 to 28 cores instead of 26; not timed separately |
| Widening planes and gathering operations took twice as long as on a few threads | Tiles of 1,024 values, and 8-byte operations | Not timed separately |

## Past 2^31 transactions

2.2 billion transactions with 5.9 billion dependencies, at 8d5f098, whose start-up cache was mistrained. The history was in memory,
and the scratch files on disk. Six anomalies were planted, and the two transactions of each cycle were 2.09 billion apart. All were
proven, and no index overflowed.

| `--memory` | 360 million | 2.2 billion | Ratio of the time a transaction |
|---|---|---|---|
| `80g` | 13.6 s | 63.9 s | 0.77 |
| `8g` | 13.6, 13.9 s | 102 s, with 14.8 bytes of scratch space a transaction | 1.21 |

Under `8g`, the cores in use fell from 27 to 15 as the run went on. The likely cause is that the key index outgrew its share, and
its randomly accessed pages were unloaded and mapped again. A cold check knows its size, so the index now takes the other pools'
memory when it will need it.

With that, at 913937a, 3.6 billion transactions with 9.6 billion dependencies took 90.5 s under `8g` and 73.9 s under `80g`. The
first run was mostly idle for about 15 s in its middle, probably while the kernel wrote scratch pages back.

Between 360 million and 3.6 billion under `80g`, a transaction adds 19.5 ns, and 430 ns of CPU. So 3.6 s of the 10.6 s at 360
million, and 100 s of its CPU time, are still a fixed cost. Most of it is probably compilation, and it is the largest known headroom.

## The fixed cost is deoptimization

A profile of 360 million on 32 threads, by the tier of each sample's code, after the clock samples became lazy and [the rules got a fast path](live-throughput.md). That check took 11.0 s (10.0 to 11.7),
against 13.5 s (13.0 to 15.4) at 0c36e30.

| Period | Seconds | What ran |
|---|---|---|
| Start | 1.2 | The JVM, the command line, and opening 7,400 segments |
| First batches | 3.3 | A third of the samples were in profiled C1 code, in bursts after each deoptimization |
| Steady state | 4.3 | C2 code, on about 27 threads |
| The sweep's lists | 1.2 | Mostly profiled C1 code again |
| Search, freeing memory, report | 1.1 | The same, and 0.3 s in the kernel |

Profiled code took 48 s of CPU, C2 code 130 s, and native code and the kernel 20 s. The last two give a floor of 4.7 s for this code on 32 threads, and 6.2 s with the start and the end.
A deoptimized method's callees had been inlined, so they have only profiled code, whose counters all threads share.

| Options, three alternating runs | 360 million | CPU, s | `broken-database`, 60 million | `wipe`, 60 million |
|---|---|---|---|---|
| None | 10.4 to 11.5 s | 233 to 257 | 8.0 to 8.4 s | 8.5 to 9.0 s |
| `-TieredCompilation` | 9.2 to 10.2 s | 199 to 217 | | |
| That, `FreqInlineSize=80` and `InlineSmallCode=1000` (kept) | 9.2 to 9.5 s | 197 to 201 | 6.6 to 6.7 s | 6.5 to 7.2 s |
| Those three, and no uncommon traps | 9.6 to 10.2 s | 209 to 221 | 6.4 to 7.0 s | 7.0 to 7.2 s |
| The inlining limits and no uncommon traps, with tiers | 9.3 to 9.9 s | 202 to 218 | 6.3 to 6.7 s | 6.8 to 7.3 s |

No gain, in one run each: `--memory 24g`, scratch files in memory, 24 compiler threads, `MaxInlineLevel=5` and 24 worker threads. With 16 threads the check took 12.5 s instead of 11.7 s,
so the VM's 32 processors are probably 16 cores. Wrong guess: that the scratch files' page faults mattered.

With one planted anomaly, the kept version took 9.7 s (9.3 to 9.8) against 12.8 s (12.6 to 13.7) at 0d993df5. The target of 7 s is missed. It needs both a quarter less work in the steady state, whose profile is flat, and compiled code from the start, which this JDK's cache cannot hold.

The [live checker's changes](live-throughput.md#the-default-shapes-and-a-packed-cell) do not affect it. In three alternating runs, d68d812c took 10.6 s (9.8 to 10.6) and 01060eb8 10.6 s (9.7 to 10.7). Five hard shapes at 40 million differed by at most 6% in their medians.
