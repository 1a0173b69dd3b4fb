# Exporting without inventing order

## Problem

Elle takes line order as real-time order, and a Jepsen process has one open invocation at a time. A run only proves an
interval for each transaction, and the intervals of one worker's consecutive transactions overlap.

## Options

| Option | Result |
|---|---|
| Sort by wall time | Rejected on paper: clock skew becomes real-time order |
| Keep process IDs, and move each completion before the worker's next invocation | Rejected on paper. Take workers that run A1, A2 and B1, B2, all overlapping. Any line order with A1 before A2 and B1 before B2 also has A1 before B2 or B1 before A2, and neither is proven |
| A new process ID for every transaction | Sound, but loses all process order |
| Sort by the proven bounds, and give a worker another ID only while its intervals overlap | Chosen. A run of 32 workers with 128 timeouts became 822 processes for 75,611 transactions |

A test compares every pair of transactions before and after the export: the order is exactly the same.

## Sorting in bounded memory

Blocks are nearly sorted, so a priority queue suffices if it knows when an operation is final. The minimum start of all
later blocks would be the exact bound, but one invocation that never completed is in the last block and has no start, and
would hold the whole history in the queue. So a first pass finds such rare transactions, and they enter the queue at once.

## Time filters

A plain cut leaves reads whose elements have no writer, which is a false `garbage-read`. Removing those elements from the
reads would change what was recorded. The export instead adds the appends of those writers.

## Speed

Export and import each ran on one thread. In an export, only the merge must be sequential, because it assigns indexes and
process IDs. Blocks are now decoded and sorted in parallel, so the merge compares the heads of a few runs instead of keeping
five blocks in one heap. Text is formatted after the merge, from the blocks' columns; formatting first would keep five
blocks of text alive. The output was byte for byte the old one on six histories, in all three formats and with both filters.
An import encodes each four chunks as a task. Its segments are smaller, which costs 5% of disk: 15.9 bytes a transaction
instead of 15.1.

3 million transactions, alternately, on a 32-core machine with a load average above 100:

| | One thread | Parallel |
|---|---|---|
| Export | 30.0, 48.7, 41.9 s | 8.6, 18.3, 18.7 s |
| Import | 21.7, 34.3, 29.4 s | 10.3, 13.2, 12.7 s |

The collector then took 40% of an export's time. With the check's young generation of 256 MiB, every block in flight was
promoted, and the old generation grew by 450 bytes a transaction without being collected. 10 million transactions, one run
each; the load varied too much to compare wall times:

| Collector | CPU time | Peak memory | Note |
|---|---|---|---|
| Parallel, young generation of 256 MiB | 85 s | 4.4 GiB, and growing | |
| G1, young generation of 1 GiB | 73 s | 8.3 GiB | |
| ZGC with a soft limit of 3 GiB | 67 s | 3.0 GiB | Warns about `max_map_count` on a large machine |
| Parallel, fixed young generation of 2 GiB, half of it survivor spaces | 59 s | 2.2 GiB | Out of memory with a heap of 300 MiB |
| The same, sized as a fraction of memory | 49 s | 2.7 GiB, against 2.6 at 3 million | Chosen |

With idle cores, an export still reaches only 0.9 million transactions a second, and its CPU time doubles to 9 µs each,
mostly in the formatting threads. We guessed at false sharing between their reused buffers, but a new buffer for each batch
changed nothing (23.4 and 20.9 s against 21.3 s). The cause is open. The profile's largest entry, 19%, is the comparison of
the filter with `ExportFilter.ALL` for each operation.

## Checked and not checked

Clojure's `clojure.edn` and `clojure.data.json`, the readers that elle-cli uses, read the exports of a real run. The export
of a valid run, whole or cut by time, stayed valid under `strong-snapshot-isolation`. Elle itself was not run.

## Filtered exports

An export of two keys decoded every block twice, and once more on one thread if the run had digests. Now one pass reads only the wall
times, and another only the keys. They select the blocks to decode and the digests to expand. Both verify every checksum, so the gaps
and the output are as before. An index in the segments was rejected on paper: stored histories have none.

100 million generated transactions without digests, on five cores:

| | Two keys | One second, with 149,000 transactions |
|---|---|---|
| Before, without the start-up cache (one run) | 13.5 s; 50 CPU s | 17.7 s; 64 CPU s |
| With the two passes, likewise | 4.9 s; 20 CPU s | 5.6 s; 23 CPU s |
| Comparing keys as numbers, with the cache | 3.7, 4.1, 3.8 s; 16 CPU s | 4.9, 5.2, 4.7 s; 21 CPU s |

The profile is flat: the compiler has a quarter, the wall times about 15% and the index of all clock samples about 12%, which the order
of any export needs. A night was not measured, and will miss the target of 2 s on so few cores.

### Bounds in the summary

Both passes still read and verified every byte. Each segment's summary now ends with its first and last start time, its highest process, and up to 1,024 prefixes of its keys. A reader parses them only
for a search, and an older segment is searched as before. **Wrong guess** above: that stored histories without an index rule one out.

`bin/benchmark live --shapes default --transactions 36m --repeats 0` has 12 minutes, and a sweep of nine nodes with digests. Five shared cores, alternately; the outputs are equal.

