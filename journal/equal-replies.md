# Equal replies of replicas

## Problem

A night on one machine is 180 million reads. After [the pages of keys](sweep-speed.md), the sweep was bound by CPU time, and four times above its limit. This is a `perf` profile of
`bin/benchmark sweep --nodes 9 --transactions 180m` (63 million reads of 25 elements) on five cores of a shared Xeon, before and after. One run each.

| Threads | Before, CPU s | After, CPU s | Grows with |
|---|---|---|---|
| The workers' sessions | 33.7, of which decoding 10.4 and hashing 10.3 | 17.2, of which decoding 1.4 and hashing 1.5 | Keys |
| The nodes' reads | 20.4 | 19.0, now with the sockets | Keys |
| Netty on the nodes; in the workers | 13.2; 5.8 | 0; 0 | Requests, mostly while it is interpreted |
| Compilers of the nodes; workers; recorders | 21.3; 23.2; over 14 | 6.5; 14.7; 11.7 | Code |
| The recorders' threads, and the workers' that record | 20.3 | 14.4 | Ranges and recent keys |
| **Wall time** | **33.3 s** | **18.3 s** | |

The two changes below were timed together, but they act on different rows. Equal replies saved 18 s of the first row. The blocking port saved about 34 s in the third row and the nodes' compilers.

## Options for the workers

A loop alone on one core, in ns for each list:

| Work | Before | Best alternative | Outcome |
|---|---|---|---|
| Decoding | 185 | 132 with a bit mask of the varints' last bytes; 93 without an array for each list | Not built |
| Hashing | 158 | 119 with two lists at a time; 101 with 256, transposed for AVX-512 (140 with AVX2) | Not built |
| Copying and comparing the reply's bytes | | 3 | **Chosen** |

Tuning both loops would have saved 43% at most. But nine replicas send the same bytes, and equal bytes decode to equal lists. So the client offers its raw reply, and the worker keeps a 64-bit CRC of each reply that has matched its
range's digest. A later reply with that length and CRC is recorded as the digest. Any other reply is decoded and hashed as before. Every node still reads and sends every key.

- **Fingerprints, not bytes.** A cache of decoded lists needs no new API, but takes 500 KB a range. A node that falls behind would miss it, and fall further behind. Rejected on paper.
- **Each node starts at another range.** In step, four carrier threads would decode the same range at once. The order is still that of the writes, with one wrap.
- Only the reference store's client has one reply for a whole range. The SQL and MongoDB drivers deliver rows, and there the servers are the limit. A [reader](node-readers.md) has one node, so it gains nothing.

## Options for the nodes

A follower has served no client before the sweep. Its 3,500 requests took 420 µs each in Netty, and 2.4 s of compilation.

| Option | Outcome |
|---|---|
| Discarded reads in the settle time, to compile that path | Not built. It hides the cost only on idle cores, and the settle time promises that nothing is sent |
| Reading the oldest keys in the settle time | Rejected: a loss that the database applies in that time would be missed |
| A blocking socket on a port of its own, with the classes that Raft has already warmed | **Chosen** |

The node also copies adjacent lists of a page at once, instead of wrapping each. That took its own Java code from 3.3 to 2.2 s.

## Result

`bin/benchmark sweep --nodes 9` (127 million reads) on a dedicated 32-core machine, alternately. Other changes lie between these commits too.

| Commit | Sweep, s | CPU s: each of nine nodes; four workers; five recorders | µs a read |
|---|---|---|---|
| `01060eb8` | 8.9; 9.1; 8.1 | 8.6 to 10.9; 23 to 26; 4.6 to 5.9 | 1.6 |
| `808e47d6` | 4.5; 4.4; 4.8 | 4.1 to 4.7; 14 to 18; 4.2 to 4.8 | 1.0 |

Four worker processes with four carrier threads each kept 27 cores busy. All of the benchmark's JVMs are new, whereas a night's workers and recorders have compiled their recording path.

## The limit now

| For one read | Least, µs | Measured on the shared Xeon, µs | The difference |
|---|---|---|---|
| The node | 0.1 | 0.30 | RocksDB's iterator takes 0.11, with a flat profile: a block has only two pages. The kernel takes 0.07 |
| The worker | 0.07: a copy, two CRCs, and a ninth of the decoding and hashing | 0.27 | The interpreter, and an object for each read with five passes over them |

Larger blocks would halve RocksDB's part, but the leader reads single cold keys under its lock. Not tried: a scan without an object for each key, and recording the recent keys once for all nodes.
