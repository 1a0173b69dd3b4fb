# Batch format and the cost of compaction

**Problem.** Five one-core recorders stopped at 62,000 to 84,000 transactions a second. At 80,000, compaction took 22 to 33% of
the core, the collector up to 33%, and the network tunnel, whose cost follows bytes, 12 to 23%.

The data is from two real runs of the reference store at 80,000 a second, with about 50 transactions in a batch. **A** has 1,600 workers in 4
processes on one cluster, and **B** has 6,000 in 20 processes on 20 clusters. Times are CPU time of one thread for one transaction, under ZGC, on
a 32-core EPYC with a load of 40 to 110. The old encoder took about 900 ns when that machine was idle, so only ratios carry over.

## Roofline

At 200,000 a second a recorder has 5 µs for a transaction. These are estimates:

| Work | Floor |
|---|---|
| A byte received: the tunnel at 144 MB/s, then TLS, checksums and the log | About 11 ns, so 1.1 µs for 98 bytes |
| Bytes of a transaction, if nothing repeats | Its 16 (A) or 26 (B) bytes in a segment |
| Compaction: unpack 45 values, 2.5 key lookups, 1.25 list comparisons, zstd over 25 bytes | About 250 ns |

## Bytes

| Payload bytes for a transaction | A | B |
|---|---|---|
| Rows of varints (version 1) | 76.4 | 98.7 |
| Of those: the invocation / its repetition in the completion / lists | 14.8 / 14.7 / 25.0 | 23.6 / 23.4 / 27.1 |
| No repetition, and reads refer to the stream's last list within 2,000 transactions (counted, not built) | 58.0 | 63.9 |
| The same within 20,000 | 52.7 | 55.9 |
| The same without a bound | 44.8 | 52.0 |
| Version 1 under zstd, batch by batch (counted) | 48.3 | 46.0 |
| **Columns of packed bits (version 2)** | **36.6** | **36.2** |

**Wrong guess:** that references to earlier lists are the way to fewer bytes. Under Zipf's law most reads are of cold keys, which a stream
has not read within any short bound. Deltas for stamps and numbers would save those rows about 10 more, which is still no better than packing. And a batch that depends on
earlier ones needs them in compaction, catch-up, the live reader and damage repair, at points where each recorder cuts its logs differently.

A value is `counter × 64 + stream`, so few of its bits vary within a batch. A mask of the varying bits packs it, and a cluster's key offset, with one
rule. `Long.compress` and `Long.expand` are one instruction on current x86 processors. Zen 2 and ARM without SVE2 are slower at them, and were not measured.

Small batches gain less. A's transactions take 47 bytes instead of 78 in batches of 5, and 84 instead of 90 alone. The latter was 113 until a
column of one value lost its mask. Encoding a batch costs a worker about the same as before: 290 to 300 ns against 270.

`import` and the generator write one transaction a batch, and pay for the columns. Importing 1.5 million transactions took 23.4 to 25.6 s of CPU instead
of 18.9 to 19.2, in three alternating runs, and gave the same number and size of segments. Larger batches would remove that, but their numbers are reserved before their sizes are known.

## Compaction

Variants alternate in one JVM over 8 logs. Medians of 7 or 9 passes, with the range.

| Encoder | A, ns | B, ns | Allocated bytes, A / B |
|---|---|---|---|
| First round: old | 1,571 (1,364 to 1,846) | 1,851 (1,424 to 2,172) | 1,606 / 2,212 |
| From columns, in reused buffers (8ac09df2) | 928 (619 to 1,047) | 1,010 (808 to 1,277) | 51 / 230 |
| Also prefetching the key dictionary | 877 (604 to 1,025) | 959 (761 to 1,228) | 51 / 233 |
| Also prefetching lists | 854 (621 to 956) | 898 (727 to 1,210) | 51 / 233 |
| Also prefetching invocations: no clear gain, never committed | 810 (583 to 960) | 933 (713 to 1,217) | 51 / 233 |
| Second round: old | 1,454 (1,221 to 1,810) | 1,765 (1,367 to 2,169) | 1,606 / 2,212 |
| Final, with a new encoder for each log | 1,052 (767 to 1,228) | 1,210 (1,058 to 1,349) | 1,353 / 1,887 |
| **Final, reused** (a22d0518) | **735** (698 to 909) | **996** (795 to 1,266) | **50 / 233** |

What is still allocated is the segment itself, its clock samples and its unpaired invocations. Reading the log adds twice its length. The time is half of the old
one, and about twice the floor after scaling to an idle machine. Before prefetching, the key dictionary had 15% of the profile, list comparison 9 to 16% and zstd 11 to 20%.

The segment format is unchanged, and the same batches give segments of the same size, so the checker reads what it read before. Logs close by a weight that follows the
unpacked size, which keeps blocks near 70,000 rows.

**What failed:** fastutil's `size(n)` grows a list to exactly `n`. A new encoder therefore copied its offsets for every batch, and allocated 13,656 bytes for a transaction of A.
The reused encoder hid it. A test now bounds both.

## Compacting once

Not built. If each recorder compacted a fifth and sent its segments to the others, it would send and receive 26 (A) or 42 (B) bytes for a transaction, which is 290 to 460 ns at the
estimate above, and compact for 150 to 200. That saves about 300 ns, or 6% of a core at 200,000 a second. In exchange the recorders would have to agree on where
segments end, keep each log until other recorders' segments cover it, and take over the share of one that is slow. Compaction would also stop being five independent
copies.

## On one-core machines

One run of 130 s with 6 clusters, TLS, the default faults and no rate limit reached 317,700 a second (f7209e18), against 70,000 before. That includes the changes of
[the overload entry](recorder-overload.md), and lacks the prefetching. The storage threads took about 41% of the core, or 1.3 µs a transaction, where they had taken
about 4 µs at 50,000 a second. They are still the largest cost, so compacting once is the next step if a higher rate is needed.
