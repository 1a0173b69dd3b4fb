# The check's memory limit

## Problem

`check --memory 8g` used 14.3 GiB on `few-keys` and 9.4 GiB on `large-transactions`, at 20 million transactions, and 10.6 GiB on
`broken-database` at 360 million. Only the off-heap pools obeyed the limit. The heap could grow to half of the machine, and mapped
scratch pages were unloaded by a guess of how many had been touched.

Unless stated, figures are single runs on a 32-core machine with a load of 50 to 300. Sizes are reliable there, CPU times are
within about 20%, and wall times are useless.

## The heap

Requesting collections removes garbage, but bounds neither live data nor the garbage of one phase. A JVM cannot lower `-Xmx`, so
the launcher parses `--memory`. That turned each unbounded structure into an `OutOfMemoryError` under 1 GiB, and heap dumps named
them:

| Structure | Size, of a heap of 512 MiB | Fix |
|---|---|---|
| Decoded blocks, kept after the batch had shrunk | 110 MiB | Spare blocks beyond the batch size are dropped: 57 MiB |
| Key states, whose spare instances were not counted | 135 MiB | One budget for both, and the least recently used go first: about 60 MiB |
| Edges queued for 2 million ranks, whatever a transaction's size | 1 GiB on `large-transactions` (estimated) | The lag ends at a number of edges |
| Edges into old pages, counted every eighth phase | 190 MiB with a million live keys | Counted every phase. They wait off-heap, up to 8 times for one rebuild |
| A page's spare buffer, taken for a few edges that arrived during its first build | 100 MiB | A drained page takes none |
| Retractions, the edges of finishing, and each process's last rank | Linear in the history (found by reading) | The first two are applied in rounds, and the third is off-heap |

Wrong guess: the fifth row was twice taken for late edges. Lowering their budget changed nothing but the scratch space, from 615 to
842 MiB.

A thread's buffers take 20 to 50 MiB, so there is now one thread for each 256 MiB of the limit, instead of each 64 MiB. The price
is that `--memory 2g` uses 8 cores.

## Mapped scratch pages

| Option | Result |
|---|---|
| Estimate the touched bytes at each access (before) | One access maps 4 KiB to 2 MiB, depending on the kernel, so random reads were undercounted |
| A thread that polls the resident set | Rejected on paper: on a busy machine it runs late, while the workers go on mapping |
| `pread` for spilled key records | Rejected on paper: about three system calls for each of a sweep's 14 million keys |
| Workers measure between tasks, and wait while one unloads (chosen) | File-backed peak of 179 MiB on `broken-database`, for a share of 95 MiB and 25 MiB of JDK files |
| That, with each partition's records stored together | 207 MiB, with all models. Wrong guess: partitions also reuse freed graph columns, which lie in every 2 MiB folio |
| That, with scratch files written in pieces of 128 KiB, and a check for each restored key | 94 MiB |

Unloading frees no physical memory, because the pages stay in the page cache. So without `--memory`, as in the live checker, key
summaries stay mapped.

## Many live keys

With a million live keys under 1 GiB, nearly every operation restores a key. The check ran out of heap, and each restore leaked its
old record in the scratch file. Keys beyond a partition's budget are now archived right after use, and small records are reused by
exact size. With 500,000 live keys and 5 million transactions, scratch space fell from 446 to 173 MiB, and CPU time from 53 to 46 s.
Such a history still costs several times the standard one for each transaction.

## Scratch space

A small limit causes more rebuilds of pages. A rebuilt column is a little larger than the old one, so freed extents were rarely
reused: 213 million `broken-database` transactions without a sweep took 9,777 MiB of scratch space under 2 GiB. Merging adjacent
free extents brought that to 4,541 MiB, with no change in CPU time (266 and 275 s).

## Time

| Change | Input | Gain |
|---|---|---|
| Clock samples are decoded once for each block, into columns, and only for clocks on the timeline. Before, each read of a block decoded three sections and created an object for each sample | `few-keys`, 4 million | From 31 to 17 s of CPU, together with the next row and a smaller heap |
| The report's plots decode only row headers and wall times | | Not measured alone |
| Proofs decode into inference's buffers, and clock evidence decodes only stamps | | Not measured alone. It removes about 20 MB of garbage for each block |
| A search for examples stops once it has enough, and lists each real-time predecessor once | `broken-database`, 20 million, all models | None: 2.0 s of CPU before, 2.2 s after. It only removes a quadratic case. That time is in searches for types that the history lacks, which run in parallel. Caching their automata gained nothing either, and was dropped |
| The HTML, `results.json` and the proof files are formatted concurrently | `every-anomaly` | 0.3 s of CPU leaves the main thread |

`few-keys` was blamed on evidence and the report, where its memory peaked. The history is valid and needs no evidence: the cause was
its four clock samples for each transaction, which the plots converted without using them.

## What remains

On a dedicated 32-core machine, `few-keys` went from 3.9 to 1.6 times the time of `standard` (the first figure is from a busy
machine). But `standard` itself went from 5.6 to 1.9 s through other work, so most ratios grew: `large-transactions` from 2.1 to 3.0,
`appends-256` from 1.4 to 1.8, and `long-lists` from 1.0 to 1.8.

`long-lists`, `sparse-keys`, `few-keys` and `permanent-keys` take 50 to 70 s of CPU there, but 25 to 37 s when few cores are free.
The untested guess is that they take branches that the start-up cache's training lacks, so that 32 threads return to profiled code.

## Tables and proofs that grow with the input

Single runs under `--memory 512m`, on a machine with a load of 30 to 80.

| Input | Option | Peak | CPU |
|---|---|---|---|
| 20 million transactions, each with its own process | A hash table of processes, unloaded only between tasks (before) | 564 MiB | 87 s |
| | That table, measured at each access | 402 MiB | 410 s: two page faults for each process |
| | Groups of 64 consecutive processes share an array (chosen) | 387 MiB | 67 s |
| 5 million string elements | The name table stays mapped (before) | 881 MiB | 79 s |
| | It has a `MappedPageLimiter` (chosen) | 360 MiB | 130 s |

Names have no locality, so the second limit costs a page fault for each new name. Without `--memory`, nothing is unloaded.

A cycle of 40,000 transactions exhausted the heap after its verdict: its JSON existed as several trees and strings at once, and its
explanation as text and as HTML. Long arrays are now converted while they are written, and an explanation stops after 1,000 edges.
Proofs that quote the same long read share one copy.

A walk of a million transactions along one list took 242 s, because each segment of 1,024 indexed the whole list again. Segments now
use the key's own hash table.
