# Start-up time of `check`

## Problem

A Jepsen file of 240,000 transactions (70 MB) must be checked in 1.5 s, JVM start included. The first version took 2.2 s on
a dedicated 32-core machine and used 24 s of CPU time, although one thread needs only about 5 s.

The CPU time grew with the thread count and fell when the optimizing compiler (C2) was off. The likely cause is that all
threads update the same profiling counters until C2 replaces a method. Fewer threads were no fix: on a busy machine, 32, 2
and 1 threads took 3.3, 2.6 and 2.7 s.

## Options

Median wall time of three alternating runs, with user CPU time in parentheses:

| Ahead-of-time cache | Compilers | 240,000 | 1 million | 20 million |
|---|---|---|---|---|
| No | C1 and C2 | 2.20 s (24 s) | | 8.49 s (123 s) |
| Yes | C1 and C2 | 1.10 s (10 s) | 1.78 s (33 s) | 7.07 s (102 s) |
| No | C1 only | 1.10 s (4.7 s) | | |
| Yes | C1 only | 0.72 s (2.9 s) | 1.12 s (8.5 s) | 7.99 s (117 s) |

Tried on a busy machine, by CPU time at 240,000 with the cache (7.9 s by default, 2.4 s with C1 only): `Tier3DelayOn=1`
7.9 to 9.2 s, no tiered compilation 9.1 to 11.7 s, and lower inlining limits 4.4 to 5.6 s.

## Choice

Both. The launcher creates the cache once for each build, from a generated history, which takes about 15 s on a busy
machine. It does so for the first command that can use the cache, so `run` and the fleet's roles never wait for it.
`bin/package` creates one for the archive's own runtime. It still loads after the archive is unpacked elsewhere, because the
launcher sorts the class path. It holds no machine code, so it does not depend on the processor.

The launcher selects C1 only if the input is under 50 MB for each processor. That threshold is an estimate between the
measured sizes, 0.3 GB and 6.3 GB on 32 cores. We expected C1 code to be several times slower on large input. It was 13% slower.

## Run directories

A run of 20 million transactions took 5.1 s and 100 s of CPU on 32 threads, although one thread needs 8.7 s and 14 s. The cache
was trained on a Jepsen file, so it had no profile for the segment decoder, the key archive or the sweep. Dedicated machine, two
runs each, with user CPU time in parentheses:

| Change at e3de4df, each by itself after the second row | Without a report | With `--directory` |
|---|---|---|
| Trained on a Jepsen file | 3.7, 3.6 s (78 s) | 4.9, 5.3 s (99 s) |
| Trained on a run | 2.7, 2.7 s (49 s) | 3.5, 3.4 s (58 s) |
| 16 threads; 8 threads | 2.6, 2.4 s (30 s); 2.9, 3.0 s (22 s) | |
| C1 only | 2.0, 1.9 s (27 s) | |
| `FreqInlineSize=80`, `InlineSmallCode=1000` | 2.2, 2.3 s (38 s) | |
| No branch profiles, `Tier3DelayOn=1`, no tiers, all compiler threads at once, or less unrolling | 2.5 to 3.0 s | |
| No on-stack replacement | 8.9, 8.8 s (231 s) | |

| Change at 2dd47b2, with `--directory` | 20 million | 360 million |
|---|---|---|
| None | 3.5, 3.0 s | 12.1, 12.6 s |
| C1 only | 2.4, 2.3 s | |
| 24 `dontinline` rules between the stages | 2.9, 3.0 s | 12.3 s |
| Those rules, lower inlining limits, no uncommon traps, no profiling delay | 2.6, 2.7 s | 12.7 s |
| Those rules, `AlwaysTenure`, 12 collector threads | 2.3, 2.3 s | |

Kept: training on a run and a Jepsen file, `AlwaysTenure`, and C1 only for a run of under 10 MB for each processor. Wrong guess:
single C2 compilations took up to 0.6 s, so the `dontinline` rules should have gained most of a second.

Two failures were silent, because the JVM falls back without an error:

- A cache made under a 62 GiB heap has no compressed references, and cannot load under the 4 GiB heap of `--memory 8g`. The launcher
  now always asks for compressed references.
- The rule for small runs also applied to the training run, so no method reached C2 there. The JVM delays the profiling of such
  methods by a factor of 250, and 360 million transactions took 340 s of CPU instead of about 240 s. Training now forces C2, and the
  launcher sets the factor to 1.
