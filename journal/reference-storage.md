# Reference store: storage and catch-up

## Problem

A night leaves 14 million lists, over 1 GB, on each of nine nodes that may share a machine. Only about
10,000 are hot at a time. A snapshot of everything would stall commits, and sending one would fill the
leader's link for ten seconds. The final sweep has 60 s.

## Choice

Hot documents stay on the heap. A background thread writes the changed ones to RocksDB, without its
write-ahead log, in one batch with the Raft position. Lists only grow, so a checkpoint shares their
arrays and copies nothing. Each record carries the index of the checkpoint that wrote it, which makes
catch-up incremental: the leader scans everything but sends only newer records, and the receiver ingests
them as one table, atomically.

Rejected on paper: everything on the heap (gigabytes a node), and a cold file format of our own (it
needs the index, compaction and recovery that RocksDB has).

## The sweep

`ReferenceStoreBenchmark#measureLargeStore`, three nodes, 14 million keys, one run each, on a shared
32-core machine with a load average near 90.

| Version | Key order | Time |
|---|---|---|
| `afa9917`: one lookup a key, under the engine's lock, LZ4 blocks | Consecutive | 90.6 s |
| `6b105bd`: one iterator over consecutive keys | | Withdrawn unmeasured |
| `26e9b3a`: lookups in parallel before the lock, plain 2 KiB blocks, Bloom filters | Scattered | 27.7 s |

**Wrong guess:** that the sweep reads consecutive keys. It reads in retirement order, in which hot and
cold slots are thousands of generations apart, so the iterator would have sped up only the benchmark.
The parts of the last change were not measured separately. Together they cost about 190 MiB of disk a node.
The sweep's order was later changed, which brought the iterator back (sweep-speed.md).
