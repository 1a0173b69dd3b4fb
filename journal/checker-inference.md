# Inference and memory in the checker

## Problem

A night has 360 million transactions, 14 million keys and about a billion edges. It must be checked in 15 s under 8 GiB, and also
on a 4 GiB machine. The final sweep rereads every key, so no key can be forgotten.

## Design

One pass decodes each block once. Key partitions emit edges as soon as an element's writer and index are known. Edges are packed
in pages of 16,384 ranks with frame-of-reference coding. Idle keys are archived in two records: a summary that the sweep needs,
and details that only a surprising read needs. At 360 million this is 1.4 GB of summaries and index, and 4.6 GB of edges and
details (6.8 GB with process and real-time order).

Rejected on paper:
- Two passes, with version orders first and edges recomputed on demand. It stores less, but decodes every block twice.
- A hash in place of an archived list. It saves little over 2-byte elements, and makes the verdict probabilistic.
- A key in every edge, for keys that later prove incompatible. Decoding the affected blocks again costs nothing on a healthy run.

## Roofline

The floor is that of throwaway single-threaded programs. The measured column is a profile of the first version on 360 million
transactions, all models, 16 threads on a busy machine, at 990 ns of CPU a transaction in all.

| Stage | Floor, ns a transaction | Measured |
|---|---|---|
| Decode, checksums, clock conversion | not probed | 150 |
| Group and infer | 300 to 350 | 320 |
| Archive idle keys | not probed | 100 |
| Process edges and time pages | not probed | 100 |
| Build pages | 25 | 120 |
| Search | 32 to 94, for one graph | 105, for 12 graphs |

On a dedicated 32-core machine the whole process takes 13.5 s and about 890 ns of CPU a transaction, against a floor of 5 s.
A history of 20 million takes 5.6 s and 100 s of CPU there, but 21 s of CPU on one thread. So about a third of the 13.5 s is a
fixed cost of starting 32 threads, probably in code that the JIT is still profiling. That is the largest known headroom.

## What was tried

Variants ran at the same time on a busy machine and were compared by CPU time. Two identical builds differed by 1%.

| Change | Inference CPU at 360 million | Kept |
|---|---|---|
| Reference | 223 s | |
| Load read lists and index slots ahead of use, in short loops | 226 s | no |
| That, and element hash tables half as large | 218 s | the tables |
| That prefetch, and 32 blocks in a batch instead of 8 | 205 s | the batch size |

- Wrong guess: the profile showed cache misses on read lists and on the index, so prefetching should have gained 8%.
- Sorting each page by end time took 5% of all CPU. Minima for groups of 64 rows replaced the sort.
- None of this shows in the whole process: the baseline takes 14.3 s (13.6 to 14.6) and this version 13.5 s (12.4 to 14.2). What
  improved is peak memory, from 8.8 to 5.6 GiB.

## Memory

The first version used 14 GB under a limit of 8 GiB, while its off-heap pools obeyed the limit. The rest was:

| Cause | Fix |
|---|---|
| A young generation that grew to 3 GB | `-XX:MaxNewSize=256m` in the launcher |
| Sweep blocks of 6 million elements, dozens in flight | Blocks end at about 500,000 elements |
| Garbage in the old generation, which is not collected until the heap is full | `HeapLimiter` |
| Keys restored by the sweep never became idle, because the sweep has few ranks | They are archived at once |
| The sweep's 14 million wr edges share one page, whose buffers each worker kept | Large buffers are dropped |

Unloading spilled summaries from the resident set was a mistake: their access is random, so they were mapped again at once, and
page faults on index writes took 12% of the CPU. Only edges and details were unloaded after that. `memory-limit.md` describes how the
limit later became a hard one.