| | Two keys, s | One second, with 57,500 transactions, s |
|---|---|---|
| Before | 3.1; 2.7; 2.6 | 4.2; 3.9; 4.3 |
| With the bounds | 2.0; 2.0; 2.1 | 3.3; 3.5; 3.4 |
| Also only C1 | 2.7; 2.7 | 4.5; 4.4 |

**What stands in the way of 2 s.** The JVM's start takes 0.5 s, and the compilers most of the 8 CPU seconds. In the export of two keys, a third of the other samples build the timeline from all clock samples of the run. That part grows with the
run's duration, and the order of an export needs it. A timeline of the selected blocks alone would be sound, but was not built. A window also decodes each block with an append that it has read, and cold keys live for minutes.

### Selecting a time range in parallel

On a night, three keys took 3.9 s and a second 8.9 s. Profiles of 150 million generated transactions, on three overloaded cores:

| Export | Shares of the samples |
|---|---|
| Three keys | The timeline of all clock samples 52%, and opening 3,582 segments 24% |
| One second | Decoding blocks 32%, half of it the conversion of stamps; the search for observed appends 18%, with a hash lookup for each operation; formatting 8%. One thread read the blocks of the range |

Now a block looks up each of its keys once, the range is read in parallel and skips the prefixes that its reads share, a block without an observed append is dropped before its times are converted, and a filtered export decodes on all cores instead of six.
The four were timed only together. The outputs are equal.

`bin/benchmark live --shapes default --transactions 48m --workers 2400 --streams 24 --rate 250000 --repeats 0`, alternately on 32 cores. The host was busy in the first round. Seconds, and CPU seconds in parentheses:

| | Three keys | 2.4 s, with 953,000 transactions |
|---|---|---|
| Before | 3.4, 2.5, 2.4 (15, 14, 15) | 9.6, 5.8, 5.3 (36, 38, 37) |
| After | 2.6, 2.3, 2.2 (26, 21, 22) | 11.1, 5.1, 4.4 (43, 49, 54) |
| The same again | 2.4, 2.5, 2.5 (19, 19, 22) | 4.1, 5.0, 4.4 (51, 53, 50) |
| With `-XX:-TieredCompilation` | 2.4, 2.5, 2.2 (20, 19, 19) | 4.2, 4.5, 4.0 (43, 42, 42) |
| With only C1 | 2.6, 2.9, 2.5 (23, 19, 21) | 5.4, 5.6, 5.1 (49, 47, 48) |

**The target of 2 s is missed, already at a seventh of a night.** The range gains about a fifth for a third more CPU time. The keys gain nothing beyond the noise, and also use more CPU time. On three cores the CPU time is unchanged, at 24 s, so the increase probably comes from
more threads that run code which is not yet compiled. **Wrong guess:** that the lookups' 18% of the samples would show in the CPU time.

What would reach the target is stored data that makes the work independent of the run's length: the timeline in the seal, and one index of the segments' bounds. A range also decodes every block with an append that it has read, up to five times, and writes about 300 bytes for each transaction.

## Import and check of EDN

A million transactions in 339 MB, on five cores. CPU seconds, and wall seconds in parentheses:

| | `import` | `check` |
|---|---|---|
| Before | 21.7, 23.5 (4.8, 5.2) | 14.3, 14.0 (3.3, 3.2) |
| Only C1 up to 100 MB for each core, instead of 50 MB | 17.6 (4.1) | 9.5, 9.7 (2.5, 2.5) |
| Also 256 transactions in a batch, instead of one | 16.8, 16.0, 14.5 (4.0, 3.8, 3.4) | |
| Only C1, with `C1MaxInlineSize` 100; 250 | 18.6; 28.9 | 12.4; 23.0 |

The target of half is missed. On 7 cores or more, that file was already compiled with C1 only, so only the batches gain there.
**Wrong guess:** that the batches were half of an import. `Long.compress` and `Long.expand`, which only C2 turns into instructions, take
21%, and larger batches pack more columns with them. The check's largest method has 9%.

A shift now replaces those two operations if a column's mask is contiguous. An import of 917,000 transactions in 407 MB went from 18.8, 18.2 and 18.1 to 16.5, 15.8 and 16.6 CPU seconds.
Columns of bit fields still spend up to 16% there, and parsing has 34%, with no method above 6%.

### Against the release

A million transactions in 339 MB, alternately on a 32-core machine. User and system CPU seconds:

| | `0c36e30` | Now | Ratio of the medians |
|---|---|---|---|
| `import`, 32 cores | 22.7, 21.9, 21.7 | 17.7, 16.9, 15.5 | 0.77 |
| `import`, 5 cores | 18.5, 15.9, 16.4 | 13.7, 12.9, 13.6 | 0.83 |
| `check`, 32 cores | 13.1, 11.5, 12.6 | 14.7, 12.0, 12.6 | 1.0 |
| `check`, 5 cores | 9.8, 11.9, 11.3 | 9.4, 8.8, 7.6 | 0.78 |

**Half is missed in every row.** An import's profile with C1 has parsing at 27%, the scratch blocks at 12% for writing and 12% for reading, encoding batches at 13%, and turning those into segments at 26%. No method has more than 6%. An import thus encodes each transaction three times.
Writing segments directly from the parser's columns would save at most 35%, and needs a second encoder of the history format. It was not built.
