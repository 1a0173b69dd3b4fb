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

Both. The launcher creates the cache once for each build, from a generated history, which takes about 10 s on a busy
machine. It does so for the first command that can use the cache, so `run` and the fleet's roles never wait for it. The
packaged archive has no cache, and meets the target without one.

The launcher selects C1 only if the input is under 50 MB for each processor. That threshold is an estimate between the
measured sizes, 0.3 GB and 6.3 GB on 32 cores. We expected C1 code to be several times slower on large input. It was 13% slower.
