# Segment format: compression against decode speed

## Problem

A night is 360 million transactions on recorders with 24 GB of disk, so the budget is 24 bytes a
transaction. The cold check has about 1,000 ns of CPU a transaction, of which reading should take
under 150. A one-core recorder must compact 50,000 a second, and must be able to give any batch back
to a peer.

## Design

- **A completion repeats its request.** Logs and messages get larger, but a segment then drops each
  invocation whose completion it holds, and every block decodes on its own. What is left unpaired at
  segment boundaries costs 0.14 bytes a transaction.
- **Byte planes, not varints.** Each byte of a column is compressed as its own array. Decoding has no
  branch for a value, and one codec serves all columns.
- **One segment is one block.** Sweep reads share no prefixes, so a log of the usual size gave blocks
  of over a million elements. The checker holds about 100 blocks at once, so sweep bytes now count 9
  times toward closing a log.

## Compression levels

`bin/benchmark compression RUN/recorders/r1`, on a real 30 s run of the reference store with 400
workers. One thread of a dedicated 32-core AMD EPYC machine. Levels alternate for each segment, and
each result is decoded and compared with the original batches. Ranges are over three runs, and all
figures are for one transaction.

| zstd level | Bytes | Encode, ns | Decode to a block, ns | Decode to batches, ns |
|---|---|---|---|---|
| none | 25.5 | 851 to 916 | 40 to 49 | 647 to 718 |
| **1** | 13.2 | 905 to 989 | 60 to 65 | 648 to 746 |
| 3 | 13.2 | 960 to 1,102 | 64 to 73 | 624 to 751 |
| 9 | 13.0 | 1,461 to 1,726 | 61 to 73 | 629 to 761 |
| 19 | 12.4 | 9,293 to 10,690 | 59 to 63 | 607 to 646 |

Level 1 wins. Without compression the budget is missed, and the 20 ns saved are less than the 59 ns
that 12.3 more bytes take from a 210 MB/s disk. Higher levels find almost nothing, because planes
have skewed bytes but few repeats. All levels remain, as the argument of `Segments.encode`.

At level 1, rows take 11.9 bytes, details 1.1, pairing 0.14, clock samples 0.04 and batch counts 0.03.

## Other codecs

Commit 9a43b19 has four, selected by `BENCHMARK_JAVA_OPTIONS=-Disoproof.columnCodec=NAME`, and 47154a9
removes three. The histories are generated, with 5 million transactions. Times are from
`bin/benchmark history-read`, which includes file reads, checksums and real-time conversion: one
thread of a shared machine, a warm page cache, the third fastest of ten passes, three alternating runs.

| Name | Codec | `standard`: bytes | ns | `broken-database`: bytes | ns |
|---|---|---|---|---|---|
| `VARINTS` | LEB128 for each value | 29.1 | 114 to 126 | 29.9 | 112 to 125 |
| `PLANES` | Uncompressed byte planes | 29.1 | 57 to 73 | 30.1 | 61 to 83 |
| `ZSTD_FAST` | Planes at zstd level -1, without entropy coding of literals | 18.8 | 92 to 111 | 19.1 | 91 to 104 |
| **`ZSTD`** | Planes at zstd level 1 | 14.2 | 93 to 101 | 14.4 | 101 to 108 |

Varints lose on both counts. Uncompressed planes save about 30 ns, or 5% of a check, and miss the
budget. Wrong guess: that entropy coding is the costly part of zstd. Leaving it out gains nothing
measurable.

## Smaller steps

These were measured on a busy machine, so read times as ±20%.

| Change | Effect |
|---|---|
| Masks instead of branches on a micro-operation's kind | That loop fell from 198 to 128 profile samples; the whole read from 140–159 ns to 138–144 ns |
| Rounding clock samples to 128 µs | With 400 streams of one worker each (generated): 3.3 to 1.4 bytes a sample, and 30.4 to 22.4 a transaction |
| Loading zstd on another thread while a run opens | Loading was 40% of the time to open 20 million transactions. The gain was not timed by itself |

Wrong guess: that thinning samples to one in 10 ms would be enough for any number of streams. With 400
streams there are 4.3 samples a transaction, and before rounding they took nearly half of the file.

Reading 360 million from files, with checksums and real-time conversion, takes 120 ns a transaction
on 2 threads. On 32 threads it takes 184 ns, or 269 ns on a process's first pass, which misses the
aim. The cause was not isolated; a decoded block of several MB does not fit a core's 1 MB cache. In
the profile of one thread, zstd is a quarter, micro-operations a seventh, widening planes a seventh and
real-time conversion a sixth.

## Fuzzing

A fuzzer cannot guess a checksum, so the targets compute valid ones first. Jazzer then found in five
seconds that malformed UTF-8 in a batch grew when it was decoded and encoded again. The recorder
would have accepted the batch and written a segment that no reader accepts. Such strings are now
refused on receipt.

Shared prefixes and zstd let a tiny file claim huge columns. The summary's payload size bounds every
count, and may be at most 1,024 times the file's length.
