# Active keys, retired keys and the page cache

## Problem

A night of 360 million transactions with 20,000 live keys had no verdict. Its live checker, on one core with 4 GiB, read 2.6 TB
and wrote 210 GB for a history of 6 GB. Four causes multiplied:

- An active key took about 4 KB, so the budget held about 17,000. Live keys were archived and restored all night.
- Their records reused freed ranges all over the scratch files.
- With `read_ahead_kb` at 8,192, each miss read 8 MiB and evicted as much.
- Each archiving added predicted edges, and each restore removed them.

Earlier tests had limited the process but not the page cache, which hid all of this. Here the checker ran on one core, in a memory
cgroup of 4 GiB, with its scratch files on a loop device with that read-ahead. The thrashing of the old code was not run again there.

Every figure is a single run on a shared 32-core machine, whose load is given. CPU times are within about 20%. Wall times are
upper bounds.

## Roofline

| Resource | Need at 360 million | Floor |
|---|---|---|
| Disk, live | The history's copy (5.7 GB) and 24 bytes of state a transaction are written once, and the summaries (0.6 GB) are read once | 15 GB, or 2.6 times the history |
| Memory, 250,000 live keys | An estimated 1.1 uses of a cold key a transaction, against 0.2 with 10,000. Each loads about 10 cache lines of state and 3 of the block's list, at 12 ns | 140 ns a transaction above the standard history |
| Decoding, 250,000 live keys | A block stores one list for each key, so the history has 21.6 bytes a transaction instead of 14.4 | 1.5 times the standard history |

So the cost of a transaction cannot be quite flat in the number of live keys. Measured, the difference is about 430 ns.

## The live checker on `night`

20,000 live keys, a fifth of the retirement reads missing, and a sweep of 45 s. Each row includes those above it.

| Change | Sweep to result | CPU from the sweep on | Disk traffic | Load |
|---|---|---|---|---|
| `MADV_RANDOM`, explicit read-ahead, and the heap of unused threads for keys | 123 s | 82 s | 26 GB | 20 |
| A search skips indeterminate predecessors that it cannot reach | 83 s | 67 s | 30 GB | 30 to 50 |
| Compact keys, and a sweep that restores no key whose list is the expected one | 5.7 s | 23 s | 18 GB | 100 |

In the first two rows, another process held 1.2 GB of the cgroup, and the checker read the history from disk. From the third on,
it held 0.5 GB, and the checker received the history over the network and wrote its own copy.

5.2 s of the third row came after the seal, probably in a search that the pause between searches had put off. The sweep now has no
such pause. Its gain is not known: at a load of 150 the checker got a third of its core, fell behind before the sweep, and finished
252 s after it, with 260 s of CPU in all against 249 s.

With 250,000 live keys, a replay of 120 million at 500,000 a second used 0.7 cores and 8.8 GB of disk traffic, or 3.5 times the
history. At a load of up to 180 it did not get that much of its core, so that it keeps up is inferred from CPU time.

The second row came from counting, at 30 million: the sweep changed 260 of 1,832 pages, and 1,694 were searched again. The pages
that change are those with timeouts, and every page's search visited those. Each page now has a bound on the last page from which
its indeterminate transactions can be reached. One bound for the whole history was rejected on paper: a dead worker's open
invocations get the last ranks, and one edge from them would have made every result stale.

## Active keys

| Change | Gain |
|---|---|
| One array, with the version order as its prefix, a linear search up to 48 elements, and readers only where a writer is not ok. With the next two rows | 250,000 live keys, 30 million, `--memory 1300m --threads 1`: from 114 to 46 s of CPU |
| A key's idle period follows its own rate, instead of one adaptive period for a partition | Not measured alone. By its formula, 0.6% of live keys are archived too early |
| Archive records are only appended. Only keys that memory pressure evicts repeatedly reuse space, in an area of their own | Not measured alone |
| A typical element takes 8 bytes instead of 16 | Checker threads 27.2 to 26.4 s, and garbage collection 4.3 to 2.3 s, with a tighter count of spare arrays |
| While all pages get late edges, a page's edges wait off-heap and it is built once | At 360 million, from 272 to 243 s of CPU. About 12 s of that is in the affected methods |
| 1,024 partitions, so that one fits the second-level cache | 24.3 against 23.9 s: dropped |

Wrong guess: halving the elements' bytes should have removed a third of the cache misses. The profile is flat, with no method above
7%: the block's lists (50 ns a transaction), decoding, the elements, the hash lookup, and the search, which 10,000 workers make wider.

`lost`, a history of 3 million transactions whose appends never become visible, ran out of heap under `--memory 512m`, in the
lists of auxiliary vertices and in queued edges. It now peaks at 330 MiB. With all 7.5 million appends on one key, whose table is
then off-heap, it peaks at 212 MiB.

## Predicted edges stay

Removing them would simplify the checker. But a key with two unread appends gets a new edge from the sweep whatever the checker does. With a
fifth of the retirement reads missing, that is an estimated 30 edges into each old page, so the sweep would rebuild and search the
whole graph. Counted at 30 million, it queued changes for all 1,832 pages. The cost of prediction was in undoing it, so that went
instead:

- The summary holds the expected list. A read of exactly that list confirms the edges, and restores nothing.
- A complete history without a sweep gets the edges of unread appends at once, and the end of the history does not visit those keys.

## Cold checks of 360 million

| Scenario | CPU on 32 threads under `--memory 8g`, load 55 | Ratio | One core and 4 GiB, load 60 |
|---|---|---|---|
| `standard` | 176 s | 1 | |
| `night` | 215 s | 1.22 | 187 s, with 158 s of CPU and 11 GB of traffic |
| `no-final-reads` | 221 s | 1.26 | 588 s at load 160, with 193 s of CPU and 21 GB of traffic |
| `many-keys` | 332 s | 1.89 | 329 s, with 293 s of CPU and 22 GB of traffic |

All but the one-core run of `no-final-reads` were measured before first builds were deferred.

At 30 million with `--memory 1300m --threads 1`, and a load of 160, the CPU times for 10,000, 20,000 and 250,000 live keys went from
26, 31 and 114 s to 23, 27 and 42 s. About 9 s of each is the compilers and the report. Under `512m`, 250,000 keys still do not
fit, and went from 282 to 178 s.

## What remains

- `many-keys` is above 1.3 times the standard history. The largest items are in the block format: lists are decoded into 8-byte
  elements, in key order instead of partition order.
- A scratch range is written twice, as zeros and then through its mapping.
- An unread indeterminate append that the sweep reveals still costs a page's rebuild and search.
- Each search still compares the versions of all pages, and the index takes about 1 byte of memory a transaction. Neither was
  measured at 3.6 billion.
