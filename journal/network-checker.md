# How a live checker reads the history

## Problem

The checker followed one recorder's directory, and so shared that recorder's fate. One flipped bit there gave exit 1 for a correct
database, and the loss of that machine left no verdict. It also read batches that only this recorder held, so the seal could leave
out what it had analyzed, and it then checked the whole run again (337 s for a night on one core).

## Options

Only the chosen one was built ("Let two live checkers read from any recorder"). The others were rejected on paper, with the costs in
`segment-format.md`: encoding takes about 950 ns a transaction, decoding to batches 700 ns, and decoding to a block 60 ns.

| Option | Cost |
|---|---|
| Recorders push batches | Each checker encodes everything: half a core at 500,000 transactions a second |
| Mirror one recorder's files | Still reads what no majority holds. Another recorder has other file boundaries |
| **Pull whole segments by stream lengths, and logs only when overdue** | A change of source cuts one segment, about 0.1 s. The recorder reads, verifies and sends a file |
| Keep no copy, and fetch old blocks again for proofs | Saves 17 bytes a transaction of disk. But a block's row order is one recorder's arrival order, so it must be rebuilt from other copies, and the verdict then waits for recorders |
| **Keep a copy** | One sequential write of the history. Reads are positioned and not mapped, so no page fault pulls in 8 MiB |

## What a majority holds

The obvious rule, the length that a majority reports, is wrong. After sealing begins, recorders still copy from each other, so a
majority soon holds batches that the seal left out. Only summaries from before the fence count. The simulator has the obvious rule as
the planted defect `READER_IGNORES_FENCE`, and finds it at seed 9.

For the same reason, a successor's seal could be longer than the first one, which would invalidate a finished check. It now adopts
the worker streams of the highest earlier seal that its majority reports.

## Work that grew with the history

| Before | Now |
|---|---|
| A recorder scanned all files, times the streams, for each fetch | A binary search in each stream's files |
| Coverage was merged from all summaries at each request and at the seal | Running lengths |
| Pairing scanned back to each dead worker's last block, and to any hung call | It runs every 32 blocks, and reads only those |
| The live timeline could only grow. If a late stream made the cold one differ, the seal retimed every block | The timeline is a function of the data. When it changes, blocks are retimed at once, from the first time that differs |

These were not timed one by one. A first stream that arrives late still retimes every block before it, but when it arrives. The
last blocks of each dead worker are still retimed at the seal.

## Measurements

One run each, on a shared 32-core machine with a load of 80 to 100, so only the CPU times say much.

| Command | Result |
|---|---|
| `bin/benchmark recording --tls --live-checker --streams 8 --rate 500000 --recorders 3 --warmup-seconds 5 --seconds 20` | 459,000 a second, 11.2 million in all. The checker had analyzed 9.1 million at the end; blocks wait 3.5 s for clock samples. Its network thread used 1.4 s of CPU |
| The same with `--streams 100 --fail-minority --seconds 25`, at 50,000 a second | 1.24 of 1.52 million analyzed at the end, while one recorder was killed and returned empty |
| `bin/benchmark live --transactions 10m --workload-seconds 20 --sweep-seconds 2`, on one core | The verdict 2.9 s after the sweep, equal to the cold one |

Not measured: 1,000 streams, and a recorder's cost of serving by itself. Checkers and recorders keep each segment's stream ranges in
the heap, at an estimated 30 to 50 bytes a stream. With 1,000 streams and ten segments a second that is over 1 GB an hour, so such
runs need larger segments or packed summaries.
