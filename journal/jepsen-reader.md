# Reading Jepsen files

## Problem

20 million transactions are 6.3 GB of EDN and must be checked in 10 s, from a file, a pipe or a compressed stream, in
bounded memory. Parsing and checking cost about 4 µs of CPU time a transaction, so parsing must be parallel. But an
operation can span lines and a string can contain anything, so no offset is known to start an operation.

## Design

| Option | Assessment |
|---|---|
| Jackson and an EDN library | Not built. An EDN library makes objects of every value, and neither can start in the middle of a file |
| Split at line breaks | Not built. Wrong for pretty-printed JSON and for multi-line strings |
| A serial pass that tracks nesting | Not built. It adds work for every byte to the stage that is already the limit |
| Guess each boundary, and verify it | Chosen |

A thread parses a 4 MiB chunk from a guessed boundary. If the previous chunk ended between operations, the guess was right,
by induction. If not, the two parts are joined and parsed again. Pairing is serial; building and storing blocks is parallel.
The fuzz test's property is that the chunk size never changes the result.

## Measurements

Whole process, 20 million transactions, a dedicated 32-core machine, median of three. The same history as a run directory
takes 3.9 s, so the rest is roughly the time to read the text.

| Input | Time |
|---|---|
| EDN file | 7.1 s |
| JSON Lines file | 7.5 s |
| EDN through a 64 KiB pipe | 13.6 s |
| EDN, zstd | 14.2 s |
| EDN, gzip | 20.3 s |

The pipe was furthest from its limit. Raising its capacity to 1 MiB with `F_SETPIPE_SZ` took 10 million piped transactions
from 8.1 s (8.0 to 8.6) to 5.0 s (4.7 to 5.3); the file took 4.6 to 5.8 s in the same runs. On a busy machine the capacity
had made no difference (1.7 GB/s), probably because only idle processors are slow to wake, so that test nearly hid the fix.

## Compressed input

In the table above, one decompressing thread bounds compressed input: the JDK's inflater alone gives 400 MB/s on this data,
which is 16 s. Read sizes of 64 KiB and 1 MiB made no difference.

| Option for gzip | Assessment |
|---|---|
| A faster native inflater | Not built. libdeflate does not stream, and any other would still be one thread |
| Our own DEFLATE decoder that tracks unknown references | Not built. It would replace the library on the path that decides what the file says |
| The JDK's inflater from guessed block boundaries, twice | Chosen |

We had assumed that the JDK's inflater cannot do this, because it neither starts within a byte nor works without the
previous 32 KiB. Empty blocks of 93 bits align it to any bit. Two passes with different placeholder dictionaries show which
output bytes are copies, and from where. In this text nearly every field name is such a copy, so both passes cover the whole
range. A wrong guess, a range that expands beyond 32 MiB, and any further gzip member are inflated sequentially, and the
CRC covers everything. The second pass is extra work, so fewer than 8 threads, which parsing keeps busy, do not try it.

A zstd frame cannot be split like this, because its blocks reuse each other's entropy tables. It gets a thread of its own,
which reads 8 MiB ahead. Not tried: checking while reading.

20 million transactions, alternately, on a 32-core machine that was 61 to 96% idle before each run:

| Input | Decompressed by the reading thread | Now |
|---|---|---|
| gzip | 25.9, 25.2, 24.7 s | 16.4, 14.1, 11.2 s, for 36% more CPU time |
| zstd | 19.4, 20.5, 17.7 s | 14.5, 15.2, 15.2 s |

Neither gains without idle cores. At a load average above 100, gzip went from 39 and 50 s to 38 and 56 s, and zstd from
44 and 47 s to 48 and 43 s.

## Failures under a 256 MB heap

- An endless list ran out of memory before it reached the 16 MiB limit, because 2 bytes of text become 8 bytes of elements
  in an array that doubles. A value that spans chunks is now skipped to its end before any element is stored.
- Five million string elements ran out of memory in a hash map of strings. Names are now bytes in a table that moves to
  mapped files. Using a 64-bit hash as the name's code would need no table, but a collision would be a false anomaly.
- Ten million processes that never complete ran out of memory. There is now a limit of one million open invocations.

## Deleted lines

We made 200 damaged copies of two valid histories. All 100 with dropped completions were `unknown`, as were 94 of the 100
with a deleted range of lines. None was valid or had a lost write. In the other 6, the range held only whole transactions,
and the result was `garbage-read`. Only the indexes show such a deletion, and they cannot mark a gap, because users filter
their files. They do count as evidence when a completion also differs from its invocation.

## Input that was not understood

The reader was lenient wherever Elle is: it skipped a client's operation with another `:f`, took a missing `:value` for an empty
transaction, and believed a completion over its invocation. Each gave `valid` for a file of which nothing had been checked, such as
a register history or JSON with `"Value"`.

| Option | Assessment |
|---|---|
| Refuse only a file without any transaction | Misses a file in which only the appends, or only the reads, have another form |
| Count skipped operations as gaps, so `unknown` | Hides the cause behind a verdict, although the line can be named |
| Refuse every client's operation that is no transaction, as elle-cli does | Also breaks `{:f :init}`, which the manual permitted and which cannot hide anything |
| Refuse those that have a value or an unknown field | Chosen. All 834 verdicts of the public histories stayed the same |

The parallel inflater is deleted. Like the JDK's `GZIPInputStream`, on which it fell back, it took a later member with a damaged
header for the end of the input, so half a history was checked as a whole one. Commons Compress reports that damage. The read-ahead
thread for zstd went with it: 550 lines in all.

Numbers that are not plain integers go through `BigDecimal`. That cannot undo a rounding, so a floating-point spelling from 2^53 on
is refused: `1.2345678901234568e18` would otherwise be a `garbage-read` of the integer that it stands for.

Comparing each completion with its invocation in the serial pairing stage cost 0.4 to 0.7 s of 2.1 to 2.5 s for 3 million
transactions. The parallel parser now hashes the requests, and the serial stage compares them in full only if the hashes differ or
the two are in different chunks.

## The scratch codec as a library call

"Store a Jepsen file's blocks with zstd" replaced the variable-length integers of `BlockCodec` by bulk copies of the columns and one
zstd call at level 1, which is 70 lines shorter. On a shared machine, 3 million transactions took 3.1, 3.9 and 4.1 s with it, and 2.7
to 2.9 s without, while the previous release took 2.4 and 2.0 s in those rounds. It was reverted. The likely cause, not profiled, is
that the uncompressed columns are copied three times into new arrays.
